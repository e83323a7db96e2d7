"""Live migration of a guest between two controller nodes, and the move of a volume under fio."""

import argparse
import contextlib
import itertools
import json
import signal
import socket
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from harness import (
    BackgroundCommand,
    HarnessError,
    TemporaryCluster,
    report_progress,
    wait_until,
)
from harness.guest_machine import build_initramfs, start_qemu
from harness.nbd import NbdClient

from .guest import (
    DISKS,
    PROGRAMS,
    STEPS_PATH,
    format_nbd_device,
    format_vhost_device,
    parse_guest_output,
)
from .rounds import FIO_ARGUMENTS, parse_max_latency_ms
from .server import read_interrupted_output

NODES = ("controller-1", "controller-2")
FRONTENDS = {"nbd": "nbd", "vhost": "vhost-user-blk"}
GUEST_MEMORY = "512M"


def run_guest_scenario(cluster: TemporaryCluster, options: argparse.Namespace) -> dict[str, float]:
    """Each round migrates the guest there and back. With --control, only QEMU migrates."""
    uris = {
        name: cluster.create_volume(name, "32M", (), ["--node", NODES[0], "--frontend", frontend])
        for name, frontend in FRONTENDS.items()
    }
    degrade_volumes(cluster, list(FRONTENDS), options)
    initramfs_path = build_initramfs(cluster.directory, options.kernel, STEPS_PATH, PROGRAMS)

    indexes = itertools.count()

    def start_machine(stack: contextlib.ExitStack) -> tuple[Any, Path]:
        index = next(indexes)
        directory = cluster.directory / f"qemu-{index}"
        directory.mkdir()
        arguments = format_nbd_device(uris["nbd"]) + format_vhost_device(uris["vhost"])
        arguments += ["-qmp", f"unix:{directory}/qmp,server=on,wait=off"]
        arguments += ["-incoming", f"unix:{directory}/incoming"] if index else []
        qemu = start_qemu(directory, options.kernel, initramfs_path, arguments, GUEST_MEMORY)
        return stack.enter_context(qemu), directory

    def interrupt_migration(node: str, monitor_path: Path, victim: Any) -> None:
        """Kills the QEMU of victim, or else the second one, while memory is being copied."""
        for name in FRONTENDS:
            uris[name] = attach_destination(cluster, name, node)
        with contextlib.ExitStack() as stack:
            second_guest, second_directory = start_machine(stack)
            with start_migration(monitor_path, second_directory / "incoming") as query_state:
                wait_until(lambda: query_state()["status"] == "active", "QEMU copies memory")
                (victim or second_guest).qemu.process.kill()
                if not victim:
                    wait_until(lambda: query_state()["status"] == "failed", "the migration fails")

    with contextlib.ExitStack() as stack:
        guest, directory = start_machine(stack)
        guest.wait_for_boot()
        for disk in FRONTENDS:
            guest.run_step(f"start_fio {disk} {' '.join(FIO_ARGUMENTS)}")
        for index in range(1, 2 * options.rounds + 1):
            node = NODES[0 if options.control else index % 2]
            if options.kill_qemu:
                interrupt_migration(node, directory / "qmp", None)
                for name in FRONTENDS:
                    cluster.run_command("volume", "migrate", name, "--abort")
                    guest.run_step(f"wait_for_writes {name}")
            for name in [] if options.control else FRONTENDS:
                uris[name] = attach_destination(cluster, name, node)
            next_guest, next_directory = start_machine(stack)
            downtime_ms = migrate_guest(directory / "qmp", next_directory / "incoming")
            guest.qemu.stop()
            guest, directory = next_guest, next_directory
            for name in FRONTENDS:
                wait_for_move(cluster, name, node)
                guest.run_step(f"wait_for_writes {name}")
            report_progress(f"migration {index} to {node}: QEMU's downtime was {downtime_ms} ms")
        outputs = {disk: guest.run_step(f"stop_fio {disk}") for disk in FRONTENDS}
        if options.kill_qemu:
            for disk in FRONTENDS:
                guest.run_step(f"start_fio {disk} {' '.join(FIO_ARGUMENTS)}")
            interrupt_migration(NODES[1], directory / "qmp", guest)
            for name in FRONTENDS:
                cluster.run_command("volume", "migrate", name, "--commit")
                cluster.run_command("volume", "verify", name)
    return {DISKS[disk]: parse_guest_output(output) for disk, output in outputs.items()}


def run_move_scenario(cluster: TemporaryCluster, options: argparse.Namespace) -> dict[str, float]:
    """fio runs on the second export from before the commit, so it sees the whole move."""
    cluster.create_volume("db", "32M", (), ["--node", NODES[0]])
    degrade_volumes(cluster, ["db"], options)
    latencies_ms = []
    for index in range(1, 2 * options.rounds + 1):
        source_uri = cluster.get_volume("db")["uri"]
        uri = attach_destination(cluster, "db", NODES[index % 2])
        arguments = ["fio", "--name=move", "--ioengine=nbd", f"--uri={uri}", *FIO_ARGUMENTS]
        with NbdClient(source_uri), BackgroundCommand(arguments) as job:
            time.sleep(1)
            cluster.run_command("volume", "migrate", "db", "--commit")
            time.sleep(0.2)
            job.process.send_signal(signal.SIGINT)
            latencies_ms.append(parse_max_latency_ms(read_interrupted_output(job)))
    latencies_ms.sort()
    return {"fio, median move": latencies_ms[options.rounds], "fio, worst move": latencies_ms[-1]}


def degrade_volumes(
    cluster: TemporaryCluster, names: list[str], options: argparse.Namespace
) -> None:
    """With --degraded, each volume gets a stale replica that never answers."""
    if not options.degraded:
        return
    cluster.signal_nodes(signal.SIGSTOP, "replica-1")

    def is_evicted() -> bool:
        return all(cluster.get_volume(name)["eviction_count"] > 0 for name in names)

    wait_until(is_evicted, "replica-1 is evicted")


def attach_destination(cluster: TemporaryCluster, name: str, node: str) -> str:
    return str(cluster.run_command("volume", "attach", name, "--node", node, "--migrate"))


def wait_for_move(cluster: TemporaryCluster, name: str, node: str) -> None:
    wait_until(lambda: cluster.get_volume(name)["controller"] == node, f"{name} is on {node}")


def migrate_guest(monitor_path: Path, incoming_path: Path) -> int:
    """Returns the downtime in milliseconds."""
    with start_migration(monitor_path, incoming_path) as query_state:
        wait_until(lambda: query_state()["status"] in ("completed", "failed"), "QEMU is done", 300)
        if (state := query_state())["status"] == "failed":
            raise HarnessError(f"QEMU's migration has failed: {state}")
    return int(state["downtime"])


@contextlib.contextmanager
def start_migration(monitor_path: Path, incoming_path: Path) -> Iterator[Callable[[], Any]]:
    """Yields a function that returns the migration's state."""
    wait_until(incoming_path.exists, "the second QEMU listens")
    with socket.socket(socket.AF_UNIX) as monitor:
        monitor.settimeout(120)
        monitor.connect(str(monitor_path))
        stream = monitor.makefile("rw")

        def execute_command(name: str, **arguments: object) -> Any:
            print(json.dumps({"execute": name, "arguments": arguments}), file=stream, flush=True)
            for message in map(json.loads, stream):
                if "return" in message:
                    return message["return"]
                if "error" in message:
                    break
            raise HarnessError(f"QEMU has not executed {name}: {message}")

        execute_command("qmp_capabilities")
        execute_command("migrate", uri=f"unix:{incoming_path}")
        yield lambda: execute_command("query-migrate")
