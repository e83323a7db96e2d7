"""A process that drives many tenants, and takes its orders from LoadPool."""

import heapq
import os
import random
import selectors
import signal
import time
from collections import Counter, deque

from harness import HarnessError
from harness.nbd import CMD_READ, CMD_WRITE

from .tenant import WrongDataError

MAX_ERROR_MESSAGES = 3
MAX_POLL_TIMEOUT_S = 1
SEQUENCE_BUILDERS = {
    "write_one": lambda tenant: [(CMD_WRITE, tenant.offsets[0])],
    "read_one": lambda tenant: [(CMD_READ, tenant.offsets[0])],
    "write_all": lambda tenant: [(CMD_WRITE, offset) for offset in tenant.offsets],
    "read_all": lambda tenant: [(CMD_READ, offset) for offset in tenant.offsets],
}


def run_worker(tenants, pipe):
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    LoadWorker(tenants, pipe).serve_calls()


class LoadWorker:
    """Its public methods other than serve_calls are the calls that LoadPool can make."""

    def __init__(self, tenants, pipe):
        self._tenants = {tenant.name: tenant for tenant in tenants}
        self._pipe = pipe
        self._parent_pid = os.getppid()
        self._selector = selectors.DefaultSelector()
        self._selector.register(pipe, selectors.EVENT_READ)
        # A heap of each tenant's next send time and name, while the random load runs.
        self._schedule = []
        # By tenant name, the unsent requests of its running sequence.
        self._sequences = {}
        self._completion_times = []
        self._counts, self._latencies, self._error_messages = Counter(), [], []

    def serve_calls(self):
        while os.getppid() == self._parent_pid:
            self._process_events()
            if self._pipe.poll():
                call_id, method_name, arguments = self._pipe.recv()
                self._pipe.send((call_id, getattr(self, method_name)(*arguments)))

    def connect_tenants(self):
        for tenant in self._tenants.values():
            try:
                tenant.connect_export()
                self._selector.register(tenant.client.socket, selectors.EVENT_READ, tenant)
            except OSError as error:
                self._record_error(tenant, error)

    def disconnect_tenants(self):
        """Stops the random load. Outstanding writes may or may not take effect."""
        self._schedule.clear()
        for tenant in self._tenants.values():
            self._disconnect_tenant(tenant)

    def record_power_loss(self):
        for tenant in self._tenants.values():
            tenant.record_power_loss()

    def start_load(self):
        self._schedule.clear()
        for tenant in self._tenants.values():
            self._schedule_request(tenant)

    def stop_load(self):
        self._schedule.clear()

    def run_sequences(self, sequence_name, names, max_concurrency):
        """Returns the monotonic time at which each named, connected tenant finished."""
        waiting = deque(tenant for name, tenant in self._tenants.items() if name in names)
        self._completion_times = []
        while waiting or self._sequences:
            while waiting and len(self._sequences) < max_concurrency:
                tenant = waiting.popleft()
                if not tenant.client:
                    self._record_error(tenant, ConnectionError("not connected"))
                    continue
                self._sequences[tenant.name] = deque(SEQUENCE_BUILDERS[sequence_name](tenant))
                if tenant.sent_at is None:
                    self._continue_sequence(tenant)
            if self._sequences:
                self._process_events()
        return self._completion_times

    def collect_statistics(self):
        """Returns what has happened since the previous call."""
        statistics = self._counts, self._latencies, self._error_messages
        self._counts, self._latencies, self._error_messages = Counter(), [], []
        return statistics

    def _process_events(self):
        now = time.monotonic()
        while self._schedule and self._schedule[0][0] <= now:
            tenant = self._tenants[heapq.heappop(self._schedule)[1]]
            self._schedule_request(tenant)
            if tenant.client and tenant.sent_at is None:
                self._send_request(tenant, tenant.choose_request())
        timeout_s = self._schedule[0][0] - now if self._schedule else MAX_POLL_TIMEOUT_S
        for key, _ in self._selector.select(min(timeout_s, MAX_POLL_TIMEOUT_S)):
            if key.data:
                self._handle_reply(key.data)

    def _schedule_request(self, tenant):
        send_time = time.monotonic() + random.expovariate(tenant.request_rate)
        heapq.heappush(self._schedule, (send_time, tenant.name))

    def _send_request(self, tenant, request):
        try:
            tenant.send_request(*request)
        except OSError as error:
            self._record_error(tenant, error)

    def _handle_reply(self, tenant):
        try:
            tenant.check_reply()
        except (OSError, HarnessError, WrongDataError) as error:
            self._record_error(tenant, error)
        if tenant.sent_at is not None:
            self._latencies.append(time.monotonic() - tenant.sent_at)
            tenant.sent_at = None
        if tenant.name in self._sequences:
            self._continue_sequence(tenant)

    def _continue_sequence(self, tenant):
        if requests := self._sequences[tenant.name]:
            self._send_request(tenant, requests.popleft())
        else:
            del self._sequences[tenant.name]
            self._completion_times.append(time.monotonic())

    def _record_error(self, tenant, error):
        is_wrong_data = isinstance(error, WrongDataError)
        self._counts["wrong_read_count" if is_wrong_data else "io_error_count"] += 1
        if len(self._error_messages) < MAX_ERROR_MESSAGES:
            self._error_messages.append(f"{tenant.name}: {error!r}")
        if isinstance(error, OSError):
            self._disconnect_tenant(tenant)

    def _disconnect_tenant(self, tenant):
        if tenant.client:
            self._selector.unregister(tenant.client.socket)
            tenant.client.socket.close()
        tenant.client = tenant.sent_at = None
        self._sequences.pop(tenant.name, None)
