"""Spreads the tenants over LoadWorker processes."""

import multiprocessing
import time
from collections import Counter

from harness import HarnessError

from .load_worker import MAX_ERROR_MESSAGES, run_worker

# Tenants per worker. All of them at once would overload the machine, and cause evictions.
BULK_CONCURRENCY = 16


class LoadPool:
    def __init__(self, tenants, worker_count, timeout_s):
        self.names = {tenant.name for tenant in tenants}
        self._timeout_s = timeout_s
        self._call_id = 0
        self._processes, self._pipes = [], []
        context = multiprocessing.get_context("fork")
        for index in range(worker_count):
            pipe, worker_pipe = context.Pipe()
            arguments = (tenants[index::worker_count], worker_pipe)
            process = context.Process(target=run_worker, args=arguments, daemon=True)
            process.start()
            worker_pipe.close()
            self._processes.append(process)
            self._pipes.append(pipe)

    def close(self):
        for process in self._processes:
            process.kill()
            process.join()

    def call_workers(self, method_name, *arguments):
        """Calls a method of every LoadWorker at once, and returns their results."""
        self._call_id += 1
        deadline = time.monotonic() + self._timeout_s
        for pipe in self._pipes:
            pipe.send((self._call_id, method_name, arguments))
        return [self._receive_result(pipe, method_name, deadline) for pipe in self._pipes]

    def run_bulk_sequence(self, sequence_name):
        self.call_workers("run_sequences", sequence_name, self.names, BULK_CONCURRENCY)

    def write_concurrently(self, names):
        """Writes to all named volumes at once, and returns the sorted completion times."""
        results = self.call_workers("run_sequences", "write_one", names, len(names))
        return sorted(completed_at for result in results for completed_at in result)

    def collect_statistics(self):
        """Returns the metrics and the first error messages since the previous call."""
        counts, latencies, messages = Counter(io_error_count=0, wrong_read_count=0), [], []
        for result in self.call_workers("collect_statistics"):
            worker_counts, worker_latencies, worker_messages = result
            counts.update(worker_counts)
            latencies += worker_latencies
            messages += worker_messages
        metrics = {"request_count": len(latencies), **counts}
        if latencies:
            latencies.sort()
            metrics["p99_ms"] = 1000 * latencies[len(latencies) * 99 // 100]
            metrics["max_ms"] = 1000 * latencies[-1]
        return metrics, messages[:MAX_ERROR_MESSAGES]

    def _receive_result(self, pipe, method_name, deadline):
        while pipe.poll(max(0, deadline - time.monotonic())):
            call_id, result = pipe.recv()
            # An earlier id belongs to a call that timed out.
            if call_id == self._call_id:
                return result
        raise HarnessError(f"a load worker did not finish {method_name} in {self._timeout_s:g} s")
