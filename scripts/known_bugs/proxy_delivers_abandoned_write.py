"""A proxy delays the write of a closed connection until another has flushed that block.

Expected: the flushed data stays. --control attaches with --single-connection.
"""

import contextlib
import socket
import threading

from harness.commands import HarnessError, wait_until
from harness.nbd import CMD_WRITE, parse_socket_path
from known_bugs.fault_cluster import (
    IS_CONTROL,
    MIB,
    NEW_DATA,
    OLD_DATA,
    FaultCluster,
    check_read,
    connect_client,
    run_test,
    write_and_flush,
)


def forward_bytes(source, destination, is_forwarding):
    with contextlib.suppress(OSError):
        while (data := source.recv(MIB)) and is_forwarding.wait():
            destination.sendall(data)


def start_proxy(uri, proxy_path, is_forwarding):
    """Returns the URI of a proxy for one connection, and its socket to the controller."""
    listener = socket.create_server(str(proxy_path), family=socket.AF_UNIX)
    upstream = socket.socket(socket.AF_UNIX)
    upstream.connect(parse_socket_path(uri))

    def serve_client():
        downstream = listener.accept()[0]
        arguments = (upstream, downstream, is_forwarding)
        threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()
        forward_bytes(downstream, upstream, is_forwarding)

    threading.Thread(target=serve_client, daemon=True).start()
    return f"nbd+unix:///db?socket={proxy_path}", upstream


def find_violation():
    with FaultCluster(1) as cluster:
        uri = cluster.create_volume(
            "db", "16M", ["--replicas", 1], ["--single-connection"] if IS_CONTROL else []
        )
        is_forwarding = threading.Event()
        is_forwarding.set()
        proxy_uri, upstream = start_proxy(uri, cluster.directory / "proxy", is_forwarding)
        with upstream:
            with connect_client(proxy_uri) as old_client:
                is_forwarding.clear()
                old_client.send_request(CMD_WRITE, data=OLD_DATA)
            client = connect_client(uri)
            write_and_flush(client, NEW_DATA)
            is_forwarding.set()
            with contextlib.suppress(HarnessError):
                return wait_until(lambda: check_read(client, NEW_DATA), "block 0 changes", 20)
        return None


run_test(find_violation)
