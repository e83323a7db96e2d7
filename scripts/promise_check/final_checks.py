"""The checks that end every episode."""

from harness import HarnessError, report_progress

from .diff_checker import check_snapshot_diffs
from .history_checker import check_equal_images
from .leak_checker import require_no_leak
from .promises import Promise, Violation


def run_final_checks(context):
    cluster, volumes = context.cluster, [item for item in context.volumes if item.uris]
    report_progress("final checks")
    cluster.end_faults()
    images, members = {}, {}
    for volume in volumes:
        volume.wait_until_healthy()
        images[volume] = read_contents(volume, Promise.NO_ERROR)
        check_snapshot_diffs(context, volume)
        try:
            volume.run_command("verify")
        except HarnessError as error:
            raise Violation(Promise.IDENTICAL, str(error)) from None
    if context.encrypts_volumes and volumes:
        require_no_leak(context)
    for volume in volumes:
        volume.wait_until_healthy()
        members[volume] = volume.list_members()
    check_members_alone(cluster, images, members)


def check_members_alone(cluster, images, members):
    """Restarts the same crashed cluster once for each replica node, with all other disks empty.

    No rebuild or takeover can therefore repair a member before it is read. Every write was
    flushed, so the image must be equal even where the reboot fails the export.
    """
    cluster.pause_nodes(*cluster.nodes)
    cluster.halt_hosts(*cluster.nodes)
    metadata = cluster.capture_metadata()
    disk_images = cluster.capture_disks(*cluster.controllers, *cluster.replicas)
    for node in sorted(set().union(*members.values())):
        report_progress(f"read from {node} alone")
        cluster.kill_nodes(*cluster.nodes)
        cluster.wipe_disks(*cluster.replicas)
        cluster.restore_disks({name: disk_images[name] for name in (node, *cluster.controllers)})
        cluster.replace_metadata(metadata)
        cluster.start_nodes()
        for volume, expected in images.items():
            if node in members[volume]:
                volume.resume_after_reboot()
                actual = read_contents(volume, Promise.DURABLE)
                check_equal_images(expected, actual, Promise.IDENTICAL, f"{volume.name} on {node}")


def read_contents(volume, promise):
    """Returns the volume's image, and checks its snapshots."""
    image = volume.read_image(promise)
    for name in volume.snapshots:
        volume.read_snapshot(name)
    return image


def find_crashes(cluster):
    for node in cluster.list_crashed_nodes():
        yield Violation(Promise.RECOVERY, f"{node} exited by itself")
    for path in cluster.directory.glob("nodes/*/log"):
        for line in path.read_text(errors="replace").splitlines():
            if "panicked" in line:
                yield Violation(Promise.RECOVERY, f"{path.parent.name}: {line}")
