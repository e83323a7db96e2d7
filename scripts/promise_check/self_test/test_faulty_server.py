"""Runs the real client, workload and checks against an NBD server with one deliberate defect."""

import contextlib
import itertools
import random
import struct
import threading
import unittest

from .. import nbd_client
from ..history import Kind, Operation
from ..history_checker import find_reply_violations
from ..nbd_client import NbdConnection, receive_exactly
from ..network import Listener
from ..promises import Promise, Violation
from ..volume import RecordedVolume

SIZE_BYTES = 2 << 20
KINDS = {command: kind for kind, command in nbd_client.COMMANDS.items()}


class MemoryServer:
    """A correct server. Each subclass overrides one step."""

    def __init__(self):
        self.data = bytearray(SIZE_BYTES)
        self.synced_data = bytes(SIZE_BYTES)
        self._lock = threading.Lock()

    def serve_connection(self, stream):
        self._negotiate_export(stream)
        while True:
            header = receive_exactly(stream, nbd_client.REQUEST.size)
            _, is_fua, command, cookie, offset, length = nbd_client.REQUEST.unpack(header)
            if not (kind := KINDS.get(command)):
                return
            data = receive_exactly(stream, length) if kind is Kind.WRITE else bytes(length)
            with self._lock:
                if kind is Kind.READ:
                    data = self.read_bytes(offset, length)
                elif kind is not Kind.FLUSH:
                    self.write_bytes(offset, data)
                if is_fua or kind is Kind.FLUSH:
                    self.sync_data()
            stream.sendall(self.encode_reply(cookie, data if kind is Kind.READ else b""))

    def read_bytes(self, offset, length):
        return self.data[offset : offset + length]

    def write_bytes(self, offset, data):
        self.data[offset : offset + len(data)] = data

    def sync_data(self):
        self.synced_data = bytes(self.data)

    def encode_reply(self, cookie, data, error=0):
        return nbd_client.SIMPLE_REPLY.pack(nbd_client.SIMPLE_REPLY_MAGIC, error, cookie) + data

    def _negotiate_export(self, stream):
        def send_reply(reply_type, payload=b""):
            header = nbd_client.OPTION_REPLY.pack(0x3E889045565A9, option, reply_type, len(payload))
            stream.sendall(header + payload)

        stream.sendall(nbd_client.GREETING + b"\0\3")
        receive_exactly(stream, 4)
        option = None
        while option != nbd_client.OPTION_GO:
            _, option, length = nbd_client.OPTION.unpack(receive_exactly(stream, 16))
            receive_exactly(stream, length)
            if option == nbd_client.OPTION_GO:
                send_reply(nbd_client.REPLY_INFO, struct.pack(">HQH", 0, SIZE_BYTES, 0))
            send_reply(nbd_client.REPLY_ACK)


class StaleReadServer(MemoryServer):
    def read_bytes(self, offset, length):
        return self.synced_data[offset : offset + length]


class TornWriteServer(MemoryServer):
    def write_bytes(self, offset, data):
        super().write_bytes(offset, data[:2048] if len(data) == 4096 else data)


class SkippedSyncServer(MemoryServer):
    def sync_data(self):
        pass


class RepeatedReplyServer(MemoryServer):
    def encode_reply(self, cookie, data):
        return super().encode_reply(cookie, data) * (1 if cookie % 100 else 2)


class ErrorReplyServer(MemoryServer):
    def encode_reply(self, cookie, data):
        is_failed = len(data) == 4096
        return super().encode_reply(cookie, *((b"", 5) if is_failed else (data,)))


class MissingReplyServer(MemoryServer):
    def encode_reply(self, cookie, data):
        return b""


class LateWriteServer(MemoryServer):
    """Reads the first connection's requests only after the second connection has closed."""

    def __init__(self):
        super().__init__()
        self.closed_events = [threading.Event() for _ in range(3)]
        self._indexes = itertools.count()
        self._thread_state = threading.local()

    def serve_connection(self, stream):
        self._thread_state.index = next(self._indexes)
        try:
            super().serve_connection(stream)
        finally:
            self.closed_events[self._thread_state.index].set()

    def _negotiate_export(self, stream):
        super()._negotiate_export(stream)
        if self._thread_state.index == 0:
            self.closed_events[1].wait()


class FaultyServerTest(unittest.TestCase):
    def open_volume(self, server):
        listener = self.enterContext(contextlib.closing(Listener(server.serve_connection)))
        volume = RecordedVolume(None, "test", random.Random(1))
        volume.uris = [f"nbd://127.0.0.1:{listener.port}/test"]
        return volume

    def find_broken_promises(self, server):
        """Runs a workload, and then cuts the server's power."""
        volume = self.open_volume(server)
        try:
            volume.fill_blocks()
            volume.run_workload(connection_count=4)
            server.data[:] = server.synced_data
            volume.accept_loss()
        except Violation as violation:
            return {item.promise for item in (violation, *volume.find_violations())}
        return {violation.promise for violation in volume.find_violations()}

    def test_correct_server_passes(self):
        self.assertEqual(self.find_broken_promises(MemoryServer()), set())

    def test_each_defect_breaks_its_promise(self):
        cases = {
            StaleReadServer: Promise.LINEARIZABLE,
            TornWriteServer: Promise.WHOLE_BLOCKS,
            SkippedSyncServer: Promise.DURABLE,
            RepeatedReplyServer: Promise.ONE_REPLY,
            ErrorReplyServer: Promise.NO_ERROR,
        }
        for server_type, expected in cases.items():
            with self.subTest(server_type.__name__):
                self.assertIn(expected, self.find_broken_promises(server_type()))

    def test_missing_reply_is_reported(self):
        uri, operations = self.open_volume(MissingReplyServer()).uris[0], []
        with NbdConnection(uri, operations, lambda: 0.05) as connection:
            connection.execute_operations([Operation(Kind.FLUSH)])
        promises = [violation.promise for violation in find_reply_violations(operations, [])]
        self.assertEqual(promises, [Promise.ONE_REPLY])

    def test_late_abandoned_write_is_reported(self):
        volume = self.open_volume(server := LateWriteServer())
        with volume.wait_for_connection() as connection:
            connection.submit_operation(Operation(Kind.WRITE, range(8)))
            connection.transfer_bytes()
        volume.execute_operations([Operation(Kind.WRITE, range(8))])
        self.assertTrue(server.closed_events[0].wait(60))
        volume.read_image()
        promises = [violation.promise for violation in volume.find_violations()]
        self.assertEqual(promises, [Promise.FENCED_WRITES])

    def test_success_where_a_failure_is_required_is_reported(self):
        with self.assertRaisesRegex(Violation, "MIN_REPLICAS"):
            self.open_volume(MemoryServer()).require_failure(Promise.MIN_REPLICAS, Kind.WRITE)
