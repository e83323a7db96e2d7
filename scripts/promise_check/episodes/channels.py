"""Links that have several connections, or whose work runs in subtasks."""

import time

from harness import BackgroundCommand, HarnessError

from ..episode import Context, register_episode
from ..history import Outcome
from ..promises import Promise, Violation
from ..sectors import SECTORS_PER_MIB
from ..volume import RecordedVolume

RECORDED_MIB = 8
BENCH_MIB = 32
BENCH_DURATION_S = 5


@register_episode(Promise.IDENTICAL, Promise.NO_ERROR, weight=2)
def fail_single_connections(context: Context) -> None:
    """Resets or holds one connection of a link at a time, under overlapping writes."""
    generator = context.generator
    cluster = context.start_cluster(uses_proxies=True, channel_count=generator.randint(1, 3))
    volume = context.create_volume()
    with volume.start_workload(hot_share=0.6):
        for _ in range(6):
            volume.wait_for_requests()
            for node in generator.choices(cluster.replicas, k=generator.randint(1, 4)):
                faults = cluster.network.reset_one_connection, cluster.network.hold_one_connection
                generator.choice(faults)(node, generator)
                time.sleep(generator.choice((0, 0.02, 0.1)))
            with volume.permit_outcomes(
                *[Outcome.DISCONNECTED] * (kills := context.draw_boolean(0.3))
            ):
                time.sleep(generator.choice((0.02, 0.2, 1, 6)))
                if kills:
                    cluster.kill_nodes("controller-1")
                cluster.end_faults()
            volume.wait_until_healthy()


def start_bench(context: Context, volume: RecordedVolume) -> BackgroundCommand:
    """Starts a load beyond the recorded range. It checks its own answers."""
    arguments = ["--offset", f"{RECORDED_MIB}M", "--size", f"{BENCH_MIB}M", "--yes"]
    arguments += ["--duration", f"{BENCH_DURATION_S}s", "--warmup", "0s"]
    arguments += ["--workload", context.generator.choice(("write", "write", "mixed"))]
    arguments += ["--request-size", context.generator.choice(("4K", "4K", "64K"))]
    arguments += ["--queue-depth", "1024", "--connections", "2"]
    return context.cluster.start_command("bench", volume.uris[-1], *arguments)


@register_episode(Promise.NO_ERROR, Promise.STAGED_WRITES, weight=3)
def fail_nodes_at_saturation(context: Context) -> None:
    """Fails replicas while a second client saturates the shard, and then kills every process."""
    generator = context.generator
    settings = {"replica.event_loop_count": 4, "replica.staging_budget_bytes": 256 << 20}
    cluster = context.start_cluster(uses_tls=True, channel_count=0, settings=settings)
    volume = context.create_volume(size_mib=RECORDED_MIB, shard_count=1)
    volume.max_sector_count = RECORDED_MIB * SECTORS_PER_MIB
    volume.run_command("resize", "--size", f"{RECORDED_MIB + BENCH_MIB}M")
    with volume.start_workload(flush_share=generator.choice((0, 0.02))):
        for _ in range(3):
            with start_bench(context, volume) as bench:
                time.sleep(generator.uniform(1, 3))
                faults = (
                    cluster.kill_nodes,
                    cluster.pause_nodes,
                    cluster.stop_nodes,
                    cluster.halt_hosts,
                )
                generator.choice(faults)(generator.choice(cluster.replicas))
                time.sleep(generator.choice((0, 0.05, 1)))
                cluster.end_faults()
                try:
                    bench.wait_for_output()
                except HarnessError as error:
                    raise Violation(Promise.NO_ERROR, str(error)) from None
            volume.wait_until_healthy()
        with start_bench(context, volume), volume.permit_outcomes(Outcome.DISCONNECTED):
            time.sleep(generator.uniform(1, 3))
            cluster.pause_nodes(*cluster.controllers, *cluster.replicas)
            survivor = generator.choice(volume.list_members())
            cluster.kill_nodes(*cluster.controllers, *cluster.replicas)
            cluster.halt_hosts(*(node for node in cluster.replicas if node != survivor))
            cluster.start_nodes()
        volume.read_image(Promise.STAGED_WRITES)
