"""Snapshots of several volumes at one instant, by command and by schedule."""

import contextlib
import time
from collections.abc import Iterator

from harness import HarnessError, report_progress, wait_until

from ..episode import Context, register_episode
from ..history import Kind, Operation, Outcome
from ..promises import Promise, require_condition
from ..volume import RecordedVolume
from .backups import JOB_TIMEOUT_S, TARGET_ARGUMENTS, add_target, inject_backup_fault
from .random_faults import inject_process_fault

KEEP_COUNT = 3


@contextlib.contextmanager
def load_volumes(context: Context) -> Iterator[None]:
    """Short queues give short latencies, so that a small difference between two cuts is visible."""
    cluster = context.start_cluster(controller_count=2, uses_proxies=True)
    for node in (*cluster.controllers, context.generator.choice(cluster.controllers)):
        context.create_volume("--label", "app=test", size_mib=2, node=node)
    with contextlib.ExitStack() as stack:
        for volume in context.volumes:
            stack.enter_context(volume.start_workload(connection_count=1, queue_depth=4, flush_share=0))
        yield


def record_common_cut(images: dict[RecordedVolume, list[int]], start_time: float) -> None:
    """The common cut follows `start_time` and the start of each write that any of the images contains.

    The history checker then reports an image that lacks a write that had ended by that time.
    """
    cut_time = start_time
    for volume, image in images.items():
        values = set(image) - {0}
        starts = (item.start for item in volume.histories[-1].operations if item.value in values)
        cut_time = max(cut_time, *starts)
    for volume, image in images.items():
        cut = Operation(Kind.SNAPSHOT, range(len(image)), start=cut_time, outcome=Outcome.OK)
        cut.end, cut.read_values = time.monotonic(), image
        volume.histories[-1].operations.append(cut)


def check_group(context: Context, name: str, start_time: float) -> None:
    images = {}
    for volume in context.volumes:
        volume.record_snapshot(f"{volume.name}@{name}", start_time)
        images[volume] = volume.read_snapshot(f"{volume.name}@{name}")
    record_common_cut(images, start_time)
    context.count_mechanism("snapshot group")


def wait_for_completed_runs(context: Context) -> set[str]:
    """Returns the snapshot names of more than KEEP_COUNT runs without a failure."""
    completed_runs = set()

    def has_completed_runs() -> bool:
        run = context.cluster.run_json_command("schedule", "list")[0]["last_run"]
        if run and not run["failed_count"]:
            completed_runs.add(run["snapshot"])
        return len(completed_runs) > KEEP_COUNT

    wait_until(has_completed_runs, f"more than {KEEP_COUNT} runs complete", JOB_TIMEOUT_S, 0.2)
    return completed_runs


def wait_until_healthy(context: Context) -> None:
    for volume in context.volumes:
        volume.wait_until_healthy()


@register_episode(Promise.GROUPS, Promise.SNAPSHOTS, weight=2)
def interrupt_snapshot_groups(context: Context) -> None:
    """Takes groups of three busy volumes on two controller nodes. A fault meets every second one."""
    with load_volumes(context):
        for index in range(8):
            name, start_time, has_fault = f"group{index}", time.monotonic(), index % 2 == 1
            names = [f"{volume.name}@{name}" for volume in context.volumes]
            report_progress(f"create {names}")
            with context.cluster.start_command("snapshot", "create", *names) as command:
                if has_fault:
                    time.sleep(context.generator.uniform(0, 0.06))
                    inject_process_fault(context)
                try:
                    command.wait_for_output()
                    has_succeeded = True
                except HarnessError as error:
                    require_condition(has_fault, Promise.GROUPS, str(error))
                    report_progress(str(error))
                    has_succeeded = False
            wait_until_healthy(context)
            owners = [item.name for item in context.volumes if name in item.list_snapshot_names()]
            message = f"{owners} have {name}, and has_succeeded={has_succeeded}"
            require_condition(len(owners) == len(names) * has_succeeded, Promise.GROUPS, message)
            if has_succeeded:
                check_group(context, name, start_time)


