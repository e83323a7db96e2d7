"""A blocking NBD client for Unix sockets, with one request at a time."""

import socket
import struct
from urllib.parse import unquote, urlsplit

from .commands import HarnessError

GREETING_MAGIC = b"NBDMAGICIHAVEOPT"
FLAGS_FIXED_NEWSTYLE_NO_ZEROES = 3
OPT_EXPORT_NAME = 1
REQUEST_MAGIC = 0x25609513
SIMPLE_REPLY_MAGIC = 0x67446698
CMD_READ, CMD_WRITE, CMD_DISC, CMD_FLUSH, CMD_TRIM = range(5)
CMD_FLAG_FUA = 1


def parse_socket_path(uri):
    return unquote(urlsplit(uri).query.removeprefix("socket="))


class NbdClient:
    """Raises OSError if the connection fails, and HarnessError if the server reports an error."""

    def __init__(self, uri, timeout_s=60):
        self._cookie = 0
        self._reply_length = 0
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(timeout_s)
        try:
            self.socket.connect(parse_socket_path(uri))
            self.size_bytes = self._select_export(unquote(urlsplit(uri).path[1:]).encode())
        except BaseException:
            self.socket.close()
            raise

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.socket.close()

    def read_range(self, offset, length):
        return self.execute_request(CMD_READ, offset, length)

    def write_range(self, offset, data):
        self.execute_request(CMD_WRITE, offset, data=data)

    def execute_request(self, command, offset=0, length=0, data=b"", flags=0):
        self.send_request(command, offset, length, data, flags)
        return self.receive_reply()

    def send_request(self, command, offset=0, length=0, data=b"", flags=0):
        self._cookie += 1
        self._reply_length = length if command == CMD_READ else 0
        fields = (REQUEST_MAGIC, flags, command, self._cookie, offset, length or len(data))
        self.socket.sendall(struct.pack(">IHHQQI", *fields) + data)

    def receive_reply(self):
        """Returns the data of a read, and empty bytes for other commands."""
        magic, error_code, cookie = struct.unpack(">IIQ", self._receive_bytes(16))
        if (magic, cookie) != (SIMPLE_REPLY_MAGIC, self._cookie):
            raise ConnectionError(f"unexpected NBD reply: magic {magic:#x}, cookie {cookie}")
        if error_code:
            raise HarnessError(f"the NBD request failed with error {error_code}")
        return self._receive_bytes(self._reply_length)

    def _select_export(self, name):
        if not self._receive_bytes(18).startswith(GREETING_MAGIC):
            raise ConnectionError("expected an NBD newstyle greeting")
        fields = (FLAGS_FIXED_NEWSTYLE_NO_ZEROES, b"IHAVEOPT", OPT_EXPORT_NAME, len(name))
        self.socket.sendall(struct.pack(">I8sII", *fields) + name)
        return struct.unpack(">QH", self._receive_bytes(10))[0]

    def _receive_bytes(self, length):
        data = b""
        while len(data) < length:
            if not (chunk := self.socket.recv(length - len(data))):
                raise ConnectionError("the NBD server closed the connection")
            data += chunk
        return data
