"""What the CSI driver and `volume map` rely on: the release of a volume, and the ids of its exports."""

import contextlib
import time

from harness import HarnessError, report_progress

from ..episode import Context, register_episode
from ..history import Kind, Operation, Outcome
from ..promises import Promise, Violation, require_condition
from ..sectors import get_block_sectors
from ..volume import RecordedVolume
from .metadata import copy_metadata, recover_with_all_nodes
from .random_faults import inject_process_fault, restart_nodes

OLD_NODE, NEW_NODE = "controller-1", "controller-2"


def start_volume(context: Context) -> RecordedVolume:
    context.start_cluster(controller_count=2, uses_proxies=True)
    context.wait_for_feature_level()
    return context.create_volume(uses_tcp=False)


def send_request(context: Context, volume: RecordedVolume, action: str, **body: object) -> dict:
    report_progress(f"{action} {volume.name} {body}")
    client = context.cluster.create_api_client()
    return client.send_request("POST", f"/v1/volumes/{volume.name}/{action}", body)


def attach_export(context: Context, volume: RecordedVolume, node: str, **body: object) -> int:
    """Returns the export's id."""
    attachment = send_request(context, volume, "attach", node=node, **body)
    volume.uris = [attachment["uri"]]
    volume.attached_uris.add(attachment["uri"])
    return attachment["export_id"]


def restart_random_nodes(context: Context, nodes: list[str]) -> None:
    """Crashes all of them together, or a random subset. Each must run again afterwards."""
    killed_nodes = nodes if context.draw_boolean(0.3) else context.draw_subset(nodes)
    restart_nodes(context, *context.shuffle_items(killed_nodes))
    for node in killed_nodes:
        require_condition(context.cluster.get_pid(node), Promise.RECOVERY, f"{node} did not start")


@register_episode(Promise.RELEASE, Promise.FENCED_WRITES, weight=3)
def release_lost_node(context: Context) -> None:
    """Releases a busy volume from a node that is dead, paused or cut off, and repeats that too late."""
    volume, generator = start_volume(context), context.generator
    cluster, (old_uri,) = context.cluster, volume.uris
    old_id = attach_export(context, volume, OLD_NODE)
    with volume.permit_outage(Outcome.DISCONNECTED, Outcome.UNANSWERED), volume.start_workload():
        volume.wait_for_requests()
        fault = generator.choice(("none", "kill", "pause", "partition", "partition"))
        if fault == "kill":
            cluster.kill_nodes(OLD_NODE)
        elif fault == "pause":
            cluster.pause_nodes(OLD_NODE)
        elif fault == "partition":
            cluster.network.partition_nodes(
                [OLD_NODE], cluster.managers + context.draw_subset(cluster.replicas)
            )
        send_request(context, volume, "release", node=OLD_NODE)
        context.count_mechanism("release")
        restart_random_nodes(context, ["manager-1", NEW_NODE])
        cluster.resume_nodes(OLD_NODE)
        volume.require_failure(Promise.RELEASE, Kind.READ, Kind.WRITE, Kind.FLUSH)
        attach_export(context, volume, NEW_NODE)
        cluster.end_faults()
    with volume.start_workload():
        volume.wait_for_requests()
        send_request(context, volume, "release", node=OLD_NODE)
        send_request(context, volume, "detach", export_id=old_id)
        volume.require_failure(Promise.RELEASE, Kind.READ, Kind.WRITE, uri=old_uri)
        volume.wait_for_requests()


@register_episode(Promise.RELEASE, Promise.DURABLE, weight=2)
def release_after_power_loss(context: Context) -> None:
    """Loses unflushed writes with the controller. The next client starts only after a `data_lost` event."""
    volume = start_volume(context)
    cluster = context.cluster
    with cluster.cut_power_after(cluster.replicas, context.generator):
        volume.probe_blocks(Kind.WRITE)
        cluster.kill_nodes(OLD_NODE)
    cluster.start_nodes(*cluster.replicas, *context.draw_subset([OLD_NODE]))
    time.sleep(context.generator.uniform(0, 2))
    send_request(context, volume, "release", node=OLD_NODE)
    restart_random_nodes(context, ["manager-1", NEW_NODE])
    attach_export(context, volume, NEW_NODE)
    events = cluster.run_json_command("events", "--limit", "1000")
    has_event = any(event["kind"] == "data_lost" for event in events)
    require_condition(has_event, Promise.RELEASE, f"no data_lost among {events}")
    volume.accept_loss()


