"""15 volumes on one controller: one with the main job, and 14 with a verifying fio on libnbd."""

import argparse
import contextlib
import json
import signal
import time

from harness import BackgroundCommand, TemporaryCluster, select_free_ports

from .rounds import FIO_ARGUMENTS, parse_max_latency_ms, run_rounds

LIGHT_VOLUME_COUNT = 14
LIGHT_IOPS = 500
WARMUP_S = 2
NODE_ARGUMENTS = ["--node", "controller-1"]
SECONDS_PER_ROUND = {"cluster": 20}


def run_scenario(cluster: TemporaryCluster, options: argparse.Namespace) -> dict[str, float]:
    duration_s = 2 + options.rounds * SECONDS_PER_ROUND.get(options.command.split()[0], 2)
    uri = cluster.create_volume("main", "256M", (), NODE_ARGUMENTS)
    cluster.run_command("bench", uri, "--yes", "--duration", "100ms", "--warmup", "0s")
    load = ["--rate", options.rate, "--flush-rate", 500, "--duration", f"{duration_s}s"]
    with contextlib.ExitStack() as stack:
        jobs = [stack.enter_context(job) for job in start_light_jobs(cluster)]
        arguments = ["bench", uri, "--yes", "--no-prefill", "--json", "--warmup", f"{WARMUP_S}s"]
        main_job = stack.enter_context(cluster.start_command(*arguments, *load))
        time.sleep(WARMUP_S)
        run_rounds(cluster, options)
        main_job.check_running()
        for job in jobs:
            job.check_running()
            job.process.send_signal(signal.SIGINT)
        latencies_ms = [parse_max_latency_ms(read_interrupted_output(job)) for job in jobs]
        report = json.loads(main_job.wait_for_output(duration_s + 120))
    return {
        "fio, Unix socket": max(latencies_ms[::2]),
        "fio, TCP": max(latencies_ms[1::2]),
        "Main job, from the scheduled send": report["write"]["max_ms"],
    }


def start_light_jobs(cluster: TemporaryCluster) -> list[BackgroundCommand]:
    """The odd ones use TCP."""
    uris = []
    for index, port in enumerate(select_free_ports(LIGHT_VOLUME_COUNT)):
        attach_arguments = ["--listen", f"127.0.0.1:{port}"] if index % 2 else []
        uris.append(
            cluster.create_volume(f"light-{index}", "32M", (), NODE_ARGUMENTS + attach_arguments)
        )
    arguments = ["fio", "--name=light", "--ioengine=nbd", f"--rate_iops={LIGHT_IOPS}"]
    return [BackgroundCommand([*arguments, f"--uri={uri}", *FIO_ARGUMENTS]) for uri in uris]


def read_interrupted_output(job: BackgroundCommand) -> str:
    """fio exits with code 128 after SIGINT."""
    return str(job.wait_for_output(expected_code=128))
