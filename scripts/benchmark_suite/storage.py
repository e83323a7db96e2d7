"""The storage of replica-1. The other replicas are always on tmpfs."""

import shutil

from harness import run_command
from harness.cluster import create_temporary_directory
from harness.commands import unmount_file_system
from harness.system import read_counters

from .load import GIB, MIB
from .requirements import find_program, require_root

# A discard would make the image sparse again.
LOOP_FORMAT_COMMANDS = {
    "xfs-loop": ("mkfs.xfs", "-K"),
    "ext4-loop": ("mkfs.ext4", "-m0", "-E", "nodiscard,lazy_itable_init=0,lazy_journal_init=0"),
}
STORAGE_KINDS = ("disk", "tmpfs", *LOOP_FORMAT_COMMANDS)
FILE_SYSTEM_OVERHEAD_BYTES = GIB
DISK_TIMEOUT_S = 1800


def open_disk(cleanup, storage, options, size_bytes):
    """Returns a directory on the block device of `storage`, or None for tmpfs."""
    if storage == "tmpfs":
        return None
    cleanup.callback(sync_file_system, options.disk_dir)
    directory = create_temporary_directory(cleanup, options.disk_dir)
    if storage == "disk":
        return directory
    require_root(storage)
    program, *format_flags = LOOP_FORMAT_COMMANDS[storage]
    format_command = [find_program(program), *format_flags]
    device = attach_loop_device(cleanup, directory / "image", size_bytes)
    run_command([*format_command, device])
    mount_point = create_temporary_directory(cleanup, directory)
    run_command(["mount", device, mount_point])
    cleanup.callback(unmount_file_system, mount_point)
    return mount_point


def sync_file_system(directory):
    """Deleted files are discarded at the next commit, which must not be within a trial."""
    run_command(["sync", "--file-system", directory], DISK_TIMEOUT_S)


def attach_loop_device(cleanup, image_path, size_bytes):
    """Writes the whole image, so that a flush commits no metadata of the outer file system."""
    block_count = (size_bytes + FILE_SYSTEM_OVERHEAD_BYTES) // (16 * MIB)
    operands = ["if=/dev/zero", f"of={image_path}", "bs=16M", f"count={block_count}"]
    run_command(["dd", *operands, "oflag=direct", "conv=fsync"], DISK_TIMEOUT_S)
    device = run_command(["losetup", "--find", "--show", "--direct-io=on", image_path]).strip()
    cleanup.callback(run_command, ["losetup", "--detach", device])
    return device


def describe_space_shortage(options, disk_bytes, tmpfs_bytes):
    """Returns None if both amounts are free."""
    memory_bytes = read_counters("/proc/meminfo")["MemAvailable"]
    for directory, required_bytes, limit_bytes in (
        (options.disk_dir, disk_bytes, disk_bytes),
        (options.tmpfs_dir, tmpfs_bytes, memory_bytes),
    ):
        free_bytes = min(shutil.disk_usage(directory).free, limit_bytes)
        if required_bytes > free_bytes:
            required_gib, free_gib = required_bytes / GIB, free_bytes / GIB
            return (
                f"needs about {required_gib:.0f} GiB in {directory}, which has {free_gib:.0f} GiB"
            )
    return None
