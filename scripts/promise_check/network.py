"""Proxies that partition the nodes of one cluster without root."""

import contextlib
import functools
import itertools
import os
import socket
import struct
import threading
from pathlib import Path

from harness import report_progress

from .nbd_client import close_socket, connect_socket

NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST = 4, 20, 1
# The header of a netlink message, and then the offset of `idiag_inode` in `inet_diag_msg`.
NETLINK_HEADER, INODE_OFFSET = struct.Struct("=IHHII"), 68


def find_socket_inode(local_port: int, remote_port: int) -> int | None:
    """Looks up one loopback TCP socket. Reading /proc/net/tcp takes seconds on a host with many."""
    address = socket.inet_aton("127.0.0.1") + bytes(12)
    # An `inet_diag_req_v2` for any state, interface and cookie.
    request = struct.pack("=BBxxi", socket.AF_INET, socket.IPPROTO_TCP, -1)
    request += struct.pack(">HH", local_port, remote_port) + 2 * address + struct.pack("=Iq", 0, -1)
    length = NETLINK_HEADER.size + len(request)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, NETLINK_SOCK_DIAG) as netlink:
        netlink.send(NETLINK_HEADER.pack(length, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, 0, 0) + request)
        reply = netlink.recv(4096)
    if NETLINK_HEADER.unpack_from(reply)[1] != SOCK_DIAG_BY_FAMILY:
        return None
    return struct.unpack_from("=I", reply, NETLINK_HEADER.size + INODE_OFFSET)[0]


def start_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


class Listener:
    """Calls serve_connection(socket) in a new thread for each connection to a loopback port."""

    def __init__(self, serve_connection):
        self._serve_connection = serve_connection
        self._socket = socket.create_server(("127.0.0.1", 0))
        self._streams = set()
        self.port = self._socket.getsockname()[1]
        start_thread(self._accept_connections)

    def list_streams(self):
        return list(self._streams)

    def reset_connections(self, streams=None):
        for stream in self.list_streams() if streams is None else streams:
            with contextlib.suppress(OSError):
                stream.shutdown(socket.SHUT_RDWR)

    def close(self):
        close_socket(self._socket)
        self.reset_connections()

    def _accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                start_thread(self._run_connection, self._socket.accept()[0])

    def _run_connection(self, stream):
        self._streams.add(stream)
        with stream, contextlib.suppress(OSError):
            stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self._serve_connection(stream)
        self._streams.discard(stream)


def forward_connection(client, target_address, wait_for_route=lambda is_reply: None):
    """Forwards both directions. Each transfer, and each close, first calls wait_for_route."""

    def forward_bytes(source, destination, is_reply):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 18):
                wait_for_route(is_reply)
                destination.sendall(data)
        wait_for_route(is_reply)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

    wait_for_route(False)
    with connect_socket(target_address, timeout_s=None) as server:
        reply_thread = start_thread(forward_bytes, server, client, True)
        forward_bytes(client, server, False)
        reply_thread.join()


class Network:
    """A proxy in front of each node. A partition holds bytes until it heals, as TCP would."""

    def __init__(self, get_node_pids):
        self._get_node_pids = get_node_pids
        self._listeners = {}
        self._blocked_routes = set()
        # Each is a client's socket, and whether its replies or its requests are held.
        self._blocked_streams = set()
        self._condition = threading.Condition()

    def add_proxy(self, node, port):
        """Returns the address that forwards to the node's port."""
        self._listeners[node] = Listener(lambda client: self._serve_client(client, node, port))
        return f"127.0.0.1:{self._listeners[node].port}"

    def partition_nodes(self, senders, receivers, is_one_way=False):
        report_progress(f"partition {senders} from {receivers}, is_one_way={is_one_way}")
        with self._condition:
            self._blocked_routes.update(itertools.product(senders, receivers))
            if not is_one_way:
                self._blocked_routes.update(itertools.product(receivers, senders))

    def heal_partitions(self):
        with self._condition:
            if self._blocked_routes:
                report_progress("heal the partitions")
            self._blocked_routes.clear()
            self._blocked_streams.clear()
            self._condition.notify_all()

    def reset_connections(self, node):
        report_progress(f"reset the connections to {node}")
        self._listeners[node].reset_connections()

    def reset_one_connection(self, node, generator):
        report_progress(f"reset one connection to {node}")
        self._listeners[node].reset_connections(self._select_stream(node, generator))

    def hold_one_connection(self, node, generator):
        """Holds one direction until the partitions heal. The other connections overtake it."""
        is_reply = generator.random() < 0.5
        report_progress(f"hold one connection to {node}, is_reply={is_reply}")
        with self._condition:
            streams = self._select_stream(node, generator)
            self._blocked_streams.update((stream, is_reply) for stream in streams)

    def _select_stream(self, node, generator):
        """Returns a list, which is empty if the node has no connection."""
        streams = self._listeners[node].list_streams()
        return generator.sample(streams, min(1, len(streams)))

    def close(self):
        for listener in self._listeners.values():
            listener.close()

    def _serve_client(self, client, node, port):
        ports = client.getpeername()[1], client.getsockname()[1]
        get_peer = functools.cache(lambda: self._find_socket_owner(*ports))

        def wait_for_route(is_reply):
            if self._blocked_streams:
                with self._condition:
                    self._condition.wait_for(lambda: (client, is_reply) not in self._blocked_streams)
            if self._blocked_routes:
                route = (node, get_peer()) if is_reply else (get_peer(), node)
                with self._condition:
                    self._condition.wait_for(lambda: route not in self._blocked_routes)

        forward_connection(client, ("127.0.0.1", port), wait_for_route)

    def _find_socket_owner(self, local_port, remote_port):
        """Returns None for a socket that no node holds, such as the command line's."""
        link = f"socket:[{find_socket_inode(local_port, remote_port)}]"
        for node, pid in self._get_node_pids().items():
            with contextlib.suppress(OSError):
                for path in Path(f"/proc/{pid}/fd").iterdir():
                    with contextlib.suppress(OSError):
                        if os.readlink(path) == link:
                            return node
        return None
