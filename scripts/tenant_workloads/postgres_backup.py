"""PostgreSQL with its data and its log on two volumes, restored into a new cluster."""

import argparse
import contextlib
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness import TemporaryCluster, report_progress, wait_until
from harness.checks import expect_failure, require_condition
from harness.s3_server import S3Server, start_s3_server

from . import postgres
from .block_device import attach_block_device
from .faults import wait_for_progress
from .file_systems import EXT4
from .pgbench import CREATE_COMMITS_TABLE, start_pgbench
from .postgres_server import USER, PostgresServer, create_user_directory

VOLUMES = ("data", "log")
TARGET = "offsite"
UP_ARGUMENTS = ["--controllers", "2"]
RUN_COUNT = 3

Commits = set[tuple[int, ...]]


def list_programs() -> dict[str, str]:
    programs: dict[str, str] = postgres.list_programs()
    return programs | {"minio": "conda-forge's minio-server", "curl": "curl"}


def run_workload(cluster: TemporaryCluster, options: argparse.Namespace) -> dict[str, Any]:
    with start_target(cluster, options) as s3_server:
        commits, max_latency_s = back_up_under_load(cluster, options)
        with replace_cluster(cluster, options, s3_server) as new_cluster:
            runs = list_whole_runs(new_cluster)
            for index, run in enumerate(runs):
                volumes = restore_volumes(new_cluster, run, f"run-{index}")
                check_database(new_cluster, volumes, commits if run is runs[-1] else set())
    return {"run_count": len(runs), "commit_count": len(commits), "max_latency_s": max_latency_s}


def run_negative_tests(cluster: TemporaryCluster, options: argparse.Namespace) -> None:
    """The checks must notice a log and data files from different runs."""
    with start_target(cluster, options):
        commits, _ = back_up_under_load(cluster, options)
        runs = list_whole_runs(cluster)
        volumes = restore_volumes(cluster, runs[-1] | {"log": runs[0]["log"]}, "mixed")
        with expect_failure("checkpoint record|commits are missing|balances differ"):
            check_database(cluster, volumes, commits)


@contextlib.contextmanager
def start_target(cluster: TemporaryCluster, options: argparse.Namespace) -> Iterator[S3Server]:
    with (
        tempfile.TemporaryDirectory(prefix="pipevol-s3-", dir=options.data_dir) as directory,
        start_s3_server(Path(directory)) as s3_server,
    ):
        cluster.run_command("backup", "target", "add", TARGET, *s3_server.target_arguments)
        yield s3_server


@contextlib.contextmanager
def replace_cluster(
    cluster: TemporaryCluster, options: argparse.Namespace, s3_server: S3Server
) -> Iterator[TemporaryCluster]:
    report_progress("destroying the cluster")
    names = cluster.list_node_names()
    cluster.kill_nodes(*names)
    for name in names:
        shutil.rmtree(cluster.get_data_directory(name))
    log_directory = options.log_dir / "postgres-backup-restored"
    with TemporaryCluster(
        options.binary, options.data_dir, [], options.settings, log_directory
    ) as new_cluster:
        new_cluster.run_command("backup", "target", "add", TARGET, *s3_server.target_arguments)
        yield new_cluster


@contextlib.contextmanager
def mount_volumes(
    cluster: TemporaryCluster, volumes: tuple[str, ...]
) -> Iterator[tuple[PostgresServer, Path]]:
    """Yields a server that is not running yet, and the directory of its log."""
    with contextlib.ExitStack() as cleanup:
        devices = [cleanup.enter_context(attach_block_device(cluster, name)) for name in volumes]
        mount_points = [cleanup.enter_context(device.mount_file_system()) for device in devices]
        for mount_point in mount_points:
            shutil.chown(mount_point, USER)
        socket_directory = cleanup.enter_context(create_user_directory())
        yield PostgresServer(devices[0], mount_points[0], socket_directory), mount_points[1] / "wal"


def back_up_under_load(
    cluster: TemporaryCluster, options: argparse.Namespace
) -> tuple[Commits, float]:
    """Returns commits that precede the newest whole run, and pgbench's highest latency."""
    for index, volume in enumerate(VOLUMES):
        EXT4.create_volume(cluster, volume, (4096 + 64 * options.scale) << 20)
        cluster.run_command("volume", "set", volume, "--label", "app=shop")
        node = f"controller-{index + 1}"
        cluster.run_command("volume", "attach", volume, "--node", node, "--force")
    with mount_volumes(cluster, VOLUMES) as (server, wal_directory):
        arguments = ["--data-checksums", "--wal-segsize=1", "--auth=peer"]
        server.run_program("initdb", *arguments, f"--waldir={wal_directory}")
        with server.run_server():
            server.run_program("pgbench", "--initialize", f"--scale={options.scale}")
            server.run_query(CREATE_COMMITS_TABLE)
            server.run_query("CREATE EXTENSION amcheck")
            with start_pgbench(server, options, run_index=0) as load:
                wait_for_progress(load)
                arguments = ["--selector", "app=shop", "--cron", "*/10 * * * * *", "--group"]
                arguments += ["--keep", str(RUN_COUNT), "--target", TARGET]
                cluster.run_command("schedule", "create", "shop", *arguments)
                wait_for_runs(cluster, RUN_COUNT)
                commits = postgres.query_commits(server)
                # The first of these runs may have taken its snapshots already.
                wait_for_runs(cluster, 2)
                cluster.run_command("schedule", "delete", "shop")
                load.stop_clients()
                load.read_acknowledged_commits()
    return commits, load.max_latency_s


def wait_for_runs(cluster: TemporaryCluster, count: int) -> None:
    def get_last_run() -> Any:
        return cluster.run_json_command("schedule", "list")[0]["last_run"]

    for _ in range(count):
        previous_run = get_last_run()
        wait_until(lambda run=previous_run: get_last_run() != run, "a scheduled run ends", 300)
        report_progress(f"the schedule has run: {get_last_run()}")


def list_whole_runs(cluster: TemporaryCluster) -> list[dict[str, str]]:
    """Returns the backup id of each volume, for each run and oldest first."""
    runs: dict[str, dict[str, str]] = {}
    for backup in cluster.run_json_command("backup", "list", "--target", TARGET):
        if backup["state"] == "complete":
            runs.setdefault(backup["snapshot"], {})[backup["volume"]] = backup["id"]
    whole_runs = [run for _, run in sorted(runs.items()) if len(run) == len(VOLUMES)]
    require_condition(len(whole_runs) >= RUN_COUNT, f"expected {RUN_COUNT} whole runs in {runs}")
    return whole_runs


def restore_volumes(cluster: TemporaryCluster, run: dict[str, str], prefix: str) -> tuple[str, ...]:
    for volume in VOLUMES:
        name = f"{prefix}-{volume}"
        cluster.run_command("backup", "restore", run[volume], name, "--target", TARGET)
    return tuple(f"{prefix}-{volume}" for volume in VOLUMES)


def check_database(cluster: TemporaryCluster, volumes: tuple[str, ...], commits: Commits) -> None:
    report_progress(f"checking volumes {volumes} against {len(commits)} commits")
    with mount_volumes(cluster, volumes) as (server, wal_directory):
        link = server.data_directory / "pg_wal"
        link.unlink()
        link.symlink_to(wal_directory)
        with server.run_server():
            postgres.check_commits(server, commits)
            postgres.check_balances(server)
            postgres.check_relations(server)
        postgres.check_page_checksums(server)
    for volume in volumes:
        EXT4.check_metadata(cluster, volume)
