"""Threads that change files durably, and a record of what each file must contain."""

import concurrent.futures
import os
import random
import threading
import time
import zlib

from harness.checks import require_condition

from .block_device import evict_cached_pages

WRITER_COUNT = 8
FILES_PER_WRITER = 32
BLOCK_BYTES = 4096
MAX_FILE_BYTES = 128 * 1024


class FileWriter:
    """Owns one directory. Its record outlives a mount."""

    def __init__(self, index, seed):
        self.directory_name = f"writer-{index}"
        self.operation_count = 0
        self.max_latency_s = 0
        self._random = random.Random(f"{seed}/{index}")
        # None is an absent file. An interrupted operation leaves two allowed contents.
        self._allowed_contents = {f"file-{index}": [None] for index in range(FILES_PER_WRITER)}

    def check_files(self, mount_point):
        for name in self._allowed_contents:
            self._check_file(mount_point / self.directory_name / name)

    def run_operations(self, mount_point, mean_interval_s, stop_event):
        directory = mount_point / self.directory_name
        directory.mkdir(exist_ok=True)
        sync_directory(mount_point)
        while not stop_event.wait(self._random.expovariate(1 / mean_interval_s)):
            start_time = time.monotonic()
            self._change_file(directory / self._random.choice(list(self._allowed_contents)))
            self.max_latency_s = max(self.max_latency_s, time.monotonic() - start_time)
            self.operation_count += 1

    def _check_file(self, path):
        try:
            evict_cached_pages(path)
            content = path.read_bytes()
        except FileNotFoundError:
            content = None
        allowed_contents = self._allowed_contents[path.name]
        require_condition(
            content in allowed_contents,
            f"{path} differs from its synced content: found {describe_content(content)}, "
            f"expected {' or '.join(map(describe_content, allowed_contents))}",
        )
        self._allowed_contents[path.name] = [content]
        return content

    def _change_file(self, path):
        old_content = self._check_file(path)
        allowed_contents = self._allowed_contents[path.name]
        operation = self._random.choice(["replace", "overwrite", "overwrite", "delete"])
        if old_content is None or operation == "replace":
            content = self._random.randbytes(self._random.randint(BLOCK_BYTES, MAX_FILE_BYTES))
            allowed_contents.append(content)
            write_durably(path.with_suffix(".new"), "wb", 0, content)
            path.with_suffix(".new").replace(path)
            sync_directory(path.parent)
        elif operation == "overwrite":
            offset = BLOCK_BYTES * self._random.randrange(len(old_content) // BLOCK_BYTES)
            block = self._random.randbytes(BLOCK_BYTES)
            content = old_content[:offset] + block + old_content[offset + BLOCK_BYTES :]
            allowed_contents.append(content)
            write_durably(path, "r+b", offset, block)
        else:
            allowed_contents.append(None)
            path.unlink()
            sync_directory(path.parent)
        del allowed_contents[0]


class FileLoad:
    """A context manager that runs each writer in a thread, at a total of `rate` operations/s."""

    def __init__(self, writers, mount_point, rate):
        self._writers = writers
        self._stop_event = threading.Event()
        executor = concurrent.futures.ThreadPoolExecutor(len(writers))
        arguments = (mount_point, len(writers) / rate, self._stop_event)
        self._futures = [executor.submit(writer.run_operations, *arguments) for writer in writers]
        executor.shutdown(wait=False)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._stop_event.set()

    def count_operations(self):
        for future in self._futures:
            if future.done():
                future.result()
        return sum(writer.operation_count for writer in self._writers)

    def stop_writers(self, allows_io_errors=False):
        self._stop_event.set()
        for future in self._futures:
            error = future.exception(timeout=60)
            if error and not (allows_io_errors and isinstance(error, OSError)):
                raise error


def create_writers(seed):
    return [FileWriter(index, seed) for index in range(WRITER_COUNT)]


def describe_content(content):
    return "no file" if content is None else f"{len(content)} bytes, CRC {zlib.crc32(content):08x}"


def write_durably(path, mode, offset, content):
    with open(path, mode) as file:
        file.seek(offset)
        file.write(content)
        file.flush()
        os.fsync(file.fileno())


def sync_directory(path):
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
