"""A verifying fio in a guest, on QEMU's two frontends and on the kernel's NBD driver.

No client is configured to reconnect.
"""

import argparse
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

from harness import TemporaryCluster, select_free_ports
from harness.guest_machine import boot_guest

from .rounds import FIO_ARGUMENTS, parse_max_latency_ms, run_rounds

DISKS = {"vhost": "vhost-user-blk", "nbd": "QEMU's NBD client", "kernel": "Kernel NBD, TCP"}
PROGRAMS = {"usr/sbin/nbd-client": "nbd-client", "usr/sbin/fio": "fio"}
STEPS_PATH = Path(__file__).with_name("guest-steps.sh")


def run_scenario(cluster: TemporaryCluster, options: argparse.Namespace) -> dict[str, float]:
    [port] = select_free_ports(1)
    cluster.create_volume("kernel", "32M", (), ["--listen", f"127.0.0.1:{port}"])
    devices = format_nbd_device(cluster.create_volume("nbd", "32M"))
    socket_path = cluster.create_volume("vhost", "32M", (), ["--frontend", "vhost-user-blk"])
    devices += format_vhost_device(socket_path)
    devices += ["-netdev", "user,id=network,ipv6=off"]
    devices += ["-device", "virtio-net-pci,netdev=network,romfile="]
    with boot_guest(
        cluster.directory, options.kernel, devices, STEPS_PATH, PROGRAMS, "1G"
    ) as guest:
        guest.run_step(f"connect_kernel_client {port}")
        for disk in DISKS:
            guest.run_step(f"start_fio {disk} {' '.join(FIO_ARGUMENTS)}")
        run_rounds(cluster, options)
        outputs = {disk: guest.run_step(f"stop_fio {disk}") for disk in DISKS}
    return {DISKS[disk]: parse_guest_output(output) for disk, output in outputs.items()}


def format_nbd_device(uri: str) -> list[str]:
    [path] = parse_qs(urlsplit(uri).query)["socket"]
    drive = f"driver=nbd,server.type=unix,server.path={path},export=nbd,node-name=nbd"
    return ["-blockdev", drive, "-device", "virtio-blk-pci,drive=nbd,serial=nbd"]


def format_vhost_device(path: str) -> list[str]:
    device = "vhost-user-blk-pci,chardev=vhost,num-queues=2"
    return ["-chardev", f"socket,id=vhost,path={path}", "-device", device]


def parse_guest_output(output: str) -> float:
    """A step's output cannot have a semicolon."""
    return parse_max_latency_ms(output.replace("|", ";"))
