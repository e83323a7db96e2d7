#!/usr/bin/env python3
"""Repeats the copies of a repair as plain TCP transfers, which gives its limit on the same machines.

`plan` reads the repair from the output of `pipevol events --json`, `volume list --json` and `node list --json`.
Then run `transfer` on every host with the same plan and start time. The limit is the longest time that any prints.
See journal/repair-budget.md.
"""

import argparse
import json
import re
import socket
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

BUFFER_BYTES = 1 << 20
LENGTH_FORMAT = struct.Struct(">Q")


def read_json(path: Path) -> Any:
    return json.loads(path.read_text())


def print_plan(options: argparse.Namespace) -> None:
    """Each copy sends half of its bytes from each source to its target, or to its controller and on."""
    volumes = {volume["name"]: volume for volume in read_json(options.volumes)}
    hosts = {node["name"]: node["host"] for node in read_json(options.nodes)}
    transfers, placed_replicas = [], set()
    for event in read_json(options.events):
        if event["kind"] == "replica_placed" and event["time_ms"] >= options.since * 1000:
            placed_replicas.add((event["volume"], event["node"]))
        match = re.match(r"the replica on (\S+) is rebuilt", event["message"])
        # A replica that returns after an eviction copies only what it has missed.
        if not match or (event["volume"], match[1]) not in placed_replicas:
            continue
        placed_replicas.remove((event["volume"], match[1]))
        volume, target = volumes[event["volume"]], match[1]
        members = [
            replica["node"] for replica in volume["replicas"] if replica["state"] == "healthy"
        ]
        sources = [node for node in members if node != target]
        data_bytes = volume["size_bytes"] // options.data_divisor
        receiver = volume["controller"] if options.through_controllers else target
        transfers += [[hosts[node], hosts[receiver], data_bytes // len(sources)] for node in sources]
        transfers.append([hosts[receiver], hosts[target], data_bytes])
    print(json.dumps([transfer for transfer in transfers if transfer[0] != transfer[1]]))


def receive_transfer(connection: socket.socket) -> None:
    with connection:
        [remaining_bytes] = LENGTH_FORMAT.unpack(connection.recv(8, socket.MSG_WAITALL))
        buffer = bytearray(BUFFER_BYTES)
        while remaining_bytes and (length := connection.recv_into(buffer)):
            remaining_bytes -= length
        connection.sendall(b"\0")


def send_transfer(address: tuple[str, int], length: int) -> None:
    data = memoryview(bytes(BUFFER_BYTES))
    with socket.create_connection(address) as connection:
        connection.sendall(LENGTH_FORMAT.pack(length))
        for offset in range(0, length, BUFFER_BYTES):
            connection.sendall(data[: length - offset])
        if not connection.recv(1):
            raise ConnectionError(f"{address} closed the connection before it had {length} bytes")


def run_transfers(options: argparse.Namespace) -> None:
    if time.time() > options.start_time:
        raise SystemExit(f"--start-time {options.start_time} has passed; choose a later one")
    plan = read_json(options.plan)
    addresses = dict(pair.split("=") for pair in options.addresses)
    listener = socket.create_server(
        (addresses.get(options.host, options.host), options.port), backlog=1024
    )

    def accept_transfers() -> None:
        for _ in range(sum(target == options.host for _, target, _ in plan)):
            threading.Thread(target=receive_transfer, args=(listener.accept()[0],)).start()

    receiver = threading.Thread(target=accept_transfers)
    receiver.start()
    time.sleep(max(0, options.start_time - time.time()))
    own = [(target, length) for source, target, length in plan if source == options.host]
    with ThreadPoolExecutor(max(1, len(own))) as executor:
        futures = [
            executor.submit(send_transfer, (addresses.get(target, target), options.port), length)
            for target, length in own
        ]
    for future in futures:
        future.result()
    total_mib = sum(length for _, length in own) >> 20
    print(f"{time.time() - options.start_time:.2f} s for {len(own)} transfers of {total_mib} MiB")
    receiver.join()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    plan = commands.add_parser("plan")
    plan.set_defaults(run=print_plan)
    for name in ("events", "volumes", "nodes"):
        plan.add_argument(name, type=Path)
    plan.add_argument("--since", type=float, required=True, help="Unix time of the loss")
    plan.add_argument(
        "--data-divisor", type=int, default=4096, help="a volume's size over its data"
    )
    plan.add_argument(
        "--through-controllers", action="store_true", help="send each byte over two links"
    )
    transfer = commands.add_parser("transfer")
    transfer.set_defaults(run=run_transfers)
    transfer.add_argument("plan", type=Path)
    transfer.add_argument("--host", required=True, help="this host's label")
    transfer.add_argument("--start-time", type=float, required=True, help="Unix time")
    transfer.add_argument("--port", type=int, default=7410)
    transfer.add_argument(
        "--addresses", nargs="*", default=[], help="HOST=IP, for a label that does not resolve"
    )
    options = parser.parse_args()
    options.run(options)


if __name__ == "__main__":
    main()