@register_episode(Promise.RELEASE, Promise.REPORTED_LOSS, weight=3)
def release_after_lost_flush(context: Context) -> None:
    """Destroys the last member, before or after a release. No attach may succeed until a detach."""
    volume, generator = start_volume(context), context.generator
    cluster = context.cluster
    last_node, *stale_nodes = context.shuffle_items(cluster.replicas)
    eviction_time = time.monotonic()
    context.evict_replicas(volume, stale_nodes)
    volume.write_and_flush()
    if context.draw_boolean():
        send_request(context, volume, "release", node=OLD_NODE)
    if context.draw_boolean():
        cluster.wipe_disks(last_node)
        cluster.start_nodes()
        volume.run_command("salvage", "--yes")
    else:
        cluster.kill_nodes(*cluster.nodes)
        cluster.wipe_disks(last_node)
        cluster.replace_metadata(None)
        cluster.start_nodes()
        cluster.run_logged_command("metadata", "recover", "--yes")
    for _ in range(3):
        restart_random_nodes(context, cluster.managers + cluster.controllers)
        send_request(context, volume, "release")
        try:
            attach_export(context, volume, generator.choice(cluster.controllers))
        except HarnessError as error:
            require_condition("volume detach" in str(error), Promise.RELEASE, str(error))
        else:
            raise Violation(Promise.RELEASE, "a release has acknowledged lost flushed writes")
    volume.run_command("detach")
    volume.attach_export()
    volume.accept_loss(eviction_time)


def require_only_export(volume: RecordedVolume, export_id: int) -> None:
    """A mapped device uses any connection that shows its id, so no earlier id may serve."""
    volume.wait_until_serving()
    with volume.permit_outcomes(Outcome.EIO, Outcome.DISCONNECTED):
        for uri in volume.attached_uris:
            with contextlib.suppress(OSError), volume.open_connection(uri) as connection:
                (read,) = connection.execute_operations([Operation(Kind.READ, get_block_sectors(0))])
                is_expected = connection.export_id == export_id or read.outcome is not Outcome.OK
                message = f"{uri} serves as export {connection.export_id}, expected {export_id}"
                require_condition(is_expected, Promise.EXPORT_IDS, message)
    volume.run_workload(300)


@register_episode(Promise.EXPORT_IDS, Promise.METADATA, weight=3)
def follow_export_ids(context: Context) -> None:
    """Replaces an export in every way, between restarts, handovers and returns to old metadata."""
    volume, generator = start_volume(context), context.generator
    cluster = context.cluster
    export_ids = [attach_export(context, volume, OLD_NODE)]
    old_metadata = [None, cluster.back_up_metadata(), copy_metadata(cluster)]
    for _ in range(5):
        action, node = (
            generator.choice(("detach", "release", "force")),
            generator.choice(cluster.controllers),
        )
        if action != "force":
            send_request(context, volume, action)
        elif node == volume.get_status()["controller"]:
            # A forced attach that changes nothing keeps the export.
            (node,) = set(cluster.controllers) - {node}
        export_ids.append(attach_export(context, volume, node, force=action == "force"))
        require_condition(len(set(export_ids)) == len(export_ids), Promise.EXPORT_IDS, str(export_ids))
        require_only_export(volume, export_ids[-1])
        fault = generator.choice(("process", "handover", "metadata"))
        if fault == "process":
            inject_process_fault(context)
        elif fault == "handover":
            with cluster.start_handover(node) as command:
                command.wait_for_output()
        else:
            volume.wait_until_healthy()
            cluster.kill_nodes(*context.draw_subset(cluster.controllers + cluster.replicas))
            cluster.replace_metadata(generator.choice(old_metadata))
            recover_with_all_nodes(cluster, volume)
        require_only_export(volume, export_ids[-1])
        context.count_mechanism("replaced export")
