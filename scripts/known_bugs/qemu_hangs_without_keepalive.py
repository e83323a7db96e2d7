"""The controller's host crashes without a TCP reset, while QEMU waits for the reply to a write.

Expected: the write ends once the export is back. --control enables the client's TCP keepalive.
"""

import subprocess
from pathlib import Path

from harness.commands import run_command, wait_until
from known_bugs.fault_cluster import (
    BLOCK_SIZE,
    IS_CONTROL,
    SETUP_TIMEOUT_S,
    FaultCluster,
    drop_packets,
    is_listening,
    restore_network,
    run_test,
)

PORT = 10809
OBSERVATION_S = 15
# These belong to the test's network namespace.
TCP_SETTINGS = {"tcp_orphan_retries": 1, "tcp_keepalive_time": 3, "tcp_keepalive_intvl": 1}


def list_sockets(port_field):
    """Returns the columns of `ss` for each socket: state, unread bytes and unacknowledged bytes."""
    output = run_command(["ss", "-Htan", f"{port_field} = :{PORT}"])
    return [line.split()[:3] for line in output.splitlines()]


def is_write_delivered():
    has_unread_write = any(int(columns[1]) > BLOCK_SIZE for columns in list_sockets("sport"))
    return has_unread_write and ["ESTAB", "0", "0"] in list_sockets("dport")


def find_violation():
    for name, value in TCP_SETTINGS.items():
        Path("/proc/sys/net/ipv4", name).write_text(str(value))
    options = f"driver=nbd,server.type=inet,server.host=127.0.0.1,server.port={PORT},export=db"
    options += ",reconnect-delay=10" + (",server.keep-alive=on" if IS_CONTROL else "")
    with FaultCluster(1) as cluster:
        cluster.create_volume(
            "db", "16M", ["--replicas", 1, "--io-timeout", "10s"], ["--listen", f"127.0.0.1:{PORT}"]
        )
        client = subprocess.Popen(
            ["qemu-io", "--image-opts", options],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        print("write -P 1 0 4k", file=client.stdin, flush=True)
        assert "wrote" in client.stdout.readline(), "the first write failed"
        cluster.pause_node("controller-1")
        print("write -P 2 0 4k", file=client.stdin)
        client.stdin.close()
        wait_until(is_write_delivered, "TCP has acknowledged the write")
        drop_packets("input", f"tcp sport {PORT}", f"tcp dport {PORT}")
        cluster.kill_nodes("controller-1")
        wait_until(
            lambda: not list_sockets("sport"), "the server's socket is gone", SETUP_TIMEOUT_S
        )
        restore_network()
        cluster.start_nodes()
        wait_until(lambda: is_listening(PORT), "the export listens")
        try:
            client.wait(OBSERVATION_S)
        except subprocess.TimeoutExpired:
            client.kill()
            return f"the write has no result after {OBSERVATION_S} s"
        return None


run_test(find_violation)
