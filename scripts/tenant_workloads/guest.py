"""A guest's checked I/O through controller restarts.

Volume `vhost` uses vhost-user-blk, `nbd` uses QEMU's NBD client, and `kernel` and `kernel-tls`
use the NBD driver of the guest's kernel over TCP.
"""

import concurrent.futures
import contextlib
import hashlib
import threading
import time
from pathlib import Path
from urllib.parse import urlsplit

from harness import report_progress, select_free_ports
from harness.checks import expect_failure, require_condition
from harness.guest_machine import (
    GUEST_PROGRAMS,
    boot_guest,
    format_vhost_arguments,
    get_initramfs_root,
)
from harness.nbd import NbdClient

from .block_device import format_qemu_nbd_options
from .checks import check_flush_count, verify_replicas

# The kernel's NBD driver does not reconnect by itself.
RECONNECTING_VOLUMES = ("vhost", "nbd")
CONNECT_STEPS = {"kernel": "connect_kernel_client", "kernel-tls": "connect_kernel_client_with_tls"}
VOLUMES = (*RECONNECTING_VOLUMES, *CONNECT_STEPS)
HASHED_BYTES = 8 << 20
# Writer N of guest-steps.sh uses the start of MiB N.
WRITERS_PER_DISK = 4


def list_programs():
    return GUEST_PROGRAMS | {"nbd-client": "nbd-client"}


def boot_tenant(cluster, options):
    steps_path = Path(__file__).with_name("guest-steps.sh")
    devices, programs = create_volumes(cluster), {"usr/sbin/nbd-client": "nbd-client"}
    return boot_guest(cluster.directory, options.kernel, devices, steps_path, programs)


def run_workload(cluster, options):
    with boot_tenant(cluster, options) as guest:
        guest.run_step("check_vhost_properties")
        guest.run_step("check_snapshot")
        hashes = {volume: check_kernel_client(cluster, guest, volume) for volume in CONNECT_STEPS}
        for volume in RECONNECTING_VOLUMES:
            check_disk(cluster, guest, volume)
        guest.run_step(f"start_load {' '.join(RECONNECTING_VOLUMES)}")
        stop_methods = [cluster.kill_nodes, cluster.stop_nodes, cluster.kill_nodes] * options.rounds
        for stop_nodes in stop_methods:
            guest.run_step("wait_for_progress")
            restart_controller(cluster, stop_nodes)
        guest.run_step("wait_for_progress")
        cluster.run_command("volume", "resize", "vhost", "--size", "128M")
        guest.run_step("check_growth 128")
        guest.run_step("stop_load")
        hashes |= {volume: guest.run_step(f"hash_disk {volume}") for volume in RECONNECTING_VOLUMES}
        guest.power_off()
    for volume, guest_hash in hashes.items():
        check_hash(cluster, volume, guest_hash)
        verify_replicas(cluster, volume)
    return {"restart_count": len(stop_methods)}


def run_negative_tests(cluster, options):
    with boot_tenant(cluster, options) as guest:
        guest_hash = guest.run_step("hash_disk nbd")
        check_hash(cluster, "nbd", guest_hash)
        with corrupt_continuously(cluster.get_volume("nbd")["uri"]):
            with expect_failure("differs from what the guest read"):
                check_hash(cluster, "nbd", guest_hash)
            guest.run_step("start_load nbd")
            with expect_failure(f"{WRITERS_PER_DISK} writers failed"):
                # No stop was requested, so this returns when every writer has exited.
                guest.run_step("wait_for_writers stopped")


@contextlib.contextmanager
def corrupt_continuously(uri):
    """Keeps overwriting the first bytes of each guest writer's range."""

    def overwrite_until_stopped():
        while not stop_event.is_set():
            for index in range(WRITERS_PER_DISK):
                client.write_range(index << 20, b"corrupt")

    stop_event = threading.Event()
    with NbdClient(uri) as client, concurrent.futures.ThreadPoolExecutor() as executor:
        client.write_range(0, b"corrupt")
        future = executor.submit(overwrite_until_stopped)
        try:
            yield
        finally:
            stop_event.set()
            future.result()


def create_volumes(cluster):
    """Returns QEMU's arguments for the guest's devices."""
    for volume in VOLUMES:
        cluster.run_command("volume", "create", volume, "--size", "64M", "--shards", 2)
    uri = cluster.run_command("volume", "attach", "nbd")
    with NbdClient(uri) as client:
        client.write_range(0, b"AAAA")
    cluster.run_command("snapshot", "create", "nbd@old")
    arguments = ["-blockdev", f"{format_qemu_nbd_options(uri)},node-name=nbd,discard=unmap"]
    arguments += ["-device", "virtio-blk-pci,drive=nbd,serial=nbd,physical_block_size=4096"]
    for kind, name in (("volume", "vhost"), ("snapshot", "nbd@old")):
        socket_path = cluster.run_command(kind, "attach", name, "--frontend", "vhost-user-blk")
        arguments += format_vhost_arguments(kind, socket_path)
    attach_kernel_volumes(cluster)
    arguments += ["-netdev", "user,id=network,ipv6=off"]
    return arguments + ["-device", "virtio-net-pci,netdev=network,romfile="]


def attach_kernel_volumes(cluster):
    tls_arguments = ["--tls-dir", get_initramfs_root(cluster.directory) / "tls"]
    for volume, arguments in (("kernel", []), ("kernel-tls", tls_arguments)):
        [port] = select_free_ports(1)
        cluster.run_command("volume", "attach", volume, "--listen", f"127.0.0.1:{port}", *arguments)


def check_disk(cluster, guest, volume):
    guest.run_step(f"check_discard {volume}")
    guest.run_step(f"check_file_system {volume}")
    check_flush_count(cluster, volume, 1)


def check_kernel_client(cluster, guest, volume):
    """Returns the guest's hash of the volume."""
    port = urlsplit(cluster.get_volume(volume)["uri"]).port
    guest.run_step(f"{CONNECT_STEPS[volume]} {volume} {port}")
    check_disk(cluster, guest, volume)
    for call in (f"start_load {volume}", "wait_for_progress", "stop_load"):
        guest.run_step(call)
    guest_hash = guest.run_step(f"hash_disk {volume}")
    guest.run_step("disconnect_kernel_client")
    cluster.run_command("volume", "detach", volume)
    return guest_hash


def restart_controller(cluster, stop_nodes):
    # Later requests pass a stalled flush, so the outstanding ones are not a suffix of the ring.
    cluster.run_command("fault", "set", "replica-1", "--flush-stall", "3s", "--every", "3100ms")
    time.sleep(2)
    report_progress(f"{stop_nodes.__name__} controller-1")
    stop_nodes("controller-1")
    cluster.run_command("fault", "clear", "replica-1")
    cluster.start_nodes()


def check_hash(cluster, volume, guest_hash):
    uri = cluster.run_command("volume", "attach", volume, "--frontend", "nbd", "--force")
    with NbdClient(uri) as client:
        host_hash = hashlib.md5(client.read_range(0, HASHED_BYTES)).hexdigest()
    require_condition(
        host_hash == guest_hash,
        f"volume {volume} differs from what the guest read: MD5 {host_hash}, expected {guest_hash}",
    )
