"""Clusters that each earlier release has written, and that this one opens after a stop or a crash."""

from ..episode import Context, register_episode
from ..history import Outcome
from ..promises import Promise
from ..sectors import SECTORS_PER_MIB
from .channels import BENCH_MIB, RECORDED_MIB, start_bench, wait_for_bench
from .upgrades import build_release

RELEASE_COMMITS = {
    "0_1": "90df27a",
    "0_2": "962f96b",
    "0_3": "c797e57",
    "0_4": "31932ea",
    "0_5": "36a77b4",
}
# After a crash of these, an export can fail until a detach.
RELEASES_WITHOUT_WRITER = "0_1", "0_2"
MAIN_JOB_ARGUMENTS = "--rate", "80000", "--flush-rate", "500"


def upgrade_stopped_cluster(context: Context, release: str, has_crashed: bool) -> None:
    cluster = context.start_cluster(
        old_binary=build_release(RELEASE_COMMITS[release]),
        has_boot_id_files=release not in RELEASES_WITHOUT_WRITER,
        uses_tls=False,
        channel_count=0,
    )
    volume = context.create_volume(size_mib=RECORDED_MIB)
    volume.run_workload()
    clone = context.clone_volume(volume, volume.create_snapshot())
    clone.write_and_flush()
    volume.max_sector_count = RECORDED_MIB * SECTORS_PER_MIB
    with volume.permit_outcomes(Outcome.DISCONNECTED), volume.start_workload():
        volume.wait_for_requests(3000)
        if has_crashed:
            cluster.kill_nodes(*cluster.nodes)
        else:
            for nodes in cluster.controllers, cluster.replicas, cluster.managers:
                cluster.stop_nodes(*nodes)
    cluster.upgrade_nodes(*cluster.nodes)
    cluster.start_nodes()
    context.wait_for_feature_level()
    for item in volume, clone:
        if has_crashed and release in RELEASES_WITHOUT_WRITER and item.has_failed_export():
            item.replace_failed_export()
        item.read_image(Promise.OLD_RELEASES)
    volume.run_command("resize", "--size", f"{RECORDED_MIB + BENCH_MIB}M")
    with volume.start_workload(), start_bench(context, volume.uris[-1], *MAIN_JOB_ARGUMENTS) as bench:
        wait_for_bench(bench)
    context.count_mechanism("cluster of an old release")


def register_release(release: str, has_crashed: bool) -> None:
    def run_episode(context: Context) -> None:
        """Opens a volume, a snapshot and a clone of that release, and runs the main job on them."""
        upgrade_stopped_cluster(context, release, has_crashed)

    run_episode.__name__ = f"open_{'crashed' if has_crashed else 'stopped'}_release_{release}"
    register_episode(Promise.OLD_RELEASES, Promise.STAGED_WRITES)(run_episode)


for release_name in RELEASE_COMMITS:
    register_release(release_name, has_crashed=False)
    register_release(release_name, has_crashed=True)
