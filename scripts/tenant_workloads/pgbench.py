"""A pgbench load whose transactions can be identified afterwards."""

import collections
import contextlib
import signal
from pathlib import Path

from harness.checks import require_condition

from .block_device import evict_cached_pages
from .postgres_server import create_user_directory

CLIENT_COUNT = 8
MAX_DURATION_S = 30 * 24 * 3600
CREATE_COMMITS_TABLE = """
CREATE TABLE commits (run int, client int, sequence int, PRIMARY KEY (run, client, sequence))
"""
# A TPC-B transfer that also inserts its client's sequence number.
TRANSACTION_SCRIPT = r"""
\set sequence :sequence + 1
\set account random(1, 100000 * :scale)
\set teller random(1, 10 * :scale)
\set branch random(1, :scale)
\set amount random(1, 5000)
BEGIN;
INSERT INTO commits VALUES (:run, :client_id, :sequence);
INSERT INTO pgbench_history VALUES (:teller, :branch, :account, :amount, now());
UPDATE pgbench_accounts SET abalance = abalance + :amount WHERE aid = :account;
UPDATE pgbench_tellers SET tbalance = tbalance + :amount WHERE tid = :teller;
UPDATE pgbench_branches SET bbalance = bbalance + :amount WHERE bid = :branch;
COMMIT;
"""


class PgbenchLoad:
    def __init__(self, server, command, log_directory, run_index):
        self.max_latency_s = 0
        self._server = server
        self._command = command
        self._log_directory = log_directory
        self._run_index = run_index
        self._accounts_path = server.get_relation_path("pgbench_accounts")

    def count_operations(self):
        self._command.check_running()
        # Otherwise the page cache would serve every read during the faults.
        evict_cached_pages(self._accounts_path)
        return int(self._server.run_query("SELECT count(*) FROM commits")[0][0])

    def stop_clients(self):
        # pgbench treats SIGALRM as the end of --time, and completes its log.
        self._command.process.send_signal(signal.SIGALRM)
        self._command.wait_for_output()

    def read_acknowledged_commits(self):
        """Waits for pgbench to exit. Returns the (run, client, sequence) of each logged commit."""
        self._command.process.wait(60)
        commit_counts = collections.Counter()
        commits = set()
        [log_path] = self._log_directory.glob("log.*")
        for line in log_path.read_text().splitlines():
            client, _, latency_us, _, _, _, schedule_lag_us = map(int, line.split())
            commit_counts[client] += 1
            commits.add((self._run_index, client, commit_counts[client]))
            self.max_latency_s = max(self.max_latency_s, (latency_us - schedule_lag_us) / 1e6)
        require_condition(commits, f"{log_path} has no commit")
        return commits


@contextlib.contextmanager
def start_pgbench(server, options, run_index):
    with create_user_directory() as directory:
        script_path = Path(directory) / "transaction.sql"
        script_path.write_text(TRANSACTION_SCRIPT)
        script_path.chmod(0o644)
        arguments = [f"--file={script_path}", "--no-vacuum", f"--client={CLIENT_COUNT}"]
        arguments += [f"--rate={options.rate}", f"--time={MAX_DURATION_S}"]
        arguments += [f"--scale={options.scale}", f"--random-seed={options.seed + run_index}"]
        arguments += ["--define=sequence=0", f"--define=run={run_index}"]
        arguments += ["--log", f"--log-prefix={directory}/log"]
        with server.start_program("pgbench", *arguments) as command:
            yield PgbenchLoad(server, command, Path(directory), run_index)
