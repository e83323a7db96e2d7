"""Encrypted volumes, whose keys a controller has only in memory. A quarter of the other episodes have them too."""

import os
import time

from harness import HarnessError, report_progress

from .. import store_files
from ..episode import Context, register_episode
from ..promises import Promise, require_condition
from ..volume import RecordedVolume
from .metadata import recover_with_all_nodes
from .random_faults import inject_process_fault, restart_node

MASTER_KEYS_KEY = "manager.credentials.master_keys"


def require_no_plaintext(context: Context) -> None:
    cluster = context.cluster
    cluster.pause_nodes(*cluster.replicas)
    for node in cluster.replicas:
        directories = cluster.get_disk_directory(node), cluster.get_witness_directory(node)
        paths = [path for directory in directories for path in directory.rglob("*") if path.is_file()]
        blocks = list(store_files.find_blocks(paths))
        require_condition(not blocks, Promise.ENCRYPTION, f"plaintext in {blocks[:3]}")
    cluster.resume_nodes(*cluster.replicas)


def start_volume(context: Context, **settings: object) -> RecordedVolume:
    context.encrypts_volumes = True
    context.start_cluster(uses_proxies=True, settings=settings)
    return context.create_volume()


@register_episode(Promise.ENCRYPTION, Promise.NO_ERROR, weight=3)
def restart_controller_without_its_key(context: Context) -> None:
    """Restarts it while the manager is dead, slow or starting. Requests must wait for the key, and not fail."""
    volume, generator = start_volume(context), context.generator
    cluster = context.cluster
    with volume.start_workload():
        for _ in range(6):
            volume.wait_for_requests()
            fault = generator.choice(("none", "kill", "pause", "hold", "handover"))
            with volume.permit_disconnects(*["controller-1"] * (fault != "handover")):
                if fault == "handover":
                    context.enter_context(cluster.start_handover("controller-1"))
                    time.sleep(generator.uniform(0, 0.3))
                    restart_node(context, "manager-1")
                else:
                    cluster.kill_nodes("controller-1", *["manager-1"] * (fault == "kill"))
                    cluster.pause_nodes(*["manager-1"] * (fault == "pause"))
                    restart_node(context, "controller-1")
                if fault == "hold":
                    cluster.network.hold_one_connection("manager-1", generator)
                time.sleep(generator.uniform(0, 1))
                cluster.end_faults()
                volume.wait_until_serving()
        require_no_plaintext(context)


@register_episode(Promise.ENCRYPTION, Promise.METADATA, weight=2)
def interrupt_key_rotation(context: Context) -> None:
    """Rotates the master key through faults, removes the old one, and then loses the metadata."""
    old_key, new_key = os.urandom(32).hex(), os.urandom(32).hex()
    volume = start_volume(context, **{MASTER_KEYS_KEY: [old_key]})
    cluster = context.cluster

    def restart_manager(*master_keys: str) -> None:
        cluster.apply_settings({MASTER_KEYS_KEY: list(master_keys)})
        cluster.kill_nodes("manager-1")
        cluster.start_nodes()

    clone = context.clone_volume(volume, volume.create_snapshot())
    with volume.start_workload(queue_depth=32), clone.start_workload(queue_depth=32):
        restart_manager(new_key, old_key)
        with cluster.start_command("key", "rotate") as command:
            time.sleep(context.generator.uniform(0, 0.1))
            inject_process_fault(context)
            try:
                command.wait_for_output()
            except HarnessError as error:
                report_progress(str(error))
        for item in volume, clone:
            item.wait_until_healthy()
        cluster.run_logged_command("key", "rotate")
        restart_manager(new_key)
    cluster.kill_nodes(*cluster.nodes)
    cluster.replace_metadata(None)
    recover_with_all_nodes(cluster, volume)
    for item in volume, clone:
        item.read_image(Promise.ENCRYPTION)
    require_no_plaintext(context)
