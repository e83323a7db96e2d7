"""Resource usage of processes and directories, and limits of this machine."""

import contextlib
import dataclasses
import os
import random
import resource
import socket
import time
from pathlib import Path

# Below Linux's default ephemeral range, so that no outgoing connection takes one.
LISTEN_PORTS = range(12_000, 32_768)


@dataclasses.dataclass
class ProcessUsage:
    cpu_s: float = 0
    resident_bytes: int = 0
    peak_resident_bytes: int = 0
    # Excludes the executable's pages, which all nodes share.
    anonymous_bytes: int = 0
    thread_count: int = 0


def read_stat_fields(pid):
    """Returns /proc/PID/stat by the field numbers of proc(5), from field 3."""
    text = Path(f"/proc/{pid}/stat").read_text()
    return dict(enumerate(text.rpartition(")")[2].split(), start=3))


def list_child_pids(parent_pid):
    pids = []
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if int(read_stat_fields(path.name)[4]) == parent_pid:
                pids.append(int(path.name))
    return pids


def read_counters(path):
    """Parses the numeric lines of a file such as /proc/meminfo, and converts kB to bytes."""
    rows = [line.split() for line in Path(path).read_text().splitlines()]
    return {
        row[0].rstrip(":"): int(row[1]) * (1024 if row[-1] == "kB" else 1)
        for row in rows
        if len(row) > 1 and row[1].isdigit()
    }


def read_cpu_seconds(pid):
    """Raises OSError if the process no longer exists."""
    # The result of clock_getcpuclockid(3), which Python lacks. /proc has a resolution of 10 ms.
    return time.clock_gettime(~pid << 3 | 2)


def read_stolen_seconds() -> float:
    """The CPU time that a hypervisor has withheld from this machine since its boot."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def read_process_usage(pid):
    counters = read_counters(f"/proc/{pid}/status")
    return ProcessUsage(
        cpu_s=read_cpu_seconds(pid),
        resident_bytes=counters.get("VmRSS", 0),
        peak_resident_bytes=counters.get("VmHWM", 0),
        anonymous_bytes=counters.get("RssAnon", 0),
        thread_count=counters["Threads"],
    )


def sum_process_usage(pids):
    rows = [dataclasses.astuple(read_process_usage(pid)) for pid in pids]
    return ProcessUsage(*map(sum, zip(*rows)))


def get_allocated_bytes(directory):
    """Returns the host space of the files under directory. Hard links count once."""
    block_counts = {}
    for path in Path(directory).rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            status = path.lstat()
            block_counts[status.st_ino] = status.st_blocks
    return 512 * sum(block_counts.values())


def get_core_count():
    return len(os.sched_getaffinity(0))


def raise_open_file_limit():
    """Raises the soft limit to the hard limit, and returns it."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    return hard_limit


def select_free_ports(port_count):
    """Returns distinct loopback ports that stay reserved until this process exits.

    A listener needs SO_REUSEADDR. See crates/pipevol/src/cluster/ports.rs for the mechanism.
    """
    ports = []
    for port in random.sample(LISTEN_PORTS, len(LISTEN_PORTS)):
        if not Path(f"/tmp/.pipevol-port-{port}").is_symlink() and reserve_port(port):
            ports.append(port)
        if len(ports) == port_count:
            return ports
    raise OSError(f"fewer than {port_count} loopback ports are free in {LISTEN_PORTS}")


def reserve_port(port: int) -> bool:
    reservation = socket.socket()
    try:
        reservation.bind(("127.0.0.1", port))
    except OSError:
        reservation.close()
        return False
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    # The descriptor stays open until the process exits.
    reservation.detach()
    return True
