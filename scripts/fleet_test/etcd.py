"""A three-member etcd cluster on loopback."""

import contextlib
import http.client
import subprocess
from pathlib import Path

from harness import select_free_ports, wait_until

MEMBER_INDEXES = (0, 1, 2)


def parse_metrics(text, prefix):
    """Returns the Prometheus samples without labels whose names start with prefix."""
    rows = (line.split() for line in text.splitlines() if line.startswith(prefix))
    return {row[0].removeprefix(prefix): float(row[1]) for row in rows if "{" not in row[0]}


class EtcdCluster:
    def __init__(self, directory, log_directory):
        self._directory = Path(directory)
        self._log_directory = Path(log_directory)
        self._ports = select_free_ports(2 * len(MEMBER_INDEXES))
        urls = [f"http://127.0.0.1:{port}" for port in self._ports]
        self.client_urls, self._peer_urls = urls[: len(MEMBER_INDEXES)], urls[len(MEMBER_INDEXES) :]
        self._processes = {}

    def start_members(self):
        """Starts the members that are not running, and waits for a leader."""
        for index in MEMBER_INDEXES:
            if index not in self._processes:
                self._processes[index] = self._spawn_member(index)
        self.wait_for_leader()

    def kill_members(self, indexes=MEMBER_INDEXES):
        for index in indexes:
            if process := self._processes.pop(index, None):
                process.kill()
                process.wait()

    def list_pids(self):
        return [process.pid for process in self._processes.values()]

    def wait_for_leader(self):
        """Returns the leader's index."""

        def list_leaders():
            metrics = {index: self._read_metrics(index) for index in self._processes}
            return [index for index in metrics if metrics[index].get("server_is_leader")]

        return wait_until(list_leaders, "etcd has a leader", interval_s=0.2)[0]

    def read_counters(self):
        samples = [self._read_metrics(index) for index in self._processes]
        return {
            f"etcd_{direction}_bytes": sum(
                sample.get(f"network_client_grpc_{direction}_bytes_total", 0) for sample in samples
            )
            for direction in ("received", "sent")
        }

    def _read_metrics(self, index):
        """Returns no samples if the member does not answer."""
        connection = http.client.HTTPConnection("127.0.0.1", self._ports[index], timeout=2)
        with contextlib.closing(connection):
            try:
                connection.request("GET", "/metrics")
                return parse_metrics(connection.getresponse().read().decode(), "etcd_")
            except (OSError, http.client.HTTPException):
                return {}

    def _spawn_member(self, index):
        peers = ",".join(f"etcd-{peer}={self._peer_urls[peer]}" for peer in MEMBER_INDEXES)
        arguments = [
            "etcd",
            f"--name=etcd-{index}",
            f"--data-dir={self._directory / str(index)}",
            f"--initial-cluster={peers}",
            f"--listen-client-urls={self.client_urls[index]}",
            f"--advertise-client-urls={self.client_urls[index]}",
            f"--listen-peer-urls={self._peer_urls[index]}",
            f"--initial-advertise-peer-urls={self._peer_urls[index]}",
            "--auto-compaction-retention=5m",
        ]
        with (self._log_directory / f"etcd-{index}.log").open("a") as log:
            return subprocess.Popen(arguments, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
