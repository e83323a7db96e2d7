"""Clients that survive a power loss on every member, and the loss of their controller."""

import time

from ..episode import register_episode
from ..history import Outcome
from ..promises import Promise
from .metadata import copy_metadata, recover_with_all_nodes


def create_remote_volume(context):
    """Returns a volume whose client can survive a reboot of the controller's host."""
    volume = context.create_volume(uses_tcp=context.draw_boolean())
    if volume.has_local_client():
        volume.run_command("detach")
        volume.attach_export("--single-connection")
    return volume


def cut_power_under_client(context, volume):
    """The client keeps reconnecting, as QEMU does."""
    cluster = context.cluster
    with volume.permit_outcomes(Outcome.DISCONNECTED, Outcome.EIO):
        with volume.start_workload(connection_count=1, flush_share=0):
            volume.wait_for_requests()
            with cluster.cut_power_after(cluster.replicas, context.generator, ["controller-1"]):
                volume.wait_for_requests(200)
            cluster.start_nodes()
            volume.wait_for_requests(500)


@register_episode(Promise.REPORTED_LOSS, Promise.DURABLE)
def restart_failed_export(context):
    """Fails a remote export by a power loss. It stays failed through each kind of restart."""
    cluster = context.start_cluster()
    volume = create_remote_volume(context)
    cut_power_under_client(context, volume)
    faults = [cluster.kill_nodes, cluster.stop_nodes, cluster.halt_hosts]
    for restart_nodes in context.shuffle_items(faults):
        volume.require_failed_export()
        restart_nodes("controller-1", *context.draw_subset(cluster.managers + cluster.replicas))
        cluster.start_nodes()
    volume.replace_failed_export()
    volume.accept_loss()
    volume.write_and_flush()


@register_episode(Promise.REPORTED_LOSS, Promise.METADATA, weight=2)
def replace_metadata_of_failed_export(context):
    """Replaces the metadata by one from before an export failed. The export stays failed."""
    cluster = context.start_cluster()
    volume = create_remote_volume(context)
    sources = cluster.back_up_metadata, lambda: copy_metadata(cluster), lambda: None
    metadata = context.generator.choice(sources)()
    cut_power_under_client(context, volume)
    volume.require_failed_export()
    cluster.kill_nodes(*context.draw_subset(["controller-1", *cluster.replicas]))
    cluster.replace_metadata(metadata)
    recover_with_all_nodes(cluster, volume)
    volume.replace_failed_export()
    volume.accept_loss()


@register_episode(Promise.REPORTED_LOSS, Promise.DURABLE, weight=2)
def interrupt_restoration(context):
    """Cuts the members' power, and ends the controller before or while it restores their writes."""
    cluster = context.start_cluster()
    volume = context.create_volume()
    with volume.start_workload(flush_share=0):
        for end_controller in context.shuffle_items([cluster.kill_nodes, cluster.stop_nodes] * 2):
            volume.wait_until_healthy()
            with volume.permit_outcomes(Outcome.DISCONNECTED, Outcome.EIO):
                with cluster.cut_power_after(cluster.replicas, context.generator):
                    volume.wait_for_requests(500)
                cluster.start_nodes(*context.draw_subset(cluster.replicas))
                time.sleep(context.generator.choice((0, 0.02, 0.1, 0.5)))
                end_controller("controller-1")
                cluster.start_nodes()
                volume.accept_reported_loss()
            volume.read_image(Promise.REPORTED_LOSS)


@register_episode(Promise.REPORTED_LOSS, Promise.DURABLE)
def stop_cleanly_before_power_loss(context):
    """Stops the controller under load, and reboots every host. No write is lost or reported."""
    cluster = context.start_cluster()
    volume = create_remote_volume(context)
    with volume.start_workload(connection_count=1, flush_share=0):
        for _ in range(2):
            volume.wait_for_requests()
            with volume.permit_outcomes(Outcome.DISCONNECTED):
                # A site's shutdown can stop the managers first.
                cluster.stop_nodes(*context.draw_subset(cluster.managers))
                cluster.stop_nodes("controller-1")
                cluster.halt_hosts(*cluster.nodes)
                cluster.start_nodes()
            volume.wait_for_requests()
    volume.read_image(Promise.REPORTED_LOSS)
