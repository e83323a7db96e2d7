"""Keeps the fixtures of alternating subjects, as far as memory and disk space allow."""

import contextlib

from .requirements import UnmetRequirement
from .storage import describe_space_shortage


class FixturePool:
    """Only the fixture of the current trial has running nodes."""

    def __init__(self, options):
        self.options = options
        self._fixtures_by_spec = {}

    def close(self):
        while self._fixtures_by_spec:
            self._fixtures_by_spec.popitem()[1].close()

    def release_resources(self, disk_bytes=0, tmpfs_bytes=0):
        """Stops every fixture, and deletes fixtures until the given amounts are free."""
        while shortage := describe_space_shortage(self.options, disk_bytes, tmpfs_bytes):
            if not self._fixtures_by_spec:
                raise UnmetRequirement(shortage)
            # The subjects run in a cycle, so the most recently used fixture is needed last.
            self._fixtures_by_spec.popitem()[1].close()
        for fixture in self._fixtures_by_spec.values():
            fixture.stop_nodes()

    @contextlib.contextmanager
    def acquire_fixture(self, spec, is_single_use):
        """After an error the fixture is in an unknown state, so only its logs are kept."""
        fixture = None if is_single_use else self._fixtures_by_spec.pop(spec, None)
        required_space = () if fixture else spec.estimate_space()
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(lambda: fixture and fixture.close())
            self.release_resources(*required_space)
            fixture = fixture or spec.create_fixture(self.options)
            try:
                yield fixture
            except Exception:
                fixture.save_logs()
                raise
            if not is_single_use:
                cleanup.pop_all()
                self._fixtures_by_spec[spec] = fixture
