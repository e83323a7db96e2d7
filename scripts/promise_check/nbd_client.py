"""A pipelining NBD client that records each request in an Operation."""

import contextlib
import itertools
import re
import select
import socket
import struct
import time
from urllib.parse import parse_qs, unquote, urlsplit

from .history import Kind, Outcome
from .promises import Promise, Violation, require_condition
from .sectors import SECTOR_SIZE, decode_sectors, encode_sectors

GREETING = b"NBDMAGICIHAVEOPT"
OPTION = struct.Struct(">8sII")
OPTION_REPLY = struct.Struct(">QIII")
REQUEST = struct.Struct(">IHHQQI")
SIMPLE_REPLY = struct.Struct(">IIQ")
CHUNK = struct.Struct(">IHHQI")
REQUEST_MAGIC, SIMPLE_REPLY_MAGIC, CHUNK_MAGIC = 0x25609513, 0x67446698, 0x668E33EF
CLIENT_FLAGS_FIXED_NEWSTYLE_NO_ZEROES = 3
OPTION_GO, OPTION_STRUCTURED_REPLY = 7, 8
REPLY_ACK, REPLY_INFO = 1, 3
INFO_DESCRIPTION = 2
COMMANDS = {Kind.READ: 0, Kind.WRITE: 1, Kind.FLUSH: 3, Kind.TRIM: 4, Kind.WRITE_ZEROES: 6}
COMMAND_DISCONNECT = 2
CHUNK_FLAG_DONE = 1
CHUNK_DATA, CHUNK_HOLE, CHUNK_ERROR_BIT = 1, 2, 1 << 15
OUTCOMES = {0: Outcome.OK, 5: Outcome.EIO, 28: Outcome.ENOSPC}

# A write's cookie is also its write id.
_cookies = itertools.count(1)
_connection_ids = itertools.count(1)


def parse_uri(uri):
    """Returns the export name, and a socket path or (host, port)."""
    parts = urlsplit(uri)
    is_unix = parts.scheme == "nbd+unix"
    address = parse_qs(parts.query)["socket"][0] if is_unix else (parts.hostname, parts.port)
    return unquote(parts.path[1:]), address


def connect_socket(address, timeout_s):
    stream = socket.socket(socket.AF_UNIX if isinstance(address, str) else socket.AF_INET)
    try:
        if stream.family == socket.AF_INET:
            stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        stream.settimeout(timeout_s)
        stream.connect(address)
    except OSError:
        stream.close()
        raise
    return stream


def close_socket(stream):
    """Takes effect at once, even if another thread or a starting subprocess holds the socket."""
    with contextlib.suppress(OSError):
        stream.shutdown(socket.SHUT_RDWR)
    stream.close()


def receive_exactly(stream, byte_count):
    data = b""
    while len(data) < byte_count:
        if not (part := stream.recv(byte_count - len(data))):
            raise ConnectionResetError(f"closed after {len(data)} of {byte_count} bytes")
        data += part
    return data


