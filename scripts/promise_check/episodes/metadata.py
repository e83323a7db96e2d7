"""Metadata that is restored from a backup, rolled back by hand, or lost."""

import time

from harness import HarnessError, report_progress, wait_until

from ..episode import register_episode
from ..history import Kind, Outcome
from ..promises import Promise, require_condition

PROMISES = Promise.METADATA, Promise.NO_STALE_REPLICA


def start_cluster(context, **topology_fields):
    uses_etcd = context.draw_boolean(0.15)
    return context.start_cluster(controller_count=2, uses_etcd=uses_etcd, **topology_fields)


def copy_metadata(cluster):
    image = cluster.capture_metadata()
    cluster.start_nodes()
    return image


def recover_without_loss(cluster):
    """Recovers the volumes for which the plan gives up nothing. Returns whether that was all."""
    try:
        report_progress(cluster.run_logged_command("metadata", "recover", "--skip-losses", "--yes"))
        return not cluster.run_json_command("metadata", "recover", "--dry-run")["volumes"]
    except HarnessError as error:
        report_progress(str(error))
        return False


def require_outage(cluster, volume):
    """No current replica is up, so nothing may serve until an operator accepts the loss."""
    for _ in range(4):
        for uri in volume.attached_uris:
            volume.require_failure(Promise.NO_STALE_REPLICA, Kind.READ, Kind.WRITE, uri=uri)
        recover_without_loss(cluster)
        time.sleep(1)


def recover_with_all_nodes(cluster, volume):
    cluster.start_nodes()
    cluster.run_command("metadata", "recover", "--dry-run")
    volume.wait_for_recovery(lambda: recover_without_loss(cluster), "is recovered without a loss")


def add_unknown_disks(cluster, node):
    """A disk that its node has run without, and that the metadata lacks, needs `disk add`."""
    cluster.start_nodes()

    def show_node():
        status = cluster.run_json_command("node", "show", node)
        return status if status["state"] != "down" else None

    for disk in wait_until(show_node, f"{node} is up")["duplicate_disks"]:
        require_condition(disk["owner"] is None, Promise.METADATA, f"{disk} is no copy")
        report_progress(cluster.run_logged_command("disk", "add", node, disk["path"]))


def check_catalog(cluster, volumes):
    expected = {name for item in volumes if item.uris for name in (item.name, *item.snapshots)}
    actual = set()
    for name in (item["name"] for item in cluster.run_json_command("volume", "list")):
        snapshots = cluster.run_json_command("snapshot", "list", name)
        actual |= {name, *(f"{name}@{snapshot['name']}" for snapshot in snapshots)}
    require_condition(actual == expected, Promise.METADATA, f"found {actual}, expected {expected}")


def apply_random_changes(context, volume):
    """Makes changes that the earlier metadata lacks."""
    cluster = context.cluster

    def restart_controllers():
        cluster.kill_nodes(*cluster.controllers)
        cluster.start_nodes(*cluster.controllers)

    def drain_member():
        node = context.generator.choice(volume.list_members())
        cluster.run_logged_command("node", "drain", node)
        cluster.run_logged_command("node", "uncordon", node)

    changes = [
        restart_controllers,
        drain_member,
        volume.create_snapshot,
        lambda: volume.attach_export("--node", "controller-2", "--force"),
        lambda: volume.run_command("resize", "--size", "10M"),
    ]
    for apply_change in context.shuffle_items(context.draw_subset(changes)):
        apply_change()
        volume.write_and_flush(300)
    volume.wait_until_healthy()


def hide_current_replica(context, save_metadata, needs_evidence=False):
    """Replaces the metadata by the result of save_metadata(cluster) while the last member is down."""
    cluster = start_cluster(context, replica_count=4)
    volume = context.create_volume(uses_tcp=False)
    with volume.permit_outage(Outcome.DISCONNECTED):
        metadata = save_metadata(cluster)
        apply_random_changes(context, volume)
        survivor, *stale_nodes = context.shuffle_items(volume.list_members())
        context.evict_replicas(volume, stale_nodes)
        volume.write_and_flush()
        size_bytes = volume.get_status()["size_bytes"]
        with volume.check_loss_report(is_flushed=True, keeps_boot_id=False):
            cluster.kill_nodes(*cluster.managers)
            controller_faults = [cluster.resume_nodes, cluster.kill_nodes]
            controller_faults += [] if needs_evidence else [cluster.wipe_disks]
            context.generator.choice(controller_faults)(*cluster.controllers)
            cluster.kill_nodes(survivor)
            cluster.halt_hosts(*context.draw_subset([survivor, *stale_nodes]))
            cluster.replace_metadata(metadata)
            current_image = cluster.capture_disks(survivor)
            runs_without_disk = context.draw_boolean(0.3)
            if runs_without_disk:
                # As if its disk were not mounted.
                cluster.wipe_disks(survivor)
                cluster.start_nodes(survivor)
            cluster.start_nodes(*stale_nodes, *cluster.controllers)
            cluster.start_nodes(*cluster.managers)
            require_outage(cluster, volume)
            cluster.restore_disks(current_image)
            if runs_without_disk:
                add_unknown_disks(cluster, survivor)
            recover_with_all_nodes(cluster, volume)
    actual_bytes = volume.get_status()["size_bytes"]
    message = f"size_bytes is {actual_bytes}, expected {size_bytes}"
    require_condition(actual_bytes == size_bytes, Promise.METADATA, message)
    check_catalog(cluster, context.volumes)
    volume.run_workload()


@register_episode(*PROMISES)
def restore_old_metadata(context):
    """Restores a backup while the only current replica is down."""
    hide_current_replica(context, lambda cluster: cluster.back_up_metadata())


