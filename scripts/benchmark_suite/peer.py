"""Other NBD servers, in the role of a fixture."""

import contextlib

from .fixture import age_export
from .load import Export
from .sampler import Sampler


class ExternalFixture:
    """The part of Fixture's interface that needs no cluster. A subclass adds the exports."""

    def __init__(self, pids, disk_directory):
        self._pids = pids
        self._disk_directory = disk_directory

    def create_sampler(self):
        return Sampler(lambda: self._pids, self._disk_directory)

    def reach_steady_state(self):
        """The warm-up is the only preparation for a trial."""

    def inject_faults(self, _flags_by_node):
        """The server has no `fault set`."""
        return contextlib.nullcontext()

    def wait_until_healthy(self):
        """The server reports no health."""

    def count_evictions(self):
        return 0


class PeerFixture(ExternalFixture):
    def __init__(self, uri, pids, size_bytes, options):
        super().__init__(pids, options.disk_dir if options.peer_storage == "disk" else None)
        self.export = Export(options.client, uri, size_bytes)
        self.exports = [self.export]
        # The export may be smaller than size_bytes.
        self.export.size_bytes = self.export.fill_range()["options"]["size_bytes"]
        age_export(self.export, options)
