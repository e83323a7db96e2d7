"""The test device: an NBD server for a VolatileDisk, whose flushes can stall or lose power."""

import asyncio
import collections
import contextlib
import errno
import math
import random
import struct
import threading
import time

from harness import nbd, run_command
from harness.cluster import create_temporary_directory
from harness.loop_device import LoopDevice

from .volatile_disk import VolatileDisk

IMAGE_BYTES = 8 << 30
FLAGS_HAS_FLAGS_SEND_FLUSH = 1 | 4
OPT_REPLY_MAGIC = 0x3E889045565A9
REP_ERR_UNSUP = 0x80000001
FLAG_C_NO_ZEROES = 2
# Each request waits for a random part of this time, so that requests overtake each other.
MAX_DELAY_S = 0.002


class TestDevice:
    """A context manager that serves `disk` on socket_path, from its own thread.

    A flush covers exactly the writes that had completed when it arrived.
    """

    def __init__(self, disk, socket_path):
        self.disk = disk
        self.socket_path = socket_path
        self.counters = collections.Counter()
        # While this is set, every request fails and changes nothing.
        self.power_loss = threading.Event()
        self._remaining_flush_count = math.inf
        self._stall_s = self._stall_gap_s = 0
        self._stall_end = -math.inf
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever)

    def __enter__(self):
        start_server = asyncio.start_unix_server(self._serve_connection, self.socket_path)
        self._server = self._loop.run_until_complete(start_server)
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._server.close()
        if tasks := asyncio.all_tasks(self._loop):
            # Python 3.11 logs the cancellation of a connection's task as an error.
            self._loop.set_exception_handler(lambda *_: None)
            for task in tasks:
                task.cancel()
            self._loop.run_until_complete(asyncio.wait(tasks))
        self._loop.close()

    @contextlib.contextmanager
    def stall_flushes(self, stall_s, gap_s):
        """The next flush starts a stall of all flushes, and so does the first after each gap."""
        self._stall_s, self._stall_gap_s = stall_s, gap_s
        yield
        self._stall_s = 0

    def schedule_power_loss(self, flush_count):
        """Completes flush_count more flushes, and loses power just before it completes another."""
        self._remaining_flush_count = flush_count

    def restore_power(self):
        self._remaining_flush_count = math.inf
        self.power_loss.clear()

    async def _serve_connection(self, reader, writer):
        async def answer_request(cookie, *request):
            error_code, data = await self._execute_request(*request)
            if not writer.is_closing():
                writer.write(struct.pack(">IIQ", nbd.SIMPLE_REPLY_MAGIC, error_code, cookie) + data)

        async with asyncio.TaskGroup() as tasks:
            with contextlib.closing(writer), contextlib.suppress(EOFError, ConnectionError):
                await self._negotiate_export(reader, writer)
                while True:
                    header = await reader.readexactly(28)
                    command, cookie, offset, length = struct.unpack(">6xHQQI", header)
                    if command == nbd.CMD_DISC:
                        break
                    data = await reader.readexactly(length if command == nbd.CMD_WRITE else 0)
                    tasks.create_task(answer_request(cookie, command, offset, length, data))

    async def _negotiate_export(self, reader, writer):
        """Supports only NBD_OPT_EXPORT_NAME, to which clients fall back."""
        writer.write(nbd.GREETING_MAGIC + struct.pack(">H", nbd.FLAGS_FIXED_NEWSTYLE_NO_ZEROES))
        [client_flags] = struct.unpack(">I", await reader.readexactly(4))
        while True:
            option, length = struct.unpack(">8xII", await reader.readexactly(16))
            await reader.readexactly(length)
            if option == nbd.OPT_EXPORT_NAME:
                break
            writer.write(struct.pack(">QIII", OPT_REPLY_MAGIC, option, REP_ERR_UNSUP, 0))
        padding = bytes(0 if client_flags & FLAG_C_NO_ZEROES else 124)
        writer.write(struct.pack(">QH", self.disk.size_bytes, FLAGS_HAS_FLAGS_SEND_FLUSH) + padding)

    async def _execute_request(self, command, offset, length, data):
        """Returns an error code, and the data of a read."""
        covered_write_count = self.disk.write_count
        await asyncio.sleep(random.uniform(0, MAX_DELAY_S))
        if command == nbd.CMD_FLUSH:
            await self._wait_for_stall()
            self._remaining_flush_count -= 1
            if self._remaining_flush_count < 0:
                self.power_loss.set()
        if self.power_loss.is_set():
            return errno.EIO, b""
        if offset + length > self.disk.size_bytes:
            return errno.EINVAL, b""
        match command:
            case nbd.CMD_READ:
                self.counters.update(read_count=1, read_bytes=length)
                return 0, self.disk.read_range(offset, length)
            case nbd.CMD_WRITE:
                self.counters.update(write_count=1, written_bytes=length)
                self.disk.write_range(offset, data)
            case nbd.CMD_FLUSH:
                self.counters.update(flush_count=1)
                self.disk.persist_writes(covered_write_count)
            case _:
                return errno.EINVAL, b""
        return 0, b""

    async def _wait_for_stall(self):
        now = time.monotonic()
        if self._stall_s and now >= self._stall_end + self._stall_gap_s:
            self._stall_end = now + self._stall_s
            self.counters.update(stall_count=1)
        await asyncio.sleep(max(0, self._stall_end - now))


@contextlib.contextmanager
def create_device(parent_directory, format_command=None):
    """Yields a TestDevice on a new image, and the temporary directory that holds it."""
    with contextlib.ExitStack() as cleanup:
        directory = create_temporary_directory(cleanup, parent_directory)
        image_path = directory / "image"
        with open(image_path, "wb") as file:
            file.truncate(IMAGE_BYTES)
        if format_command:
            run_command([*format_command, image_path])
        with TestDevice(VolatileDisk(image_path), directory / "device.sock") as device:
            yield device, directory


def attach_loop_device(device):
    return LoopDevice(device.socket_path.with_suffix(".fuse"), ["--unix", device.socket_path])
