"""Another NBD server, in the role of a fixture."""

import contextlib

from .fixture import age_export
from .load import Export
from .sampler import Sampler


class PeerFixture:
    """Has the part of Fixture's interface that the cases with supports_peers use."""

    def __init__(self, uri, pids, size_bytes, options):
        self._pids = pids
        self._disk_directory = options.disk_dir if options.peer_storage == "disk" else None
        self.export = Export(options.client, uri, size_bytes)
        self.exports = [self.export]
        # The export may be smaller than size_bytes.
        self.export.size_bytes = self.export.fill_range()["options"]["size_bytes"]
        age_export(self.export, options)

    def create_sampler(self):
        return Sampler(lambda: self._pids, self._disk_directory)

    def reach_steady_state(self):
        """The warm-up is a peer's only preparation for a trial."""

    def inject_faults(self, _flags_by_node):
        """A peer runs without the faults."""
        return contextlib.nullcontext()

    def count_evictions(self):
        return 0
