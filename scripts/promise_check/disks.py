"""Copies, damages and fills directories, without knowledge of their contents."""

import contextlib
import errno
import os
import shutil

from harness import HarnessError, report_progress, run_command

from .sectors import SECTOR_SIZE


def clear_directory(directory):
    """Keeps the directory itself, which may be a mount point."""
    for path in directory.glob("*"):
        if path.is_dir() and not path.is_symlink():
            shutil.rmtree(path)
        else:
            path.unlink()


def copy_directory(source, destination):
    """Replaces the contents of destination. Holes and hard links are preserved."""
    clear_directory(destination)
    run_command(["cp", "--archive", "--no-target-directory", source, destination])


def flip_bits(locations):
    """Flips one bit at each (path, offset)."""
    locations = list(locations)
    if not locations:
        raise HarnessError("nothing to damage; does store_files.py match the on-disk format?")
    report_progress(f"flip {len(locations)} bits, first at {locations[0]}")
    for path, offset in locations:
        with path.open("r+b", buffering=0) as file:
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


def revert_sectors(path, synced_path, loss_probability, generator):
    """Returns each sector of path to its contents in synced_path, with loss_probability."""
    synced = synced_path.read_bytes() if synced_path.exists() else b""
    current = path.read_bytes()
    synced = synced.ljust(len(current), b"\0")[: len(current)]
    with path.open("r+b", buffering=0) as file:
        for offset in range(0, len(current), SECTOR_SIZE):
            sector = synced[offset : offset + SECTOR_SIZE]
            if not current.startswith(sector, offset) and generator.random() < loss_probability:
                os.pwrite(file.fileno(), sector, offset)


def consume_free_space(file, remaining_bytes):
    """Extends file until its file system has at most remaining_bytes free."""
    while (excess_bytes := shutil.disk_usage(file.fileno()).free - remaining_bytes) > 0:
        try:
            size_bytes = os.fstat(file.fileno()).st_size
            os.posix_fallocate(file.fileno(), size_bytes, min(excess_bytes, 8 << 20))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise


@contextlib.contextmanager
def mount_tmpfs(directory, size_mib):
    directory.mkdir(parents=True, exist_ok=True)
    run_command(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m,mode=700", "tmpfs", directory])
    try:
        yield
    finally:
        run_command(["umount", "--lazy", directory])
