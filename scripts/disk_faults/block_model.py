"""The versions that each block of a volume or snapshot may hold after a power loss."""

import contextlib
import itertools
import struct
import threading

from harness import HarnessError

BLOCK_BYTES = 4096
STAMP = struct.Struct("<Qq")
# A version is the index of a mutation, negated for a trim. Version 0 is an unwritten block.
UNWRITTEN = (0,)
mutation_indexes = itertools.count(1)


def generate_block(block, version):
    stamp = STAMP.pack(block, version) if version > 0 else bytes(STAMP.size)
    return stamp * (BLOCK_BYTES // STAMP.size)


class BlockModel:
    """Threads may share it, provided that no two mutate one block at the same time."""

    def __init__(self, size_bytes, versions_by_block=()):
        # A lower bound, since an interrupted resize may have taken effect.
        self.size_bytes = size_bytes
        # Each tuple has the last durable version first, then those that were sent after it.
        self._versions_by_block = dict(versions_by_block)
        self._unflushed_versions = {}
        self._open_snapshots = []
        self._lock = threading.Lock()

    def begin_mutation(self, blocks, is_trim):
        with self._lock:
            version = next(mutation_indexes) * (-1 if is_trim else 1)
            for model in (self, *self._open_snapshots):
                versions = model._versions_by_block
                for block in blocks:
                    versions[block] = (*versions.get(block, UNWRITTEN), version)
        return version

    def acknowledge_mutation(self, blocks, version):
        with self._lock:
            self._unflushed_versions |= dict.fromkeys(blocks, version)

    def begin_flush(self):
        """Returns the argument of mark_durable, for the flush's success."""
        with self._lock:
            return dict(self._unflushed_versions)

    def mark_durable(self, durable_versions):
        with self._lock:
            for block, version in durable_versions.items():
                if version in (versions := self._versions_by_block[block]):
                    self._versions_by_block[block] = versions[versions.index(version) :]
                if self._unflushed_versions.get(block) == version:
                    del self._unflushed_versions[block]

    @contextlib.contextmanager
    def record_snapshot(self):
        """Yields the model of a snapshot that the body creates.

        It may hold any version that is sent meanwhile. If the body succeeds, it holds every write
        that was acknowledged before. Otherwise the recovery may take it, from flushed data.
        """
        with self._lock:
            snapshot, acknowledged_versions = self.create_clone(), dict(self._unflushed_versions)
            self._open_snapshots.append(snapshot)
        yield snapshot
        with self._lock:
            self._open_snapshots.remove(snapshot)
        snapshot.mark_durable(acknowledged_versions)

    def create_clone(self):
        return BlockModel(self.size_bytes, self._versions_by_block)

    def check_content(self, name, content):
        """content must be durable: later checks expect it in each block that is not mutated."""
        if len(content) < self.size_bytes:
            raise HarnessError(f"{name} has {len(content)} bytes; expected {self.size_bytes}")
        self.size_bytes = len(content)
        self._unflushed_versions.clear()
        self._open_snapshots.clear()
        for block in range(len(content) // BLOCK_BYTES):
            data = content[block * BLOCK_BYTES : (block + 1) * BLOCK_BYTES]
            _, version = STAMP.unpack_from(data)
            if data != generate_block(block, version):
                raise HarnessError(f"block {block} of {name} is torn or corrupt")
            expected = [max(0, value) for value in self._versions_by_block.get(block, UNWRITTEN)]
            if version not in expected:
                raise HarnessError(
                    f"block {block} of {name} holds version {version}; expected one of {expected}"
                )
            self._versions_by_block[block] = (version,)
