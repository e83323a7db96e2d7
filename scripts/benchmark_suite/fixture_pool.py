"""Keeps recently used fixtures running, as far as memory and disk space allow."""

import contextlib
import shutil
import time

from harness import report_progress
from harness.system import read_counters

from .fixture import Fixture

# Host space per byte of a replica's data, with a margin for snapshots and other fixtures' growth.
SPACE_FACTOR = 3
# Each shard also holds spare slots. This is their allowance per replica, as a multiple of --size.
SPARE_FACTOR = 0.5
MAX_FIXTURE_COUNT = 8


class FixturePool:
    def __init__(self, options):
        self.options = options
        # The least recently used comes first.
        self._fixtures = []

    def close(self):
        while self._fixtures:
            self._fixtures.pop().close()

    @contextlib.contextmanager
    def acquire_fixture(self, spec, is_single_use):
        """After an error the fixture is in an unknown state, so only its logs are kept."""
        matches = [fixture for fixture in self._fixtures if fixture.spec == spec]
        if matches and not is_single_use:
            fixture = matches[0]
            self._fixtures.remove(fixture)
        else:
            while self._fixtures and not self._has_capacity(spec):
                self._fixtures.pop(0).close()
            fixture = Fixture(spec, self.options)
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(fixture.close)
            try:
                yield fixture
            except Exception:
                directory = self.options.output.with_suffix(".logs") / time.strftime("%H%M%S")
                fixture.cluster.copy_logs(directory)
                report_progress(f"the nodes' logs are in {directory}")
                raise
            if not is_single_use:
                cleanup.pop_all()
                self._fixtures.append(fixture)

    def _has_capacity(self, spec):
        data_factor = max(1, spec.volume_count * (spec.dense_factor + spec.scattered_factor))
        size_factor = SPACE_FACTOR * data_factor + SPARE_FACTOR * spec.volume_count
        required_bytes = spec.replica_count * size_factor * self.options.size
        available_bytes = shutil.disk_usage(spec.get_parent_directory(self.options)).free
        if spec.storage == "tmpfs":
            available_bytes = min(available_bytes, read_counters("/proc/meminfo")["MemAvailable"])
        return len(self._fixtures) < MAX_FIXTURE_COUNT and required_bytes <= available_bytes
