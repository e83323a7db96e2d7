"""Backups and restores whose jobs are interrupted."""

import os
import time

from harness import report_progress, wait_until
from harness.s3_server import start_s3_server

from .. import store_files
from ..episode import Context, register_episode
from ..history import Kind, Operation, Outcome
from ..history_checker import check_equal_images
from ..promises import Promise, require_condition
from ..sectors import SECTORS_PER_MIB
from ..volume import RecordedVolume
from .random_faults import inject_process_fault

TARGET_ARGUMENTS = "--target", "offsite"
VOLUME_MIB = 32
JOB_TIMEOUT_S = 150
# A restore resumes only at the start of a region.
REGION_MIB, REGION_COUNT = 1024, 4
# The name of the S3 server in a partition.
S3_NODE = "s3"


def add_target(context: Context, uses_s3: bool) -> None:
    """An S3 target is a MinIO server behind a proxy."""
    directory = context.cluster.create_scratch_directory()
    if uses_s3:
        server = context.enter_context(start_s3_server(directory))
        address = context.cluster.network.add_proxy(S3_NODE, int(server.endpoint.rsplit(":")[-1]))
        arguments = [
            item.replace(server.endpoint, f"http://{address}") for item in server.target_arguments
        ]
    else:
        (directory / "objects").mkdir()
        arguments = [f"file://{directory}/objects"]
        if context.draw_boolean() or context.encrypts_volumes:
            (directory / "key").write_text(os.urandom(32).hex())
            arguments += ["--key-file", str(directory / "key")]
    context.cluster.run_logged_command("backup", "target", "add", TARGET_ARGUMENTS[1], *arguments)


def inject_backup_fault(context: Context, uses_s3: bool) -> None:
    """A request whose reply is held and then reset has taken effect, and is repeated."""
    cluster = context.cluster
    if uses_s3 and context.draw_boolean():
        sides = context.shuffle_items([[S3_NODE], cluster.nodes])
        cluster.network.partition_nodes(*sides, is_one_way=True)
        cluster.set_disk_faults(cluster.replicas)
        time.sleep(context.generator.uniform(0.5, 3))
        cluster.network.reset_connections(S3_NODE)
        context.count_mechanism("fault of an S3 server")
        # The proxy can deliver a held request after its sender has died.
        if context.draw_boolean():
            return cluster.network.heal_partitions()
    inject_process_fault(context)


def has_running_job(context: Context) -> bool:
    jobs = context.cluster.run_json_command("backup", "jobs")
    return any(job["state"] not in ("completed", "failed") for job in jobs)


def require_completed_jobs(context: Context) -> None:
    wait_until(lambda: not has_running_job(context), "the job ends", JOB_TIMEOUT_S, 0.2)
    for job in context.cluster.run_json_command("backup", "jobs"):
        require_condition(job["state"] == "completed", Promise.BACKUPS, f"job {job}")


def run_interrupted_job(context: Context, uses_s3: bool, *arguments: str) -> None:
    """Starts `pipevol backup ARGUMENTS`, adds faults, and requires the job to complete."""
    cluster = context.cluster
    for fault_index in range(context.generator.randint(1, 3)):
        # Without the latency, the job would end before the fault.
        cluster.set_disk_faults(cluster.replicas, "--latency", "20ms")
        if fault_index == 0:
            cluster.run_logged_command("backup", *arguments, *TARGET_ARGUMENTS, "--no-wait")
        time.sleep(context.generator.uniform(0, 0.5))
        context.count_mechanism(f"fault during a backup {arguments[0]}", has_running_job(context))
        inject_backup_fault(context, uses_s3)
    require_completed_jobs(context)


def check_backups(context: Context, uses_s3: bool) -> None:
    cluster = context.start_cluster(uses_proxies=True)
    volume = context.create_volume(size_mib=VOLUME_MIB)
    add_target(context, uses_s3)
    images = {}
    for index in range(3):
        with volume.start_workload(queue_depth=64):
            volume.wait_for_requests()
            name = volume.create_snapshot()
            run_interrupted_job(context, uses_s3, "create", name)
        volume.wait_until_healthy()
        images[name.split("@")[1]] = volume.read_snapshot(name)
        if index == 1 and context.draw_boolean():
            volume.revert_to_snapshot(next(iter(volume.snapshots)))
        if context.draw_boolean(0.3):
            volume.run_command("resize", "--size", f"{VOLUME_MIB + index + 1}M")
    backups = context.shuffle_items(cluster.run_json_command("backup", "list", *TARGET_ARGUMENTS))
    report_progress(str(backups))
    is_listed = sorted(backup["snapshot"] for backup in backups) == sorted(images)
    require_condition(is_listed, Promise.BACKUPS, f"the target lists {backups}")
    cluster.run_logged_command("backup", "delete", backups.pop()["id"], *TARGET_ARGUMENTS, "--yes")
    for backup in backups:
        image = images[backup["snapshot"]]
        restored = context.add_volume(image)
        run_interrupted_job(context, uses_s3, "restore", backup["id"], restored.name)
        restored.attach_export()
        check_equal_images(image, restored.read_image(), Promise.BACKUPS, restored.name)


