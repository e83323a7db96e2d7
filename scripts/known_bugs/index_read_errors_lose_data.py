"""The device of a sole copy fails the reads of its index pages for a while, and loses nothing.

Expected: the data is readable once the errors end. --control ends them after one read.
"""

import contextlib
import errno
import fcntl
import os
import struct
import time
from pathlib import Path

from disk_faults.device import TestDevice, attach_loop_device
from disk_faults.volatile_disk import VolatileDisk
from harness.commands import HarnessError, run_command, wait_until
from harness.nbd import CMD_READ
from known_bugs.fault_cluster import (
    BLOCK_SIZE,
    IS_CONTROL,
    MIB,
    NEW_DATA,
    FaultCluster,
    check_read,
    connect_client,
    mount_file_system,
    run_test,
    write_and_flush,
)

FIBMAP = 1
ENTRY_PAGE_MAGIC = b"PVEP"
ERROR_DURATION_S = 30


class ReadErrorDevice(TestDevice):
    bad_offsets = ()

    async def _execute_request(self, command, offset, length, data):
        if command == CMD_READ and any(0 <= bad - offset < length for bad in self.bad_offsets):
            return errno.EIO, b""
        return await super()._execute_request(command, offset, length, data)


def locate_entry_pages(mount_point):
    """Returns their offsets on the device, and evicts them from the page cache."""
    offsets = []
    for path in mount_point.rglob("*.index"):
        with open(path, "rb") as file:
            for index, page in enumerate(iter(lambda: file.read(BLOCK_SIZE), b"")):
                if page.startswith(ENTRY_PAGE_MAGIC):
                    reply = fcntl.ioctl(file, FIBMAP, struct.pack("i", index))
                    offsets.append(struct.unpack("i", reply)[0] * BLOCK_SIZE)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    return offsets


def find_violation():
    image_path = Path(os.environ["PIPEVOL_TEST_DIRECTORY"], "image")
    run_command(["mkfs.ext4", "-b", BLOCK_SIZE, image_path, "2G"])
    with (
        ReadErrorDevice(VolatileDisk(image_path), image_path.with_suffix(".sock")) as device,
        attach_loop_device(device) as loop_device,
        mount_file_system("-o", "noinit_itable", loop_device.path) as mount_point,
        FaultCluster(1, settings={"replica.data_dirs": [str(mount_point / "data")]}) as cluster,
    ):
        client = connect_client(
            cluster.create_volume("db", "64M", ["--replicas", 1, "--shards", 1])
        )
        write_and_flush(client, NEW_DATA + os.urandom(20 * MIB))
        wait_until(lambda: locate_entry_pages(mount_point), "a checkpoint has written the index")
        cluster.stop_nodes("replica-1")
        cluster.start_nodes()
        cluster.wait_until_healthy("db")
        cluster.run_command("volume", "set", "db", "--io-timeout", "5s")
        device.bad_offsets = locate_entry_pages(mount_point)
        assert check_read(client, NEW_DATA), "the read did not reach the device"
        time.sleep(0 if IS_CONTROL else ERROR_DURATION_S)
        device.bad_offsets = ()
        with contextlib.suppress(HarnessError):
            wait_until(lambda: not check_read(client, NEW_DATA), "block 0 is readable", 10, 1)
        return check_read(client, NEW_DATA)


run_test(find_violation)
