"""A volume as a local block device, without the kernel's NBD driver.

The stack is loop device, nbdfuse, qemu-nbd, volume. nbdfuse keeps requests concurrent but cannot
reconnect, so qemu-nbd does that and resends the outstanding requests.
"""

import os

from harness.loop_device import LoopDevice
from harness.nbd import parse_socket_path

RECONNECT_DELAY_S = 120


def format_qemu_nbd_options(uri):
    path = parse_socket_path(uri).replace(",", ",,")
    return f"driver=nbd,server.type=unix,server.path={path},reconnect-delay={RECONNECT_DELAY_S}"


def attach_block_device(cluster, volume):
    """Returns a LoopDevice, which is a context manager."""
    uri = cluster.run_command("volume", "attach", volume)
    arguments = ["--socket-activation", "qemu-nbd", "--discard=unmap", "--cache=writeback"]
    arguments += ["--image-opts", format_qemu_nbd_options(uri)]
    return LoopDevice(cluster.directory / f"{volume}.fuse", arguments)


def evict_cached_pages(path):
    """Makes the next read of the file's clean pages reach the volume."""
    with open(path, "rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
