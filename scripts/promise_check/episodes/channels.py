"""Links that have several connections, or whose work runs in subtasks."""

import contextlib
import os
import time

from harness import BackgroundCommand, HarnessError

from ..episode import Context, register_episode
from ..history import Outcome
from ..mechanisms import count_logged_mechanisms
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
            with volume.permit_outcomes(*[Outcome.DISCONNECTED] * (kills := context.draw_boolean(0.3))):
                time.sleep(generator.choice((0.02, 0.2, 1, 6)))
                if kills:
                    cluster.kill_nodes("controller-1")
                cluster.end_faults()
            volume.wait_until_healthy()


def start_bench(context: Context, uri: str, *load_arguments: str) -> BackgroundCommand:
    """Starts a load beyond the recorded range. It checks its own answers."""
    arguments = ["--offset", f"{RECORDED_MIB}M", "--size", f"{BENCH_MIB}M", "--yes"]
    arguments += ["--duration", f"{BENCH_DURATION_S}s", "--warmup", "0s"]
    return context.cluster.start_command("bench", uri, *arguments, *load_arguments)


def start_saturating_bench(context: Context, volume: RecordedVolume) -> BackgroundCommand:
    arguments = ["--workload", context.generator.choice(("write", "write", "mixed"))]
    arguments += ["--request-size", context.generator.choice(("4K", "4K", "64K"))]
    arguments += ["--queue-depth", "1024", "--connections", context.generator.choice(("2", "4"))]
    return start_bench(context, volume.uris[-1], *arguments)


def wait_for_bench(bench: BackgroundCommand) -> None:
    try:
        bench.wait_for_output()
    except HarnessError as error:
        raise Violation(Promise.NO_ERROR, str(error)) from None


def create_shared_volume(context: Context) -> RecordedVolume:
    """Its recorded clients stay below the range of `start_bench`."""
    volume = context.create_volume(size_mib=RECORDED_MIB, shard_count=1)
    volume.max_sector_count = RECORDED_MIB * SECTORS_PER_MIB
    volume.run_command("resize", "--size", f"{RECORDED_MIB + BENCH_MIB}M")
    return volume


@register_episode(Promise.NO_ERROR, Promise.STAGED_WRITES, weight=3)
def fail_nodes_at_saturation(context: Context) -> None:
    """Fails replicas while a second client saturates the shard, and then kills every process."""
    generator = context.generator
    settings = {"replica.event_loop_count": 4, "replica.staging_budget_bytes": 256 << 20}
    cluster = context.start_cluster(uses_tls=True, channel_count=0, settings=settings)
    volume = create_shared_volume(context)
    with volume.start_workload(flush_share=generator.choice((0, 0.02))):
        for _ in range(3):
            with start_saturating_bench(context, volume) as bench:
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
                wait_for_bench(bench)
            volume.wait_until_healthy()
        with start_saturating_bench(context, volume), volume.permit_outcomes(Outcome.DISCONNECTED):
            time.sleep(generator.uniform(1, 3))
            cluster.pause_nodes(*cluster.controllers, *cluster.replicas)
            survivor = generator.choice(volume.list_members())
            cluster.kill_nodes(*cluster.controllers, *cluster.replicas)
            cluster.halt_hosts(*(node for node in cluster.replicas if node != survivor))
            cluster.start_nodes()
        volume.read_image(Promise.STAGED_WRITES)
    context.count_mechanism("channel of a saturated shard", count_logged_mechanisms(cluster)["channel"])


@register_episode(Promise.NO_ERROR, Promise.IDENTICAL, weight=2)
def spool_backlog_of_a_learner(context: Context) -> None:
    """Pauses members under a paced load on four connections, and cuts the drain of one backlog short."""
    generator = context.generator
    cluster = context.start_cluster()
    volume = create_shared_volume(context)
    with volume.start_workload(hot_share=0.6, flush_share=generator.choice((0, 0.02))):
        for _ in range(3):
            volume.wait_until_healthy()
            with start_bench(
                context, volume.uris[-1], "--rate", "15000", "--connections", "4"
            ) as bench:
                node = generator.choice(cluster.replicas)
                for _ in range(2):
                    time.sleep(generator.uniform(0.2, 1))
                    cluster.pause_nodes(node)
                    time.sleep(generator.uniform(0.5, 1.5))
                    cluster.resume_nodes(node)
                time.sleep(generator.uniform(0, 0.05))
                cluster.kill_nodes(*context.draw_subset([node]))
                cluster.end_faults()
                wait_for_bench(bench)


@register_episode(Promise.NO_ERROR, Promise.FENCED_WRITES, weight=2)
def pair_writes_of_light_volumes(context: Context) -> None:
    """Abandons single writes, hands over and fails replicas, while twelve light volumes load the controller."""
    generator = context.generator
    cluster = context.start_cluster()
    volume = context.create_volume()
    uris = [
        cluster.create_volume(f"light{index}", f"{RECORDED_MIB + BENCH_MIB}M") for index in range(12)
    ]
    for _ in range(3):
        with contextlib.ExitStack() as stack:
            benches = [stack.enter_context(start_bench(context, uri, "--rate", "1500")) for uri in uris]
            # Each new connection waits for a second write, until it has learned that none comes.
            profile = {"connection_count": 4, "queue_depth": 4, "connection_lifetime_s": 0.02}
            stack.enter_context(volume.start_workload(hot_share=0.8, **profile))
            time.sleep(generator.uniform(1.5, 3))
            if context.draw_boolean():
                stack.enter_context(cluster.start_handover("controller-1"))
            faults = cluster.kill_nodes, cluster.pause_nodes, cluster.stop_nodes
            generator.choice(faults)(generator.choice(cluster.replicas))
            time.sleep(generator.choice((0, 0.05, 1)))
            cluster.end_faults()
            for bench in benches:
                wait_for_bench(bench)
        volume.wait_until_healthy()


@register_episode(Promise.NO_ERROR, Promise.ONE_REPLY, Promise.RECOVERY, weight=2)
def withhold_cpu_time(context: Context) -> None:
    """Leaves a saturated volume's polling loops part of one core, and then fails a replica."""
    cluster, generator = context.start_cluster(channel_count=0), context.generator
    volume = create_shared_volume(context)
    core = generator.choice(sorted(os.sched_getaffinity(0)))
    nodes = generator.choice((cluster.replicas[:1], cluster.replicas[:2], ["controller-1"], cluster.nodes))
    with volume.start_workload(queue_depth=64), contextlib.ExitStack() as stack:
        # A replica node reports a shortage once its timers have been late for 10 s.
        for index in range(3):
            with start_saturating_bench(context, volume) as bench:
                time.sleep(1.5)
                if index == 0:
                    stack.enter_context(cluster.confine_to_core(nodes, core))
                elif index == 2:
                    faults = cluster.kill_nodes, cluster.pause_nodes, cluster.halt_hosts
                    generator.choice(faults)(generator.choice(cluster.replicas))
                wait_for_bench(bench)
        volume.wait_for_requests(300)