@register_episode(Promise.BACKUPS, Promise.DIFFS, weight=2)
def interrupt_backups(context: Context) -> None:
    """Interrupts a full backup, increments and restores under load, around a revert and a deletion."""
    check_backups(context, uses_s3=False)


@register_episode(Promise.BACKUPS, Promise.DIFFS, weight=2)
def interrupt_backups_to_s3(context: Context) -> None:
    """Does the same with MinIO, and also holds and resets its requests and replies."""
    check_backups(context, uses_s3=True)


@register_episode(Promise.BACKUPS, Promise.DURABLE, weight=2)
def cut_power_during_restore(context: Context) -> None:
    """Every replica loses its unsynced sectors during a restore, with or without its controller, and at its end."""
    cluster, generator = context.start_cluster(), context.generator
    volume = context.create_volume(size_mib=VOLUME_MIB)
    add_target(context, uses_s3=False)
    volume.run_workload()
    name = volume.create_snapshot()
    image = volume.read_snapshot(name)
    backup_id = cluster.run_logged_command("backup", "create", name, *TARGET_ARGUMENTS)
    volume.delete_volume()
    restored = context.add_volume(image)
    for index in range(2):
        cluster.set_disk_faults(cluster.replicas, "--latency", "50ms")
        if index == 0:
            arguments = backup_id, restored.name, *TARGET_ARGUMENTS, "--no-wait"
            cluster.run_logged_command("backup", "restore", *arguments)
        time.sleep(generator.uniform(1, 4))
        context.count_mechanism("power loss during a restore", has_running_job(context))
        other_nodes = context.draw_subset(cluster.controllers + cluster.managers)
        with cluster.cut_power_after(cluster.replicas, generator, other_nodes):
            time.sleep(generator.choice((0.2, 3)))
        cluster.start_nodes()
    require_completed_jobs(context)
    cluster.pause_nodes(*cluster.nodes)
    cluster.halt_hosts(*cluster.nodes)
    cluster.start_nodes()
    restored.attach_export()
    check_equal_images(image, restored.read_image(), Promise.BACKUPS, restored.name)


def access_regions(volume: RecordedVolume, kind: Kind) -> list[Operation]:
    """Covers the start of each region. The volume is too large for an image, so nothing is recorded."""
    offsets_mib = [index * REGION_MIB + mib for index in range(REGION_COUNT) for mib in range(48)]
    ranges = [range(mib * SECTORS_PER_MIB, (mib + 1) * SECTORS_PER_MIB) for mib in offsets_mib]
    with volume.wait_for_connection(volume.uris[-1]) as connection:
        operations = connection.execute_operations([Operation(kind, sectors) for sectors in ranges])
    for operation in operations:
        require_condition(operation.outcome is Outcome.OK, Promise.NO_ERROR, str(operation))
    return operations


@register_episode(Promise.BACKUPS, Promise.DURABLE)
def resume_restore_after_power_loss(context: Context) -> None:
    """Holds every sync while a restore passes regions, and cuts the power. It must repeat their writes."""
    cluster = context.start_cluster()
    source, restored = context.add_volume(), context.add_volume()
    context.wait_for_feature_level()
    source.run_command("create", "--size", f"{REGION_COUNT * REGION_MIB}M")
    source.attach_export()
    context.encrypts_volumes = False
    add_target(context, uses_s3=False)
    writes = access_regions(source, Kind.WRITE)
    backup_id = cluster.run_logged_command("backup", "create", source.create_snapshot(), *TARGET_ARGUMENTS)
    source.delete_volume()

    def has_data_files() -> bool:
        return any(store_files.list_data_files(cluster.get_disk_directory(n)) for n in cluster.replicas)

    wait_until(lambda: not has_data_files(), "the source's files are deleted")
    cluster.run_logged_command("backup", "restore", backup_id, restored.name, *TARGET_ARGUMENTS, "--no-wait")
    wait_until(has_data_files, "the restore writes", interval_s=0.001)
    cluster.pause_nodes("controller-1")
    with cluster.cut_power_after(cluster.replicas, context.generator, ["controller-1"]):
        # A restore records its progress every 2 s.
        time.sleep(2)
        cluster.resume_nodes("controller-1")
        time.sleep(5)
        context.count_mechanism("power loss during a restore", has_running_job(context))
    cluster.start_nodes()
    require_completed_jobs(context)
    restored.attach_export()
    for write, read in zip(writes, access_regions(restored, Kind.READ), strict=True):
        require_condition(set(read.read_values or ()) == {write.value}, Promise.BACKUPS, f"lost {write}")
    restored.delete_volume()
