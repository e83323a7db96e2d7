"""Every case, by group."""

import signal
from functools import partial

from . import failure_cases, load_cases, store_cases
from .case import Case
from .load import BLOCK_BYTES, MIB, Load

ADDRESSES = ("distribution",)
HEADLINE = ("distribution", "frontend", "encryption")
NBD_ONLY = {"frontend": "nbd"}
UNIFORM_ONLY = {"distribution": "uniform"}
EMPTY_THIN_VOLUME = {"is_thin": True, "dense_factor": 0}
FIFTEEN_VOLUMES = {"volume_count": 15, "dense_factor": 1 / 8}
TARGET_LATENCY_S = 0.002
INDEX_ENTRY_BYTES = 16
LARGE_VOLUME_FACTOR = 4


def build_catalog(options):
    writes = Load(connections=options.connections, warmup=options.warmup, duration=options.duration)
    builders = {
        "table": iter_table_cases,
        "curve": iter_curve_cases,
        "workloads": iter_workload_cases,
        "faults": iter_fault_cases,
        "store": iter_store_cases,
        "strategies": iter_strategy_cases,
        "tenants": iter_tenant_cases,
    }
    return {group: list(iter_cases(writes, options)) for group, iter_cases in builders.items()}


def build_peak_load(writes, options):
    connection_count = options.peak_connections
    return writes.replace_fields(connections=connection_count, queue_depth=256 * connection_count)


def build_main_case(name, description, writes, rate, measure, varied=ADDRESSES):
    # A smaller queue would close the loop before the latency reaches its target.
    queue_depth = max(writes.queue_depth, round(rate * TARGET_LATENCY_S))
    load = writes.replace_fields(rate=rate, flush_rate=500, queue_depth=queue_depth)
    return Case(name, description, load, varied, measure, defaults={"encryption": "tls"})


def iter_table_cases(writes, options):
    description = "Open-loop writes and flushes, with disk latency and a flush stall"
    measure = load_cases.measure_main_job
    yield build_main_case("main", description, writes, options.rate, measure, HEADLINE)
    yield from iter_throughput_cases(writes, options)
    yield from iter_failure_cases(writes, options)


def iter_curve_cases(writes, options):
    for percent in (5, 20, 50, 75, 100, 125):
        description, rate = f"The main job at {percent}% of its rate", options.rate * percent // 100
        measure = load_cases.measure_main_job
        yield build_main_case(f"load-{percent}", description, writes, rate, measure, varied=())


def iter_throughput_cases(writes, options):
    serial = writes.replace_fields(connections=1, queue_depth=1)
    yield Case("write-256", "Writes at total depth 256", writes, HEADLINE)
    load = writes.replace_fields(connections=1)
    yield Case("write-one-connection", "The same on one connection", load, ADDRESSES)
    yield Case("write-peak", "Peak writes", build_peak_load(writes, options), HEADLINE)
    load = serial.replace_fields(queue_depth=64)
    yield Case("write-64", "Writes at depth 64 on one connection", load, ADDRESSES)
    yield Case("write-1", "Writes at depth 1", serial, ("distribution", "frontend"))
    load = serial.replace_fields(workload="flush")
    yield Case("write-flush-1", "A write and a flush at depth 1", load, ADDRESSES)
    load = writes.replace_fields(workload="read")
    yield Case("read-256", "Reads at total depth 256", load, HEADLINE)
    for workload in ("write", "read"):
        depth = 4 * writes.connections
        yield Case(
            f"sequential-{workload}",
            f"Sequential 1 MiB {workload}s",
            writes.replace_fields(workload=workload, request_size=MIB, queue_depth=depth),
            fixed={"distribution": "sequential"},
        )
    yield Case(
        "write-disk",
        "Writes at depth 256 with 500 flushes/s on a real disk",
        writes.replace_fields(flush_rate=500),
        ADDRESSES,
        fixed={"storage": "disk"},
    )


