"""Snapshots of several volumes at one instant, by command and by schedule."""

import contextlib
import time
from collections.abc import Iterator

from harness import HarnessError, report_progress, wait_until

from ..episode import Context, register_episode
from ..history import Outcome
from ..promises import Promise, require_condition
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
            stack.enter_context(volume.permit_outcomes(Outcome.DISCONNECTED))
            stack.enter_context(
                volume.start_workload(connection_count=1, queue_depth=4, flush_share=0)
            )
        yield


def check_group(context: Context, name: str, start_time: float) -> None:
    """The common cut follows the start of each write that any of the snapshots contains.

    The history checker then reports a snapshot that lacks a write that had ended by that time.
    """
    cut_time = start_time
    for volume in context.volumes:
        volume.record_snapshot(f"{volume.name}@{name}", start_time)
        values = set(volume.read_snapshot(f"{volume.name}@{name}")) - {0}
        starts = (item.start for item in volume.histories[-1].operations if item.value in values)
        cut_time = max(cut_time, *starts)
    for volume in context.volumes:
        volume.snapshots[f"{volume.name}@{name}"].operation.start = cut_time
    context.count_mechanism("snapshot group")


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
        completed_runs = set()

        def has_completed_runs() -> bool:
            run = cluster.run_json_command("schedule", "list")[0]["last_run"]
            if run and not run["failed_count"]:
                completed_runs.add(run["snapshot"])
            return len(completed_runs) > KEEP_COUNT

        wait_until(has_completed_runs, f"more than {KEEP_COUNT} runs complete", interval_s=0.2)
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
