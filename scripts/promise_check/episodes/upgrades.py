"""Clusters that run the previous release and this one."""

from pathlib import Path

from harness import run_command

from ..episode import Context, register_episode
from ..history import Outcome
from ..promises import Promise
from .random_faults import run_random_rounds

PREVIOUS_RELEASE_COMMIT = "36a77b4"
BUILD_TIMEOUT_S = 1200


def build_release(commit: str = PREVIOUS_RELEASE_COMMIT) -> Path:
    script = Path(__file__).resolve().parents[2] / "build-release"
    return Path(run_command([script, commit], timeout_s=BUILD_TIMEOUT_S).strip())


def restart_upgraded_nodes(context: Context, nodes: list[str]) -> None:
    cluster = context.cluster
    context.generator.choice((cluster.stop_nodes, cluster.kill_nodes))(*nodes)
    cluster.upgrade_nodes(*nodes)
    cluster.start_nodes(*nodes)
    context.count_mechanism("upgrade of a node", len(nodes))


@register_episode(Promise.MIXED_VERSIONS, Promise.NO_ERROR, weight=2)
def upgrade_under_load(context: Context) -> None:
    """Upgrades the nodes in any order under load, each by a stop or a kill, around snapshots."""
    cluster = context.start_cluster(old_binary=build_release())
    volume = context.create_volume()
    with volume.start_workload(flush_share=context.generator.choice((0, 0.02))):
        for node in context.shuffle_items(cluster.nodes):
            volume.wait_for_requests()
            volume.create_snapshot()
            with volume.permit_outcomes(*[Outcome.DISCONNECTED] * (node in cluster.controllers)):
                restart_upgraded_nodes(context, [node])
            volume.wait_until_healthy()
    context.wait_for_feature_level()


@register_episode(Promise.MIXED_VERSIONS, Promise.NO_STALE_REPLICA, Promise.DURABLE, weight=4)
def mix_faults_with_mixed_versions(context: Context) -> None:
    """Runs the rounds of mix_faults, and upgrades two more nodes before each."""

    def upgrade_next_nodes() -> None:
        old_nodes = sorted(context.cluster.old_nodes)
        restart_upgraded_nodes(context, context.generator.sample(old_nodes, 2))
        for volume in context.volumes:
            volume.wait_until_healthy()

    run_random_rounds(context, upgrade_next_nodes, old_binary=build_release())
    if old_nodes := sorted(context.cluster.old_nodes):
        restart_upgraded_nodes(context, old_nodes)
    context.wait_for_feature_level()