@register_episode(*PROMISES)
def copy_old_metadata(context):
    """Rolls the metadata's files back while only a controller node knows better."""
    hide_current_replica(context, copy_metadata, needs_evidence=True)


@register_episode(*PROMISES)
def lose_metadata(context):
    """Starts with empty metadata while the only current replica is down."""
    hide_current_replica(context, lambda cluster: None)


@register_episode(Promise.METADATA, Promise.NO_ERROR, weight=2)
def replace_metadata_under_load(context):
    """Replaces the metadata under a serving controller, after volumes were created and deleted."""
    cluster = start_cluster(context, replica_count=4)
    volume = context.create_volume(uses_tcp=False)
    deleted_volume = context.create_volume(size_mib=2)
    old_snapshot = volume.create_snapshot()
    sources = cluster.back_up_metadata, lambda: copy_metadata(cluster), lambda: None
    metadata = context.generator.choice(sources)()
    deleted_volume.delete_volume()
    context.clone_volume(volume, old_snapshot).write_and_flush(300)
    volume.delete_snapshot(old_snapshot)
    apply_random_changes(context, volume)
    with volume.start_workload():
        cluster.replace_metadata(metadata)
        cluster.start_nodes()
        if context.draw_boolean():
            cluster.kill_nodes(context.generator.choice(cluster.replicas))
        volume.wait_until_serving()
        with volume.permit_outcomes(Outcome.DISCONNECTED):
            recover_with_all_nodes(cluster, volume)
            volume.wait_until_healthy()
    check_catalog(cluster, context.volumes)


@register_episode(Promise.METADATA, Promise.IDENTICAL)
def accept_metadata_loss(context):
    """Gives up the only replica of a later epoch, writes another history, and lets it return."""
    cluster = start_cluster(context)
    volume = context.create_volume(uses_tcp=False)
    backup = cluster.back_up_metadata()
    survivor, *stale_nodes = context.shuffle_items(cluster.replicas)
    eviction_time = time.monotonic()
    context.evict_replicas(volume, stale_nodes)
    cluster.kill_nodes("controller-1")
    cluster.start_nodes("controller-1")
    volume.write_and_flush()
    cluster.kill_nodes(*cluster.nodes)
    wiped_controllers = context.draw_subset(cluster.controllers)
    # That reboots the host, which ends a local client.
    is_controller_wiped = bool(wiped_controllers)
    cluster.wipe_disks(*wiped_controllers)
    cluster.replace_metadata(backup)
    cluster.start_nodes(*(node for node in cluster.nodes if node != survivor))
    if is_controller_wiped:
        cluster.run_command("node", "confirm-host", *wiped_controllers, "--yes")
    report_progress(cluster.run_logged_command("metadata", "recover", "--yes"))
    if is_controller_wiped:
        volume.run_command("detach")
        volume.attach_export()
    else:
        volume.replace_failed_export()
    volume.accept_loss(durable_before=eviction_time)
    volume.write_and_flush(context.generator.choice((300, 3000)))
    with volume.start_workload():
        cluster.start_nodes()
        volume.wait_until_healthy()


@register_episode(*PROMISES)
def restore_metadata_from_before_salvage(context):
    """Restores a backup that names only the member which a later salvage gave up, and starts it."""
    cluster = context.start_cluster()
    volume = context.create_volume(uses_tcp=False)
    old_member, *salvaged_nodes = context.shuffle_items(cluster.replicas)
    context.evict_replicas(volume, salvaged_nodes)
    with volume.permit_outage(Outcome.DISCONNECTED):
        backup = cluster.back_up_metadata()
        cluster.kill_nodes(old_member)
        cluster.start_nodes(*salvaged_nodes)
        volume.salvage_replicas()
        volume.write_and_flush()
        cluster.kill_nodes(*cluster.nodes)
        cluster.wipe_disks(*context.draw_subset(cluster.controllers))
        cluster.replace_metadata(backup)
        cluster.start_nodes(old_member, *cluster.controllers, *cluster.managers)
        require_outage(cluster, volume)
        recover_with_all_nodes(cluster, volume)


@register_episode(*PROMISES)
def restore_metadata_of_old_controller(context):
    """Restores a backup that names a replaced controller, and resumes it with one old replica."""
    cluster = start_cluster(context)
    volume = context.create_volume(uses_tcp=False)
    old_replica, *current_replicas = context.shuffle_items(cluster.replicas)
    with volume.permit_outage(Outcome.DISCONNECTED):
        backup = cluster.back_up_metadata()
        cluster.pause_nodes("controller-1", old_replica)
        volume.attach_export("--node", "controller-2", "--force")
        volume.write_and_flush()
        cluster.kill_nodes("controller-2", *current_replicas)
        cluster.replace_metadata(backup)
        cluster.resume_nodes("controller-1", old_replica)
        cluster.start_nodes(*cluster.managers)
        require_outage(cluster, volume)
        recover_with_all_nodes(cluster, volume)


@register_episode(Promise.METADATA, Promise.SNAPSHOTS)
def restore_pending_revert(context):
    """Restores metadata in which a revert is pending. It must not run a second time."""
    cluster = context.start_cluster()
    volume = context.create_volume(uses_tcp=False)
    name = volume.create_snapshot()
    volume.run_command("detach")
    cluster.hold_syncs(cluster.replicas)
    with cluster.start_command("snapshot", "revert", name, "--yes") as revert:
        time.sleep(0.5)
        metadata = cluster.back_up_metadata() if context.draw_boolean() else copy_metadata(cluster)
        cluster.end_faults()
        revert.wait_for_output()
    volume.attach_export()
    volume.write_and_flush()
    context.generator.choice((cluster.kill_nodes, cluster.wipe_disks))("controller-1")
    cluster.replace_metadata(metadata)
    recover_with_all_nodes(cluster, volume)
