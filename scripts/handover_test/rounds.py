"""The restarts, and the fio job that runs through them."""

import argparse
import time

from harness import TemporaryCluster, report_progress

# Each pass writes the range at random, and reads each block back after 256 further writes.
FIO_ARGUMENTS = [
    *("--rw=randwrite", "--bs=4k", "--size=32M", "--iodepth=8", "--loops=1000000"),
    *("--verify=crc32c", "--verify_backlog=256", "--verify_fatal=1", "--verify_state_save=0"),
    *("--randrepeat=0", "--output-format=terse"),
]
# Indexes in fio's terse output, version 3.
ERROR_FIELD, READ_KIB_FIELD, MAX_READ_US_FIELD, MAX_WRITE_US_FIELD = 4, 5, 38, 79


def run_rounds(cluster: TemporaryCluster, options: argparse.Namespace) -> None:
    for _ in range(options.rounds):
        time.sleep(1)
        started_at = time.monotonic()
        cluster.run_command(*options.command.split(), timeout_s=600)
        report_progress(f"{options.command} took {time.monotonic() - started_at:.1f} s")
    time.sleep(1)


def parse_max_latency_ms(output: str) -> float:
    """Raises ValueError unless the job has verified blocks without an error."""
    fields = next(line for line in output.splitlines() if line.startswith("3;")).split(";")
    if int(fields[ERROR_FIELD]) != 0 or int(fields[READ_KIB_FIELD]) == 0:
        raise ValueError(f"fio failed or verified nothing: {output}")
    return max(float(fields[MAX_READ_US_FIELD]), float(fields[MAX_WRITE_US_FIELD])) / 1000
