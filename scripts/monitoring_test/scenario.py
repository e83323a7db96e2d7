"""Load and faults that give every metric a value and activate alerts."""

import shutil

from harness import HarnessError, report_progress

from .deployment import NODE_NAMES, REPLICA_NAMES

VOLUME_SIZE = "4M"


def run_scenario(deployment, prometheus):
    prometheus.wait_for_result(f"sum(pipevol_node_up) == {len(NODE_NAMES)}")
    deployment.run_command("volume", "create", "db", "--size", VOLUME_SIZE, "--shards", 1)
    for run_step in (apply_load, corrupt_blocks, replace_disk, slow_down_disk, stop_replicas):
        report_progress(run_step.__name__)
        run_step(deployment, prometheus)


def apply_load(deployment, prometheus):
    uri = deployment.run_command("volume", "attach", "db")
    load = "--workload mixed --rate 500 --flush-rate 20 --warmup 0s --duration 3s"
    deployment.run_command("bench", uri, "--yes", *load.split())
    # These alerts depend on the speed and the free space of this machine.
    alerts = 'ALERTS{alertname!~"Pipevol(WriteLatencyHigh|.*Slow|DiskSpaceLow|DiskFull)"}'
    prometheus.wait_for_result(f"absent({alerts})")


def corrupt_blocks(deployment, prometheus):
    for path in (deployment.directory / "replica-1").rglob("*.segment"):
        with path.open("r+b") as file:
            file.write(b"\xff" * min(path.stat().st_size, 8 << 20))
    try:
        deployment.run_command("volume", "verify", "db")
    except HarnessError:
        wait_for_alert(prometheus, "PipevolChecksumErrors", alertstate="firing", node="replica-1")
    else:
        raise HarnessError("`volume verify` accepted the corrupt blocks of replica-1")


def replace_disk(deployment, prometheus):
    deployment.stop_node("replica-1")
    wait_for_alert(prometheus, "PipevolNodeDown", node="replica-1")
    wait_for_alert(prometheus, "PipevolVolumeDegraded", volume="db")
    shutil.rmtree(deployment.read_config("replica-1")["data_dirs"][0])
    # Slow sources make the rebuild last for several scrapes.
    for name in REPLICA_NAMES[1:]:
        deployment.run_command("fault", "set", name, "--latency", "2s")
    deployment.start_node("replica-1")
    prometheus.wait_for_result("pipevol_replica_rebuild_percent")
    for name in REPLICA_NAMES[1:]:
        deployment.run_command("fault", "clear", name)
    prometheus.wait_for_result('absent(ALERTS{alertname=~"Pipevol(NodeDown|Volume.*)"})')


def slow_down_disk(deployment, prometheus):
    uri = deployment.run_command("volume", "attach", "db")
    deployment.run_command("fault", "set", "replica-2", "--latency", "2s")
    load = "--workload mixed --rate 500 --flush-rate 20 --warmup 0s --duration 10m"
    with deployment.start_command("bench", uri, "--yes", *load.split()):
        wait_for_alert(prometheus, "PipevolNodeSlow", node="replica-2")
    deployment.run_command("fault", "clear", "replica-2")
    prometheus.wait_for_result('absent(ALERTS{alertname=~"PipevolVolume.*"})')


def stop_replicas(deployment, prometheus):
    deployment.stop_node("replica-1")
    deployment.stop_node("replica-2")
    wait_for_alert(prometheus, "PipevolVolumeHasOneReplica", volume="db")
    deployment.stop_node("replica-3")
    wait_for_alert(prometheus, "PipevolVolumeUnavailable", volume="db")


def wait_for_alert(prometheus, name, **labels):
    """Without `alertstate`, also accepts an alert that is pending for its `for` duration."""
    matchers = "".join(f', {key}="{value}"' for key, value in labels.items())
    prometheus.wait_for_result(f'ALERTS{{alertname="{name}"{matchers}}}')
