"""ext4 and xfs under a checked file load."""

import contextlib
import dataclasses

from harness import report_progress, run_command
from harness.checks import expect_failure

from .block_device import attach_block_device
from .checks import verify_replicas
from .faults import crash_tenant_host, inject_faults, revert_volume, wait_for_progress
from .file_load import FileLoad, create_writers

VOLUME = "files"
VOLUME_BYTES = 512 << 20


@dataclasses.dataclass
class FileSystem:
    package: str
    format_command: list
    check_command: list

    def list_programs(self):
        """Returns the package of each program that this file system needs on a LoopDevice."""
        return {
            "nbdfuse": "libnbd-bin",
            "qemu-nbd": "qemu-utils",
            "losetup": "mount",
            self.format_command[0]: self.package,
            self.check_command[0]: self.package,
        }

    def create_volume(self, cluster, volume, size_bytes):
        cluster.create_volume(volume, size_bytes, ["--shards", 2])
        with attach_block_device(cluster, volume) as device:
            run_command([*self.format_command, device.path])

    def check_metadata(self, cluster, volume):
        with attach_block_device(cluster, volume) as device:
            run_command([*self.check_command, device.path], timeout_s=600)

    def run_workload(self, cluster, options):
        self.create_volume(cluster, VOLUME, VOLUME_BYTES)
        writers = create_writers(options.seed)
        with start_load(cluster, writers, options.rate) as (_, load):
            inject_faults(cluster, VOLUME, load, options.rounds)
            load.stop_writers()
        # Checked before the crash too, because journal replay could repair a lost write.
        self._check_volume(cluster, writers)
        with start_load(cluster, writers, options.rate) as (device, load):
            crash_tenant_host(cluster, device, load)
            load.stop_writers(allows_io_errors=True)
        self._check_volume(cluster, writers)
        return {
            "operation_count": sum(writer.operation_count for writer in writers),
            "max_latency_s": max(writer.max_latency_s for writer in writers),
        }

    def run_negative_tests(self, cluster, options):
        self.create_volume(cluster, VOLUME, VOLUME_BYTES)
        writers = create_writers(options.seed)
        with start_load(cluster, writers, options.rate) as (_, load):
            wait_for_progress(load)
            cluster.run_command("snapshot", "create", f"{VOLUME}@old")
            wait_for_progress(load)
            load.stop_writers()
        self._check_volume(cluster, writers)
        # Only the superblock and the structures next to it remain.
        zero_command = f"write -z -u 64k {VOLUME_BYTES - (64 << 10)}"
        uri = cluster.get_volume(VOLUME)["uri"]
        run_command(["qemu-io", "-f", "raw", "-c", zero_command, uri])
        with expect_failure(f"`{self.check_command[0]} .* exited with code \\d+"):
            self.check_metadata(cluster, VOLUME)
        revert_volume(cluster, VOLUME, "old")
        with expect_failure("differs from its synced content.*"):
            check_files(cluster, writers)

    def _check_volume(self, cluster, writers):
        report_progress("checking the files, the file system and the replicas")
        check_files(cluster, writers)
        self.check_metadata(cluster, VOLUME)
        verify_replicas(cluster, VOLUME)


@contextlib.contextmanager
def start_load(cluster, writers, rate):
    with attach_block_device(cluster, VOLUME) as device, device.mount_file_system() as mount_point:
        with FileLoad(writers, mount_point, rate) as load:
            yield device, load


def check_files(cluster, writers):
    with attach_block_device(cluster, VOLUME) as device, device.mount_file_system() as mount_point:
        for writer in writers:
            writer.check_files(mount_point)


EXT4 = FileSystem("e2fsprogs", ["mkfs.ext4", "-q", "-b", 4096], ["e2fsck", "-f", "-n"])
XFS = FileSystem("xfsprogs", ["mkfs.xfs", "-q"], ["xfs_repair", "-n"])
