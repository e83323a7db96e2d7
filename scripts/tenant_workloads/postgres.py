"""PostgreSQL with data checksums on ext4, under pgbench."""

import contextlib

from harness import report_progress
from harness.checks import expect_failure, require_condition

from .checks import verify_replicas
from .faults import crash_tenant_host, inject_faults, revert_volume, wait_for_progress
from .file_load import write_durably
from .file_systems import EXT4
from .pgbench import CREATE_COMMITS_TABLE, start_pgbench
from .postgres_server import mount_database

VOLUME = "database"
CLONE = "clone"
PROGRAMS = "postgres initdb pg_isready psql pgbench pg_amcheck pg_checksums".split()
BALANCE_QUERY = """
SELECT (SELECT sum(abalance) FROM pgbench_accounts), (SELECT sum(tbalance) FROM pgbench_tellers),
       (SELECT sum(bbalance) FROM pgbench_branches), (SELECT sum(delta) FROM pgbench_history)
"""


def list_programs():
    return EXT4.list_programs() | dict.fromkeys(PROGRAMS, "postgresql")


def run_workload(cluster, options):
    create_database(cluster, options.scale)
    with mount_database(cluster, VOLUME) as server, server.run_server():
        with start_pgbench(server, options, run_index=0) as load:
            inject_faults(cluster, VOLUME, load, options.rounds)
            snapshot_commits = create_snapshot(cluster, server, load)
            load.stop_clients()
            commits = load.read_acknowledged_commits()
    # Checked before the crash too, because WAL replay could repair a lost write.
    check_database(cluster, VOLUME, commits)
    commits |= run_until_crash(cluster, options)
    check_database(cluster, VOLUME, commits)
    cluster.run_command("volume", "clone", f"{VOLUME}@loaded", CLONE)
    check_database(cluster, CLONE, snapshot_commits)
    return {"commit_count": len(commits), "max_latency_s": load.max_latency_s}


def run_negative_tests(cluster, options):
    create_database(cluster, options.scale)
    with mount_database(cluster, VOLUME) as server:
        with server.run_server():
            tellers_path = server.get_relation_path("pgbench_tellers")
            stale_content = tellers_path.read_bytes()
            with start_pgbench(server, options, run_index=0) as load:
                create_snapshot(cluster, server, load)
                load.stop_clients()
                commits = load.read_acknowledged_commits()
        # Stale pages have valid checksums, so only the balances reveal them.
        tellers_path.write_bytes(stale_content)
        with server.run_server(), expect_failure("balances differ.*"):
            check_balances(server)
        write_durably(tellers_path, "r+b", 8000, b"corrupt")
        with expect_failure("checksum verification failed"):
            check_page_checksums(server)
        with server.run_server(), expect_failure("invalid page in block 0"):
            check_relations(server)
    revert_volume(cluster, VOLUME, "loaded")
    with expect_failure(r"\d+ of \d+ acknowledged commits are missing"):
        check_database(cluster, VOLUME, commits)


def create_database(cluster, scale):
    EXT4.create_volume(cluster, VOLUME, (4096 + 64 * scale) << 20)
    with mount_database(cluster, VOLUME) as server:
        server.run_program("initdb", "--data-checksums", "--wal-segsize=1", "--auth=peer")
        with server.run_server():
            server.run_program("pgbench", "--initialize", f"--scale={scale}")
            server.run_query(CREATE_COMMITS_TABLE)
            server.run_query("CREATE EXTENSION amcheck")


def create_snapshot(cluster, server, load):
    """Returns the commits that a client saw before the snapshot."""
    wait_for_progress(load)
    commits = query_commits(server)
    cluster.run_command("snapshot", "create", f"{VOLUME}@loaded")
    wait_for_progress(load)
    return commits


def run_until_crash(cluster, options):
    """Returns the acknowledged commits."""
    with mount_database(cluster, VOLUME) as server, contextlib.ExitStack() as cleanup:
        with server.run_server(expects_crash=True):
            load = cleanup.enter_context(start_pgbench(server, options, run_index=1))
            crash_tenant_host(cluster, server.device, load)
        return load.read_acknowledged_commits()


def check_database(cluster, volume, expected_commits):
    report_progress(f"checking volume {volume} against {len(expected_commits)} commits")
    with mount_database(cluster, volume) as server:
        with server.run_server():
            check_commits(server, expected_commits)
            check_balances(server)
            check_relations(server)
        check_page_checksums(server)
    EXT4.check_metadata(cluster, volume)
    verify_replicas(cluster, volume)


def query_commits(server):
    return {tuple(map(int, row)) for row in server.run_query("SELECT * FROM commits")}


def check_commits(server, expected_commits):
    missing_commits = sorted(expected_commits - query_commits(server))
    require_condition(
        not missing_commits,
        f"{len(missing_commits)} of {len(expected_commits)} acknowledged commits are missing; "
        f"the first (run, client, sequence) are {missing_commits[:5]}",
    )


def check_balances(server):
    [sums] = server.run_query(BALANCE_QUERY)
    require_condition(
        len(set(sums)) == 1, f"balances differ: accounts, tellers, branches, history sum to {sums}"
    )


def check_relations(server):
    server.run_program("pg_amcheck", "--heapallindexed", "--parent-check")


def check_page_checksums(server):
    server.run_program("pg_checksums", "--check")
