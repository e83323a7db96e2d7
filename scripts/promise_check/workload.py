"""Random requests on several connections, each with its own thread."""

import concurrent.futures
import contextlib
import dataclasses
import math
import random
import threading
import time

from .history import Kind, Operation
from .promises import Violation
from .sectors import SECTORS_PER_BLOCK, SECTORS_PER_MIB


@dataclasses.dataclass
class Profile:
    connection_count: int = 4
    # The sum over all connections.
    queue_depth: int = 256
    # The share of flushes among requests, and of FUA among mutations.
    flush_share: float = 0.02
    hot_share: float = 0.3
    # The mean lifetime of a connection. Most end abruptly, with their requests outstanding.
    connection_lifetime_s: float = math.inf


class Workload:
    """A context manager that keeps requests in flight on a RecordedVolume, and reconnects."""

    def __init__(self, volume, profile, generator):
        self._volume = volume
        self._profile = profile
        self._generators = [
            random.Random(generator.getrandbits(64)) for _ in range(profile.connection_count)
        ]
        self._stop_event = threading.Event()
        self._should_abandon = False

    def __enter__(self):
        self._start_clients()
        self._volume.workloads.append(self)
        return self

    def __exit__(self, exception_type, *_):
        self._volume.workloads.remove(self)
        self._should_abandon = exception_type is not None
        self._stop_clients()

    @contextlib.contextmanager
    def suspend_clients(self):
        self._stop_clients()
        yield
        self._start_clients()

    def _start_clients(self):
        self._stop_event.clear()
        self._executor = concurrent.futures.ThreadPoolExecutor(len(self._generators))
        self._results = self._executor.map(self._run_client, self._generators)

    def _stop_clients(self):
        self._stop_event.set()
        self._executor.shutdown()
        list(self._results)

    def _run_client(self, generator):
        while not self._stop_event.is_set():
            uri = generator.choice(self._volume.uris)
            try:
                connection = self._volume.open_connection(uri, generator.random() < 0.5)
            except OSError:
                time.sleep(0.05)
                continue
            try:
                with connection:
                    self._send_requests(connection, generator)
            except Violation as violation:
                self._volume.protocol_violations.append(violation)

    def _send_requests(self, connection, generator):
        profile = self._profile
        end_time = time.monotonic() + profile.connection_lifetime_s * generator.uniform(0.1, 1.9)
        while connection.is_open and not self._stop_event.is_set() and time.monotonic() < end_time:
            while len(connection.pending) < profile.queue_depth // profile.connection_count:
                operation = generate_operation(generator, profile, connection.sector_count)
                connection.submit_operation(operation)
            connection.transfer_bytes()
        if not (self._should_abandon if self._stop_event.is_set() else generator.random() < 0.8):
            connection.disconnect()


def generate_operation(generator, profile, sector_count):
    if generator.random() < profile.flush_share:
        return Operation(Kind.FLUSH)
    kinds = Kind.READ, Kind.WRITE, Kind.TRIM, Kind.WRITE_ZEROES
    kind = generator.choices(kinds, weights=(46, 50, 3, 1))[0]
    is_fua = kind is not Kind.READ and generator.random() < profile.flush_share
    return Operation(kind, generate_sectors(generator, profile.hot_share, sector_count), is_fua)


def generate_sectors(generator, hot_share, sector_count):
    if generator.random() < hot_share:
        # Four blocks around the first stripe boundary, so that requests span shards.
        start = SECTORS_PER_MIB + generator.randrange(-2 * SECTORS_PER_BLOCK, 2 * SECTORS_PER_BLOCK)
    else:
        # The end of the volume is rarely overwritten, so a lost write stays visible there.
        start = int(generator.random() ** 4 * sector_count)
    shape = generator.random()
    if shape < 0.2:
        length = generator.randint(1, 12)
    else:
        start -= start % SECTORS_PER_BLOCK
        block_limit = 256 if shape < 0.203 else 16 if shape < 0.24 else 1
        length = SECTORS_PER_BLOCK * generator.randint(1, block_limit)
    return range(start, min(start + length, sector_count))
