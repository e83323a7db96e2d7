"""Backups and restores whose jobs are interrupted."""

import os
import time

from harness import report_progress, wait_until

from ..episode import Context, register_episode
from ..history import Outcome
from ..history_checker import check_equal_images
from ..promises import Promise, require_condition
from .random_faults import inject_process_fault

TARGET_ARGUMENTS = "--target", "directory"
VOLUME_MIB = 32
JOB_TIMEOUT_S = 150


def add_target(context: Context) -> None:
    directory = context.cluster.create_scratch_directory()
    (directory / "objects").mkdir()
    arguments = []
    if context.draw_boolean():
        (directory / "key").write_text(os.urandom(32).hex())
        arguments = ["--key-file", directory / "key"]
    url = f"file://{directory}/objects"
    context.cluster.run_logged_command("backup", "target", "add", "directory", url, *arguments)


def run_interrupted_job(context: Context, *arguments: str) -> None:
    """Starts `pipevol backup ARGUMENTS`, adds faults, and requires the job to complete."""
    cluster = context.cluster

    def list_jobs() -> list[dict]:
        return cluster.run_json_command("backup", "jobs")

    def has_running_job() -> bool:
        return any(job["state"] not in ("completed", "failed") for job in list_jobs())

    for fault_index in range(context.generator.randint(1, 3)):
        # Without the latency, the job would end before the fault.
        cluster.set_disk_faults(cluster.replicas, "--latency", "20ms")
        if fault_index == 0:
            cluster.run_logged_command("backup", *arguments, *TARGET_ARGUMENTS, "--no-wait")
        time.sleep(context.generator.uniform(0, 0.5))
        context.count_mechanism(f"fault during a backup {arguments[0]}", has_running_job())
        inject_process_fault(context)
    wait_until(lambda: not has_running_job(), "the job ends", JOB_TIMEOUT_S, 0.2)
    for job in list_jobs():
        require_condition(job["state"] == "completed", Promise.BACKUPS, f"job {job}")


@register_episode(Promise.BACKUPS, Promise.DIFFS, weight=3)
def interrupt_backups(context: Context) -> None:
    """Interrupts a full backup, increments and restores under load, around a revert and a deletion."""
    cluster = context.start_cluster(uses_proxies=True)
    volume = context.create_volume(size_mib=VOLUME_MIB)
    add_target(context)
    images = {}
    with volume.permit_outcomes(Outcome.DISCONNECTED):
        for index in range(3):
            with volume.start_workload(queue_depth=64):
                volume.wait_for_requests()
                name = volume.create_snapshot()
                run_interrupted_job(context, "create", name)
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
        cluster.run_logged_command(
            "backup", "delete", backups.pop()["id"], *TARGET_ARGUMENTS, "--yes"
        )
        for backup in backups:
            image = images[backup["snapshot"]]
            restored = context.add_volume(image)
            run_interrupted_job(context, "restore", backup["id"], restored.name)
            restored.attach_export()
            check_equal_images(image, restored.read_image(), Promise.BACKUPS, restored.name)
