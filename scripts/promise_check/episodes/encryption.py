"""Encrypted volumes, whose keys a controller has only in memory. A quarter of the other episodes have them too."""

import os
import time

from harness import HarnessError, report_progress

from ..episode import Context, register_episode
from ..history import Kind, Outcome
from ..history_checker import check_equal_images
from ..leak_checker import require_no_leak
from ..promises import Promise, Violation, require_condition
from ..volume import RecordedVolume
from .backups import TARGET_ARGUMENTS, add_target, run_interrupted_job
from .metadata import copy_metadata, recover_with_all_nodes
from .migrations import commit_migration
from .random_faults import inject_process_fault, restart_nodes

MASTER_KEYS_KEY = "manager.credentials.master_keys"


def start_volume(context: Context, **settings: object) -> RecordedVolume:
    context.encrypts_volumes = True
    context.start_cluster(controller_count=2, uses_proxies=True, settings=settings)
    return context.create_volume(uses_tcp=False)


def restart_manager(context: Context, *master_keys: str) -> None:
    context.cluster.apply_settings({MASTER_KEYS_KEY: list(master_keys)})
    context.cluster.kill_nodes("manager-1")
    context.cluster.start_nodes()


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
                    restart_nodes(context, "manager-1")
                else:
                    cluster.kill_nodes("controller-1", *["manager-1"] * (fault == "kill"))
                    cluster.pause_nodes(*["manager-1"] * (fault == "pause"))
                    restart_nodes(context, "controller-1")
                if fault == "hold":
                    cluster.network.hold_one_connection("manager-1", generator)
                time.sleep(generator.uniform(0, 1))
                cluster.end_faults()
                volume.wait_until_serving()
        require_no_leak(context)


@register_episode(Promise.ENCRYPTION, Promise.METADATA, weight=2)
def interrupt_key_rotation(context: Context) -> None:
    """Rotates the master key through faults, removes the old one, and then loses the metadata."""
    old_key, new_key = os.urandom(32).hex(), os.urandom(32).hex()
    volume = start_volume(context, **{MASTER_KEYS_KEY: [old_key]})
    cluster = context.cluster
    clone = context.clone_volume(volume, volume.create_snapshot())
    with volume.start_workload(queue_depth=32), clone.start_workload(queue_depth=32):
        restart_manager(context, new_key, old_key)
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
        restart_manager(context, new_key)
    cluster.kill_nodes(*cluster.nodes)
    cluster.replace_metadata(None)
    recover_with_all_nodes(cluster, volume)
    for item in volume, clone:
        item.read_image(Promise.ENCRYPTION)


@register_episode(Promise.ENCRYPTION, Promise.MIGRATION, Promise.BACKUPS, Promise.METADATA, weight=2)
def rotate_key_beside_other_jobs(context: Context) -> None:
    """Rotates during a migration, a backup and a restore, and then returns to metadata from before."""
    master_keys = [os.urandom(32).hex()]
    volume = start_volume(context, **{MASTER_KEYS_KEY: master_keys})
    cluster, generator = context.cluster, context.generator

    def rotate_key() -> None:
        master_keys.insert(0, os.urandom(32).hex())
        restart_manager(context, *master_keys)
        for item in context.volumes:
            if item.uris:
                item.wait_until_healthy()
        cluster.run_logged_command("key", "rotate")
        context.count_mechanism("key rotation")

    add_target(context, uses_s3=False)
    name = volume.create_snapshot()
    clone = context.clone_volume(volume, name)
    old_metadata = generator.choice((None, cluster.back_up_metadata(), copy_metadata(cluster)))
    with clone.start_workload(queue_depth=32):
        uri = volume.start_migration("controller-2")
        with volume.wait_for_connection(volume.uris[0]):
            volume.uris = [uri]
            with volume.start_workload(queue_depth=32):
                rotate_key()
                require_no_leak(context)
                commit_migration(context, volume, "controller-2")
                volume.wait_for_requests()
        name = volume.create_snapshot()
        with cluster.start_command("backup", "create", name, *TARGET_ARGUMENTS) as backup:
            rotate_key()
            backup_id = backup.wait_for_output().strip()
        image = volume.read_snapshot(name)
        restored = context.add_volume(image)
        with cluster.start_command("key", "rotate"):
            run_interrupted_job(context, False, "restore", backup_id, restored.name)
        restored.attach_export()
        check_equal_images(image, restored.read_image(), Promise.BACKUPS, restored.name)
        rotate_key()
    for item in context.volumes:
        item.write_and_flush(300)
    cluster.kill_nodes(*context.draw_subset(cluster.controllers + cluster.replicas))
    cluster.replace_metadata(old_metadata)
    recover_with_all_nodes(cluster, volume)
    # The recovery must have kept the last wrapping, which needs no earlier key.
    restart_manager(context, master_keys[0])
    cluster.kill_nodes(*cluster.controllers)
    cluster.start_nodes()
    for item in context.volumes:
        item.read_image(Promise.ENCRYPTION)
        require_condition(item.get_status()["is_encrypted"], Promise.ENCRYPTION, f"{item.name} is plain")


@register_episode(Promise.MASTER_KEY, Promise.ENCRYPTION, weight=2)
def start_with_wrong_master_key(context: Context) -> None:
    """A controller serves on with its key, and fails requests after a restart. It still rebuilds a replica."""
    right_key, wrong_key = os.urandom(32).hex(), os.urandom(32).hex()
    volume = start_volume(context, **{MASTER_KEYS_KEY: [right_key]})
    cluster = context.cluster
    volume.create_snapshot()
    with volume.start_workload(queue_depth=32):
        restart_manager(context, wrong_key)
        volume.wait_for_requests(3000)
        try:
            cluster.run_logged_command("key", "rotate")
        except HarnessError as error:
            require_condition("master key" in str(error), Promise.MASTER_KEY, str(error))
        else:
            raise Violation(Promise.MASTER_KEY, "a rotation without the old key has succeeded")
        with volume.permit_outcomes(Outcome.EIO, Outcome.DISCONNECTED):
            restart_nodes(context, "controller-1")
            volume.require_failure(Promise.MASTER_KEY, Kind.READ, Kind.WRITE)
            node = context.generator.choice(cluster.replicas)
            cluster.wipe_disks(node)
            cluster.start_nodes()
            volume.wait_for_recovery(lambda: len(volume.list_members()) == 3, "is rebuilt without its key")
            if context.draw_boolean():
                cluster.kill_nodes(*cluster.nodes)
                cluster.replace_metadata(None)
                recover_with_all_nodes(cluster, volume)
                volume.require_failure(Promise.MASTER_KEY, Kind.READ, Kind.WRITE)
            restart_manager(context, wrong_key, right_key)
            volume.wait_for_recovery(lambda: volume.probe_blocks(Kind.READ), "serves with its key")
        volume.wait_for_requests()
