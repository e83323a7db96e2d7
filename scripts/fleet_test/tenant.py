"""One volume's client, which knows what each of its blocks must contain."""

import hashlib
import random
import time

from harness.nbd import CMD_FLUSH, CMD_READ, CMD_WRITE, NbdClient

BLOCK_BYTES = 4096
SOCKET_TIMEOUT_S = 35


class WrongDataError(Exception):
    """A read returned bytes that the block cannot contain."""


class Tenant:
    """Has at most one request outstanding, so each read has exactly one right answer."""

    def __init__(self, name, uri, size_bytes, block_count, request_rate):
        self.name = name
        self.request_rate = request_rate
        self.client = None
        self.sent_at = None
        self._uri = uri
        block_indexes = random.sample(range(size_bytes // BLOCK_BYTES), block_count)
        self.offsets = [index * BLOCK_BYTES for index in block_indexes]
        # A block has several valid versions only after a failed write or a power loss. Version 0 is zeros.
        self._valid_versions = dict.fromkeys(self.offsets, (0,))
        # For each block that was written since the last flush, the versions that it has had since then.
        self._unflushed_versions = {}
        self._latest_version = 0
        self._request = None

    def connect_export(self):
        self.client = NbdClient(self._uri, SOCKET_TIMEOUT_S)

    def record_power_loss(self):
        """A block may return to any version since the last flush, and to no earlier one."""
        self._valid_versions |= self._unflushed_versions
        self._unflushed_versions = {}

    def choose_request(self):
        """Returns a command and an offset. An eighth of the blocks get half of the requests."""
        [command] = random.choices((CMD_READ, CMD_WRITE, CMD_FLUSH), (45, 50, 5))
        return command, self.offsets[int(len(self.offsets) * random.random() ** 3)]

    def send_request(self, command, offset):
        self._request, self.sent_at = (command, offset), time.monotonic()
        if command == CMD_WRITE:
            self._latest_version += 1
            earlier_versions = self._unflushed_versions.get(offset, self._valid_versions[offset])
            self._unflushed_versions[offset] = (*earlier_versions, self._latest_version)
            self._valid_versions[offset] += (self._latest_version,)
            data = self._generate_block(offset, self._latest_version)
            self.client.send_request(command, offset, data=data)
        elif command == CMD_READ:
            self.client.send_request(command, offset, BLOCK_BYTES)
        else:
            self.client.send_request(command)

    def check_reply(self):
        data = self.client.receive_reply()
        command, offset = self._request
        versions = self._valid_versions[offset]
        if command == CMD_WRITE:
            self._valid_versions[offset] = versions[-1:]
        elif command == CMD_FLUSH:
            self._unflushed_versions = {}
        else:
            matches = [item for item in versions if data == self._generate_block(offset, item)]
            if not matches:
                raise WrongDataError(f"offset {offset} holds none of the versions {versions}")
            self._valid_versions[offset] = tuple(matches)

    def _generate_block(self, offset, version):
        if version == 0:
            return bytes(BLOCK_BYTES)
        return hashlib.shake_128(f"{self.name} {offset} {version}".encode()).digest(BLOCK_BYTES)