def iter_failure_cases(writes, options):
    for state, inject_fault in (
        ("killed", partial(failure_cases.signal_replica, signal_number=signal.SIGKILL)),
        ("paused", partial(failure_cases.signal_replica, signal_number=signal.SIGSTOP)),
        ("partitioned", failure_cases.partition_replica),
    ):
        yield Case(
            f"replica-{state}",
            f"The longest write at peak load when a replica is {state}",
            build_peak_load(writes, options).replace_fields(duration=1.5),
            ADDRESSES,
            partial(failure_cases.measure_failover, inject_fault=inject_fault),
        )
    for kind, layout in (("dense", {}), ("scattered", EMPTY_THIN_VOLUME | {"scattered_factor": 1})):
        yield Case(
            f"rebuild-{kind}",
            f"The rebuild of {kind} data onto an empty disk, without load",
            writes,
            measure=failure_cases.measure_rebuild,
            fixed=UNIFORM_ONLY | NBD_ONLY,
            layout=layout,
        )
    for activity, measure in (
        ("rebuild", failure_cases.measure_during_rebuild),
        ("scrub", failure_cases.measure_during_scrub),
        ("snapshot-deletion", failure_cases.measure_during_snapshot_deletion),
    ):
        description = f"The main job at half its rate during a {activity.replace('-', ' ')}"
        yield build_main_case(f"main-{activity}", description, writes, options.rate // 2, measure)


def iter_workload_cases(writes, _options):
    for label, size_bytes in (("512b", 512), ("8k", 8192), ("16k", 16384), ("64k", 65536)):
        load = writes.replace_fields(request_size=size_bytes)
        yield Case(f"write-{label}", f"Writes of {size_bytes} bytes", load)
    load = writes.replace_fields(workload="mixed")
    yield Case("mixed", "70% reads and 30% writes", load, ADDRESSES)
    yield Case("fua", "FUA writes", writes.replace_fields(workload="fua"))
    yield Case("hot-block", "Writes to one block", writes, fixed={"distribution": "hot-block"})
    yield Case(
        "first-writes",
        "One second of first writes to an empty 500 GB volume",
        writes.replace_fields(warmup=0, duration=min(1, writes.duration)),
        layout=EMPTY_THIN_VOLUME,
        needs_new_fixture=True,
    )
    yield Case(
        "busy-volumes",
        "15 volumes, each with writes at depth 64",
        writes.replace_fields(connections=1, queue_depth=64),
        measure=load_cases.measure_busy_volumes,
        layout=FIFTEEN_VOLUMES,
    )


def iter_fault_cases(writes, options):
    yield Case(
        "read-disk-stall",
        "Open-loop reads while one disk stalls for 50 ms twice a second",
        writes.replace_fields(workload="read", rate=options.rate // 2),
        ADDRESSES,
        load_cases.measure_disk_stall,
    )
    yield Case(
        "flush-stall",
        "Writes at depth 200 with a 50 ms flush stall every 150 ms, against no stall",
        writes.replace_fields(queue_depth=200, flush_rate=100),
        measure=load_cases.measure_flush_stall,
    )
    yield Case(
        "rebuild-incremental",
        "The return of a replica that missed 100 MiB of writes to a 500 GB volume",
        writes,
        measure=failure_cases.measure_incremental_rebuild,
        fixed=UNIFORM_ONLY | NBD_ONLY,
        layout={"is_thin": True, "dense_factor": 2, "scattered_factor": 1},
    )


def iter_store_cases(writes, options):
    yield Case(
        "snapshot-delay",
        "The longest open-loop write while snapshots are created",
        writes.replace_fields(rate=options.rate // 4),
        measure=store_cases.measure_snapshot_delay,
    )
    for workload in ("write", "read"):
        yield Case(
            f"snapshots-{workload}",
            f"The {workload} rate with and without 256 snapshots",
            writes.replace_fields(workload=workload),
            comparisons={"256 snapshots": {"snapshot_count": 256}},
        )
    build_space_case = partial(
        Case, load=writes, fixed=UNIFORM_ONLY | NBD_ONLY, needs_new_fixture=True
    )
    description = "Rate, space and metadata after five random overwrites"
    yield build_space_case("overwrite", description, measure=store_cases.measure_overwrites)
    yield build_space_case(
        "thin-space",
        "The space of a 500 GB volume, empty and after scattered writes",
        measure=store_cases.measure_thin_space,
        layout=EMPTY_THIN_VOLUME,
    )
    description = "The time until a trimmed volume's space is released"
    yield build_space_case("trim", description, measure=store_cases.measure_trim)
    yield from iter_large_store_cases(writes, options)


def iter_large_store_cases(writes, options):
    """These volumes have one replica, so that several times --size fits in memory."""
    budget_bytes = LARGE_VOLUME_FACTOR * options.size // BLOCK_BYTES * INDEX_ENTRY_BYTES // 10
    yield Case(
        "index-budget",
        "Writes with the default memory budget, and with a tenth of the index's size",
        writes,
        measure=store_cases.measure_write_cost,
        layout={"replica_count": 1, "dense_factor": LARGE_VOLUME_FACTOR},
        comparisons={"small budget": {"settings": (("replica.index_cache_bytes", budget_bytes),)}},
    )
    yield Case(
        "recovery",
        "Recovery after SIGKILL under load, at two data sizes",
        writes.replace_fields(duration=1),
        measure=failure_cases.measure_recovery,
        fixed=NBD_ONLY,
        layout={"replica_count": 1, "dense_factor": LARGE_VOLUME_FACTOR / 10},
        comparisons={"ten times the data": {"dense_factor": LARGE_VOLUME_FACTOR}},
    )


def iter_strategy_cases(writes, _options):
    yield Case(
        "free-space",
        "The default free-space strategy, fill_holes, against the others",
        writes,
        ("distribution", "storage"),
        store_cases.measure_write_cost,
        comparisons={
            strategy: {"settings": (("replica.free_space_strategy", strategy),)}
            for strategy in ("compact", "adaptive")
        },
        has_full_matrix=True,
    )


def iter_tenant_cases(writes, options):
    yield Case(
        "tenant-isolation",
        "14 tenants at 1,000 writes/s beside one at peak load",
        # The warm-up covers the start of all 15 clients.
        build_peak_load(writes, options).replace_fields(warmup=1, duration=2 * writes.duration),
        measure=load_cases.measure_tenant_isolation,
        layout=FIFTEEN_VOLUMES,
    )
    yield Case(
        "idle-server",
        "CPU and memory of 15 idle controllers and 45 idle replicas",
        writes,
        measure=load_cases.measure_idle_server,
        fixed=UNIFORM_ONLY,
        layout={"is_thin": True, "dense_factor": 1 / 64, "volume_count": 45, "controller_count": 3},
    )
