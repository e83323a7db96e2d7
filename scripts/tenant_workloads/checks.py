"""Checks of a volume that the workloads share."""

from harness import wait_until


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
