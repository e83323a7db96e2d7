"""A disk image with a volatile write cache."""

import collections
import mmap

SECTOR_BYTES = 512
# ext4 rewrites its superblock of two sectors in place, and cannot mount if that write is torn.
ATOMIC_PREFIX_BYTES = 4096


class VolatileDisk:
    """The image holds every write. An undo log holds the writes that no flush has covered."""

    def __init__(self, image_path):
        with open(image_path, "r+b") as file:
            self._image = mmap.mmap(file.fileno(), 0)
        self.size_bytes = len(self._image)
        self.write_count = 0
        self._unflushed_writes = collections.deque()

    def read_range(self, offset, length):
        return self._image[offset : offset + length]

    def write_range(self, offset, data):
        self._unflushed_writes.append((offset, self.read_range(offset, len(data)), data))
        self._store_bytes(offset, data)
        self.write_count += 1

    def persist_writes(self, write_count):
        """Makes the first write_count writes durable."""
        while len(self._unflushed_writes) > self.write_count - write_count:
            self._unflushed_writes.popleft()

    def drop_unflushed_sectors(self, random, keep_probability, unit_bytes):
        """Decides for each unit_bytes of each unflushed write. Returns the dropped sector count."""
        for offset, old_data, _ in reversed(self._unflushed_writes):
            self._store_bytes(offset, old_data)
        dropped_bytes = 0
        for offset, _, data in self._unflushed_writes:
            step_bytes = max(unit_bytes, ATOMIC_PREFIX_BYTES - offset)
            for start in range(0, len(data), step_bytes):
                unit = data[start : start + step_bytes]
                if random.random() < keep_probability:
                    self._store_bytes(offset + start, unit)
                else:
                    dropped_bytes += len(unit)
        self._unflushed_writes.clear()
        return dropped_bytes // SECTOR_BYTES

    def _store_bytes(self, offset, data):
        self._image[offset : offset + len(data)] = data