@register_episode(Promise.SCHEDULES, Promise.GROUPS)
def interrupt_schedule(context: Context) -> None:
    """Runs a schedule of groups every 2 s through faults, beside a snapshot that is not its own."""
    with load_volumes(context):
        cluster, start_time = context.cluster, time.monotonic()
        foreign_name = "frequent-20200101-000000"
        names = [f"{volume.name}@{foreign_name}" for volume in context.volumes]
        cluster.run_logged_command("snapshot", "create", *names)
        arguments = "--selector", "app=test", "--cron", "*/2 * * * * *", "--keep", KEEP_COUNT
        cluster.run_logged_command("schedule", "create", "frequent", *arguments, "--group")
        for _ in range(6):
            time.sleep(context.generator.uniform(0, 3))
            inject_process_fault(context)
        wait_until_healthy(context)
        completed_runs = wait_for_completed_runs(context)
        cluster.run_logged_command("schedule", "delete", "frequent")
        # A run that had started can still add its group.
        time.sleep(5)
    listings = [volume.list_snapshot_names() for volume in context.volumes]
    is_kept = foreign_name in listings[0] and max(completed_runs) in listings[0]
    has_expired = len(listings[0]) - 1 in (KEEP_COUNT, KEEP_COUNT + 1)
    is_equal = all(listing == listings[0] for listing in listings)
    require_condition(is_kept and has_expired and is_equal, Promise.SCHEDULES, str(listings))
    for name in listings[0]:
        check_group(context, name, start_time)


def list_complete_runs(context: Context) -> dict[str, dict[str, str]]:
    """Returns each volume's backup id, for the snapshot names of which every volume has a complete backup."""
    runs: dict[str, dict[str, str]] = {}
    for backup in context.cluster.run_json_command("backup", "list", *TARGET_ARGUMENTS):
        if backup["state"] == "complete":
            ids = runs.setdefault(backup["snapshot"], {})
            require_condition(backup["volume"] not in ids, Promise.SCHEDULES, f"a second {backup}")
            ids[backup["volume"]] = backup["id"]
    return {name: ids for name, ids in runs.items() if len(ids) == len(context.volumes)}


@register_episode(Promise.SCHEDULES, Promise.BACKUPS, Promise.GROUPS, weight=3)
def interrupt_scheduled_backups(context: Context) -> None:
    """Backs a group up every 3 s through faults. Each run that is kept must restore to one instant."""
    uses_s3 = context.draw_boolean()
    with load_volumes(context):
        cluster, start_time = context.cluster, time.monotonic()
        add_target(context, uses_s3)
        foreign_name = "frequent-20200101-000000"
        names = [f"{volume.name}@{foreign_name}" for volume in context.volumes]
        cluster.run_logged_command("snapshot", "create", *names)
        cluster.run_logged_command("backup", "create", *names, *TARGET_ARGUMENTS)
        arguments = "--selector", "app=test", "--cron", "*/3 * * * * *", "--keep", KEEP_COUNT, "--group"
        cluster.run_logged_command("schedule", "create", "frequent", *arguments, *TARGET_ARGUMENTS)
        wait_for_completed_runs(context)
        for _ in range(8):
            time.sleep(context.generator.uniform(0, 3))
            inject_backup_fault(context, uses_s3)
            # A listing is not atomic, so it can miss both a new run and the one that has expired for it.
            counts = (len(list_complete_runs(context)) - 1 for _ in range(2))
            message = f"fewer than {KEEP_COUNT} complete runs remain"
            require_condition(any(count >= KEEP_COUNT for count in counts), Promise.SCHEDULES, message)
        wait_until_healthy(context)
        completed_runs = wait_for_completed_runs(context)
        cluster.run_logged_command("schedule", "delete", "frequent")
        # A run that had started can still add its backups.
        time.sleep(5)
    runs = list_complete_runs(context)
    backups = cluster.run_json_command("backup", "list", *TARGET_ARGUMENTS)
    listings = [volume.list_snapshot_names() for volume in context.volumes]
    is_kept = {foreign_name, max(completed_runs)} <= runs.keys() and len(runs) > KEEP_COUNT
    is_kept &= all({foreign_name, max(runs)} <= set(listing) for listing in listings)
    has_expired = len(backups) <= (KEEP_COUNT + 2) * len(names) and max(map(len, listings)) <= 3
    require_condition(is_kept and has_expired, Promise.SCHEDULES, f"{listings} and {backups}")
    for ids in runs.values():
        images = {volume: read_backup(context, ids[volume.name]) for volume in context.volumes}
        record_common_cut(images, start_time)
        context.count_mechanism("restored run of a schedule")


def read_backup(context: Context, backup_id: str) -> list[int]:
    cluster, restored = context.cluster, RecordedVolume(context.cluster, "restored", context.generator)
    cluster.run_logged_command("backup", "restore", backup_id, restored.name, *TARGET_ARGUMENTS)
    restored.attach_export()
    image = restored.read_image(Promise.BACKUPS, restored.uris[-1])
    restored.delete_volume()
    return image