class NbdConnection:
    """One thread's connection. It appends each submitted Operation to the list `operations`.

    The constructor raises OSError if the handshake fails. A malformed or repeated reply raises
    a Violation.
    """

    def __init__(self, uri, operations, get_reply_timeout_s, is_structured=False):
        self.pending = {}
        self.is_open = True
        self._id = next(_connection_ids)
        self._operations = operations
        self._get_reply_timeout_s = get_reply_timeout_s
        self._output, self._input = bytearray(), bytearray()
        self._chunks = {}
        name, address = parse_uri(uri)
        self._socket = connect_socket(address, timeout_s=5)
        try:
            self.sector_count = self._negotiate_export(name.encode(), is_structured) // SECTOR_SIZE
        except OSError:
            self._socket.close()
            raise
        self._socket.setblocking(False)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()

    def submit_operation(self, operation):
        cookie = next(_cookies)
        sectors = operation.sectors
        extent = sectors.start * SECTOR_SIZE, len(sectors) * SECTOR_SIZE
        command = COMMANDS[operation.kind]
        self._output += REQUEST.pack(REQUEST_MAGIC, operation.is_fua, command, cookie, *extent)
        if operation.kind is Kind.WRITE:
            operation.value = cookie
            self._output += encode_sectors(cookie, sectors)
        operation.connection_id = self._id
        operation.start = time.monotonic()
        operation.deadline = operation.start + self._get_reply_timeout_s()
        self.pending[cookie] = operation
        self._operations.append(operation)

    def send_bytes(self):
        """Sends what the socket accepts now, and reads no reply."""
        # After a failed send, the replies that have arrived still count.
        with contextlib.suppress(BlockingIOError, ConnectionError):
            if self._output:
                del self._output[: self._socket.send(self._output)]

    def transfer_bytes(self, timeout_s=0.05):
        """Sends and receives what the socket allows, after waiting at most timeout_s for it."""
        poller = select.poll()
        poller.register(self._socket, select.POLLIN | (select.POLLOUT if self._output else 0))
        poller.poll(timeout_s * 1000)
        self.send_bytes()
        try:
            data = self._socket.recv(1 << 18)
        except BlockingIOError:
            return
        except ConnectionError:
            data = b""
        self._input += data
        while self._parse_reply():
            pass
        if not data:
            self.close(Outcome.DISCONNECTED)

    def wait_for_replies(self):
        """Closes the connection if a request is unanswered at the last deadline."""
        deadline = max((operation.deadline for operation in self.pending.values()), default=0)
        while self.pending and self.is_open and time.monotonic() < deadline:
            self.transfer_bytes()
        if self.pending:
            self.close(Outcome.UNANSWERED if self.is_open else Outcome.DISCONNECTED)

    def execute_operations(self, operations):
        for operation in operations:
            self.submit_operation(operation)
        self.wait_for_replies()
        return operations

    def disconnect(self):
        """Sends NBD_CMD_DISC, and reads up to the server's close to detect surplus replies."""
        self._output += REQUEST.pack(REQUEST_MAGIC, 0, COMMAND_DISCONNECT, 0, 0, 0)
        self.wait_for_replies()
        deadline = time.monotonic() + 1
        while self.is_open and time.monotonic() < deadline:
            self.transfer_bytes()
        self.close()

    def close(self, pending_outcome=Outcome.ABANDONED):
        close_socket(self._socket)
        self.is_open = False
        for operation in self.pending.values():
            operation.outcome, operation.end = pending_outcome, time.monotonic()
        self.pending.clear()

    def _negotiate_export(self, name, is_structured):
        """Returns the export's size in bytes."""
        greeting = receive_exactly(self._socket, len(GREETING) + 2)
        if not greeting.startswith(GREETING):
            raise ConnectionError(f"unexpected greeting {greeting!r}")
        self._socket.sendall(struct.pack(">I", CLIENT_FLAGS_FIXED_NEWSTYLE_NO_ZEROES))
        if is_structured:
            self._exchange_option(OPTION_STRUCTURED_REPLY, b"")
        info_requests = struct.pack(">HH", 1, INFO_DESCRIPTION)
        items = self._exchange_option(OPTION_GO, struct.pack(">I", len(name)) + name + info_requests)
        # `volume map` reconnects only to the same id. Release 0.5.0 shows none.
        match = re.search(rb" export=(\d+)", b"".join(items))
        self.export_id = match and int(match[1])
        export_info = next(item for item in items if item.startswith(bytes(2)))
        return struct.unpack(">HQH", export_info)[1]

    def _exchange_option(self, option, payload):
        self._socket.sendall(OPTION.pack(b"IHAVEOPT", option, len(payload)) + payload)
        items = []
        while True:
            header = receive_exactly(self._socket, OPTION_REPLY.size)
            _, _, reply_type, length = OPTION_REPLY.unpack(header)
            items.append(receive_exactly(self._socket, length))
            if reply_type == REPLY_ACK:
                return items
            if reply_type != REPLY_INFO:
                raise ConnectionRefusedError(f"option {option}: {reply_type:#x} {items[-1]!r}")

    def _parse_reply(self):
        """Consumes one reply or chunk, and returns whether the input held a whole one."""
        if len(self._input) < SIMPLE_REPLY.size:
            return False
        # A chunk has its cookie at the same offset.
        magic, error, cookie = SIMPLE_REPLY.unpack_from(self._input)
        if magic not in (SIMPLE_REPLY_MAGIC, CHUNK_MAGIC) or cookie not in self.pending:
            message = f"reply with magic {magic:#x} and cookie {cookie} matches no pending request"
            raise Violation(Promise.ONE_REPLY, message)
        if magic == CHUNK_MAGIC:
            return self._parse_chunk()
        operation, end = self.pending[cookie], SIMPLE_REPLY.size
        if operation.kind is Kind.READ and not error:
            end += len(operation.sectors) * SECTOR_SIZE
        if len(self._input) < end:
            return False
        self._complete_request(cookie, error, bytes(self._input[SIMPLE_REPLY.size : end]))
        del self._input[:end]
        return True

    def _parse_chunk(self):
        if len(self._input) < CHUNK.size:
            return False
        _, flags, chunk_type, cookie, length = CHUNK.unpack_from(self._input)
        if len(self._input) < (end := CHUNK.size + length):
            return False
        self._chunks.setdefault(cookie, []).append((chunk_type, self._input[CHUNK.size : end]))
        del self._input[:end]
        if flags & CHUNK_FLAG_DONE:
            error, data = join_chunks(self._chunks.pop(cookie), self.pending[cookie])
            self._complete_request(cookie, error, data)
        return True

    def _complete_request(self, cookie, error, data):
        operation = self.pending.pop(cookie)
        operation.end = time.monotonic()
        if operation.kind is Kind.READ and not error:
            operation.read_values = decode_sectors(data, operation.sectors.start)
        operation.outcome = OUTCOMES.get(error, Outcome.OTHER_ERROR)


def join_chunks(chunks, operation):
    """Returns the error number and the data of a structured reply."""
    extents = []
    for chunk_type, payload in chunks:
        if chunk_type & CHUNK_ERROR_BIT:
            return int.from_bytes(payload[:4]), b""
        if chunk_type in (CHUNK_DATA, CHUNK_HOLE):
            data = payload[8:] if chunk_type == CHUNK_DATA else bytes(int.from_bytes(payload[8:]))
            extents.append((int.from_bytes(payload[:8]), data))
    extents.sort()
    if operation.kind is Kind.READ:
        starts = [offset for offset, _ in extents] + [operation.sectors.stop * SECTOR_SIZE]
        ends = [operation.sectors.start * SECTOR_SIZE] + [o + len(data) for o, data in extents]
        require_condition(starts == ends, Promise.ONE_REPLY, "a read's chunks do not cover it once")
    return 0, b"".join(data for _, data in extents)
