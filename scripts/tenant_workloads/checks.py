"""Assertions that the workloads share."""

import contextlib
import re

from harness import HarnessError, report_progress, wait_until


def require_condition(condition, message):
    if not condition:
        raise HarnessError(message)


@contextlib.contextmanager
def expect_failure(message_pattern):
    """Raises HarnessError unless the body raises one that matches message_pattern."""
    try:
        yield
    except HarnessError as error:
        if not (match := re.search(message_pattern, str(error))):
            raise
        report_progress(f"failed as expected: {match[0]}")
    else:
        raise HarnessError(f"a check passed, expected a failure that matches {message_pattern!r}")


def get_flush_count(cluster, volume):
    return cluster.run_json_command("volume", "stats", volume)["counters"]["flush"]["request_count"]


def check_flush_count(cluster, volume, minimum_count):
    """Polls, because the controller reports its counters periodically."""
    wait_until(
        lambda: get_flush_count(cluster, volume) >= minimum_count,
        f"volume {volume} has received {minimum_count} flushes",
        timeout_s=15,
        interval_s=0.25,
    )


def verify_replicas(cluster, volume):
    cluster.wait_until_healthy(volume)
    cluster.run_command("volume", "verify", volume, timeout_s=600)
