"""Stalled syncs and stalled clients, which exhaust a controller's memory budget."""

import contextlib
import time

from ..episode import register_episode
from ..history import Kind, Operation, Outcome
from ..promises import Promise, require_condition
from ..sectors import SECTORS_PER_MIB, get_block_sectors

BUDGET_MIB = 8
BUDGET_SETTINGS = {"controller.memory_budget_bytes": BUDGET_MIB << 20}
# Each shard has 2 MiB outside the budget, and its last write can add 1 MiB.
SHARD_ALLOWANCE_MIB = 3
WRITE_FENCE_DEADLINE_S = 0.25


def wait_for_backpressure(volumes, start_time, limit_mib):
    """Waits until no write has succeeded for 1 s. No sync may have finished since start_time."""
    previous_mib = None
    while True:
        time.sleep(1)
        operations = [item for volume in volumes for item in volume.histories[-1].operations]
        writes = [item for item in operations if item.kind is Kind.WRITE and item.start > start_time]
        sector_count = sum(len(item.sectors) for item in writes if item.outcome is Outcome.OK)
        written_mib = sector_count / SECTORS_PER_MIB
        message = f"{written_mib:.1f} MiB were acknowledged without a sync; the limit is {limit_mib}"
        require_condition(written_mib <= limit_mib, Promise.MEMORY_BUDGET, message)
        if written_mib == previous_mib:
            return
        previous_mib = written_mib


@register_episode(Promise.MEMORY_BUDGET, Promise.DURABLE, weight=2)
def cut_power_at_memory_limit(context):
    """Holds every sync until two volumes exhaust the budget, and then cuts every member's power."""
    cluster = context.start_cluster(settings=BUDGET_SETTINGS)
    shard_counts = [context.generator.randint(1, 3) for _ in range(2)]
    volumes = [context.create_volume(shard_count=count) for count in shard_counts]
    limit_mib = BUDGET_MIB / 2 + SHARD_ALLOWANCE_MIB * sum(shard_counts)
    for _ in range(2):
        with contextlib.ExitStack() as workloads:
            with cluster.cut_power_after(cluster.replicas, context.generator):
                start_time = time.monotonic()
                for volume in volumes:
                    workloads.enter_context(volume.start_workload(flush_share=0))
                wait_for_backpressure(volumes, start_time, limit_mib)
            cluster.end_faults()
        for volume in volumes:
            volume.read_image(Promise.DURABLE)
            volume.wait_until_healthy()


@register_episode(Promise.STALLED_CLIENTS, Promise.FENCED_WRITES, weight=2)
def stall_clients_at_memory_limit(context):
    """Exhausts the budget with unread replies and partial writes, and restarts a replica."""
    cluster = context.start_cluster(settings=BUDGET_SETTINGS)
    volume, other_volume = context.create_volume(), context.create_volume()

    def build_large_requests():
        kinds = context.shuffle_items([Kind.READ, Kind.WRITE])
        return [Operation(kind, range(6 * SECTORS_PER_MIB)) for kind in kinds]

    with volume.start_workload(), other_volume.start_workload():
        # The controller may close a stalled connection after half of the I/O timeout.
        connections = [context.enter_context(volume.wait_for_connection()) for _ in range(6)]
        for connection in connections:
            for operation in build_large_requests():
                connection.submit_operation(operation)
            connection.send_bytes()
        cluster.kill_nodes(context.generator.choice(cluster.replicas))
        volume.wait_for_requests(500)
        other_volume.execute_operations(build_large_requests())
        for connection in connections[::2]:
            connection.close()
        cluster.start_nodes()
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline and any(item.pending for item in connections):
            for connection in filter(lambda item: item.pending, connections):
                connection.transfer_bytes(timeout_s=0.001)
        for connection in connections:
            connection.close(Outcome.UNANSWERED)


@register_episode(Promise.STALLED_CLIENTS, Promise.FENCED_WRITES)
def overwrite_stalled_connection(context):
    """Writes one block from two TCP connections, one of which reads no replies and then closes."""
    context.start_cluster()
    volume = context.create_volume(uses_tcp=True)
    sectors, write_count = get_block_sectors(2000), 100
    with volume.wait_for_connection() as active:
        with volume.wait_for_connection() as stalled:
            for _ in range(12):
                stalled.submit_operation(Operation(Kind.READ, range(SECTORS_PER_MIB)))
            start_time = time.monotonic()
            for _ in range(write_count):
                stalled.submit_operation(Operation(Kind.WRITE, sectors))
                stalled.send_bytes()
                time.sleep(0.005)
                for kind in (Kind.WRITE, Kind.READ):
                    active.execute_operations([Operation(kind, sectors)])
            elapsed_s = time.monotonic() - start_time
        active.execute_operations([Operation(Kind.WRITE, sectors)])
    message = f"{write_count} writes took {elapsed_s:.1f} s beside a stalled connection"
    is_within_limit = elapsed_s < write_count * WRITE_FENCE_DEADLINE_S / 3
    require_condition(is_within_limit, Promise.STALLED_CLIENTS, message)
