"""Every case, by group."""

import math
import signal
from functools import partial

from . import disk_probe, failure_cases, load_cases, store_cases, tenant_cases
from .case import Case
from .fixture import FixtureSpec
from .load import BLOCK_BYTES, GIB, MIB, Load

ADDRESSES = ("distribution",)
HEADLINE = ("distribution", "frontend")
NBD_ONLY = {"frontend": "nbd"}
UNIFORM_ONLY = {"distribution": "uniform"}
SEQUENTIAL = {"distribution": "sequential"}
ON_TMPFS = {"storage": "tmpfs"}
ON_XFS = {"storage": "xfs-loop"}
MAIN_RATE = 80_000
CURVE_RATES = {
    "disk": (1000, 2000, 5000, 20_000, 40_000, 80_000, 160_000, 320_000),
    "tmpfs": (1000, 2000, 5000, 20_000, 40_000, 80_000, 160_000, 320_000, 600_000, 1_000_000),
}
THIN_VOLUME_BYTES = 500 * 10**9
PEER_VOLUME_BYTES = 6 * GIB
SMALL_VOLUME_BYTES = GIB
MAX_SHORT_DURATION_S = 10
INDEX_ENTRY_BYTES = 16
REPLICA_FAULTS = {
    "killed": partial(failure_cases.signal_replica, signal_number=signal.SIGKILL),
    "paused": partial(failure_cases.signal_replica, signal_number=signal.SIGSTOP),
    "partitioned": failure_cases.partition_replica,
}


class Templates:
    """The loads and fixtures that cases start from."""

    def __init__(self, options):
        self.options = options
        self.writes = Load(
            connections=options.connections, warmup=options.warmup, duration=options.duration
        )
        self.short_writes = self.writes.replace_fields(
            warmup=min(options.warmup, 1), duration=min(options.duration, MAX_SHORT_DURATION_S)
        )
        self.serial_writes = self.short_writes.replace_fields(connections=1, queue_depth=1)
        self.peak_writes = self.short_writes.replace_fields(queue_depth=256 * options.connections)
        self.commits = self.writes.replace_fields(workload="flush", connections=1, queue_depth=1)
        self.volume = FixtureSpec(self.scale_size(1))
        self.one_copy = self.volume.replace_fields(replica_count=1)
        self.small_bytes = min(self.scale_size(1), SMALL_VOLUME_BYTES)
        self.small_volume = FixtureSpec(self.small_bytes)
        self.empty_volume = FixtureSpec(0, volume_bytes=THIN_VOLUME_BYTES, is_aged=False)
        self.server = FixtureSpec(self.scale_size(1 / 16), volume_count=15)

    def scale_size(self, factor):
        return max(1, int(factor * self.options.size) // MIB) * MIB

    def build_main_case(self, name, description, rate=MAIN_RATE, writes=None, **fields):
        load = (writes or self.writes).replace_rate(rate * self.options.rate_scale)
        defaults = {
            "spec": self.volume,
            "measure": load_cases.measure_main_job,
            "measure_model": load_cases.measure_main_job,
            "varied": HEADLINE,
        }
        return Case(name, description, load.replace_fields(flush_rate=500), **defaults | fields)

    def build_server_case(self, name, description, rate, **fields):
        load = self.writes.replace_rate(rate * self.options.rate_scale)
        defaults = {
            "spec": self.server,
            "measure": tenant_cases.measure_tenants,
            "measure_model": tenant_cases.measure_tenants,
            "varied": HEADLINE,
        }
        return Case(name, description, load.replace_fields(flush_rate=100), **defaults | fields)


def build_catalog(options):
    builders = {
        "main-job": iter_main_job_cases,
        "tenants": iter_tenant_cases,
        "disk": iter_disk_cases,
        "peer": iter_peer_cases,
        "writes": iter_write_cases,
        "reads": iter_read_cases,
        "curve": iter_curve_cases,
        "failures": iter_failure_cases,
        "workloads": iter_workload_cases,
        "store": iter_store_cases,
    }
    return {group: list(iter_cases(Templates(options))) for group, iter_cases in builders.items()}


def iter_main_job_cases(templates):
    build_case = templates.build_main_case
    build_probed_case = partial(build_case, build_probe_jobs=disk_probe.build_main_jobs)
    description = "80,000 writes/s and 500 flushes/s, with a 50 ms flush stall each second"
    yield build_probed_case("main", description)
    yield build_case("main-tmpfs", "The same on tmpfs", fixed=ON_TMPFS)
    yield build_probed_case("main-xfs", "The same on xfs", defaults=ON_XFS)
    for rate in (20_000, 2000):
        yield build_case(f"main-{rate // 1000}k", f"The main job at {rate:,} writes/s", rate)
    search = load_cases.measure_max_rate
    build_search_case = partial(build_case, measure=search, measure_model=search)
    yield build_search_case("max-rate", "The main job's highest rate with a p99 under 2 ms")
    yield build_search_case("max-rate-tmpfs", "The same on tmpfs", 4 * MAIN_RATE, fixed=ON_TMPFS)
    for activity, measure in (
        ("rebuild", failure_cases.measure_during_rebuild),
        ("scrub", failure_cases.measure_during_scrub),
    ):
        description = f"The main job at 40,000 writes/s during a {activity}"
        yield build_case(f"main-{activity}", description, 40_000, measure=measure, varied=ADDRESSES)
    for state, inject_fault in REPLICA_FAULTS.items():
        yield build_case(
            f"main-{state}",
            f"The main job's longest write when a replica is {state}",
            writes=templates.short_writes,
            measure=partial(failure_cases.measure_main_job_failover, inject_fault=inject_fault),
            varied=(),
        )
    yield from iter_main_job_volume_cases(templates)


def iter_main_job_volume_cases(templates):
    options = templates.options
    trial_bytes = int(MAIN_RATE * options.rate_scale * options.duration * BLOCK_BYTES)
    overwritten_share = 1 - math.exp(-trial_bytes / options.large_size)
    yield templates.build_main_case(
        "main-snapshots",
        "The main job on two copies of --large-size, for five periods with a new snapshot in each",
        spec=FixtureSpec(
            options.large_size // MIB * MIB,
            replica_count=2,
            growth_bytes=int(overwritten_share * options.large_size),
        ),
        measure=store_cases.measure_periodic_snapshots,
        varied=ADDRESSES,
    )
    yield templates.build_main_case(
        "main-empty",
        "The main job on a new, empty 500 GB volume, without warm-up",
        writes=templates.writes.replace_fields(warmup=0),
        spec=templates.empty_volume.replace_fields(growth_bytes=trial_bytes),
        varied=ADDRESSES,
        needs_new_fixture=True,
    )
    yield templates.build_main_case(
        "main-two-cores",
        "The README's main-job command on 2 cores, client included",
        spec=templates.small_volume.replace_fields(is_aged=False, core_count=2),
        measure=load_cases.measure_main_job_with_latency,
        defaults=ON_TMPFS | {"encryption": "plain"},
        needs_new_fixture=True,
    )


def iter_tenant_cases(templates):
    build_case = templates.build_server_case
    yield build_case("server", "15 volumes, each with 2,000 writes/s and 100 flushes/s", 2000)
    yield build_case("server-xfs", "The same on xfs", 2000, defaults=ON_XFS)
    measure = tenant_cases.measure_tenants_on_busy_cores
    yield build_case("server-busy-cores", "The same with every core busy", 2000, measure=measure)
    spec = templates.server.replace_fields(node_count=15)
    yield build_case("server-fleet", "The same with the replicas on 15 nodes", 2000, spec=spec)
    yield build_case("server-500", "15 volumes, each with 500 writes/s and 100 flushes/s", 500)
    for activity, measure, growth_bytes in (
        ("saturation", tenant_cases.measure_beside_saturating_tenant, 0),
        ("scrub", tenant_cases.measure_beside_scrub, 0),
        ("rebuild", tenant_cases.measure_beside_rebuild, templates.scale_size(1 / 4)),
    ):
        yield build_case(
            f"neighbor-{activity}",
            f"14 such volumes during the {activity} of another",
            500,
            spec=templates.server.replace_fields(growth_bytes=growth_bytes),
            measure=measure,
            varied=ADDRESSES,
        )
    yield Case(
        "busy-volumes",
        "15 volumes, each with writes at depth 64",
        templates.serial_writes.replace_fields(queue_depth=64),
        templates.server.replace_fields(filled_bytes=templates.small_bytes // 8),
        tenant_cases.measure_tenants,
    )
    yield Case(
        "idle-server",
        "CPU and memory of 15 idle controllers and 45 idle replicas",
        templates.short_writes,
        templates.empty_volume.replace_fields(
            filled_bytes=templates.small_bytes // 64, volume_count=45, controller_count=3
        ),
        tenant_cases.measure_idle_server,
        fixed=UNIFORM_ONLY,
        needs_new_fixture=True,
    )


def iter_disk_cases(templates):
    yield Case(
        "commit",
        "A write and a flush at depth 1",
        templates.commits,
        templates.volume,
        varied=HEADLINE,
        build_probe_jobs=disk_probe.build_commit_jobs,
        measure_model=load_cases.measure_load,
    )
    build_case = partial(Case, fixed=SEQUENTIAL, build_probe_jobs=disk_probe.build_transfer_jobs)
    writes = Load(request_size=MIB, queue_depth=8, duration=templates.options.duration)
    yield build_case(
        "sequential-write",
        "A 1 GiB sequential write to an aged, rested volume",
        writes,
        templates.volume,
        load_cases.measure_rested_write,
    )
    yield build_case(
        "sequential-scan",
        "Repeated sequential scans of one copy, aged against fresh",
        writes.replace_fields(workload="read", queue_depth=16, duration=writes.duration / 2),
        templates.one_copy.replace_fields(is_aged=False),
        load_cases.measure_scans,
        needs_new_fixture=True,
    )


def iter_peer_cases(templates):
    spec = FixtureSpec(min(templates.scale_size(1), PEER_VOLUME_BYTES))
    build_case = partial(Case, spec=spec, varied=ADDRESSES, supports_peers=True)
    yield build_case("peer-commit", "Commits at depth 1, on 6 GiB", templates.commits)
    write_rate = 20_000 * templates.options.rate_scale
    yield build_case(
        "peer-commit-beside-writes",
        "The same beside 20,000 writes/s",
        templates.commits,
        measure=partial(load_cases.measure_commits_beside_writes, write_rate=write_rate),
    )
    yield build_case("peer-write-256", "Writes at total depth 256, on 6 GiB", templates.writes)


def iter_write_cases(templates):
    build_case = partial(
        Case,
        spec=templates.volume,
        varied=HEADLINE,
        build_probe_jobs=disk_probe.build_transfer_jobs,
        measure_model=load_cases.measure_load,
    )
    build_tmpfs_case = partial(build_case, fixed=ON_TMPFS, supports_peers=True)
    for load in (templates.writes, templates.serial_writes):
        name = f"write-{load.queue_depth}"
        yield build_case(name, f"Writes at total depth {load.queue_depth}", load)
        yield build_tmpfs_case(f"{name}-tmpfs", "The same on tmpfs", load)
    for name, depth in (("write-64-tmpfs", 64), ("write-one-connection-tmpfs", 256)):
        load = templates.serial_writes.replace_fields(queue_depth=depth)
        yield build_tmpfs_case(name, f"Writes at depth {depth} on one connection", load)
    yield build_tmpfs_case(
        "write-peak-tmpfs", "Depth 256 on each connection", templates.peak_writes
    )


def iter_read_cases(templates):
    reads = templates.short_writes.replace_fields(workload="read")
    serial_reads = templates.serial_writes.replace_fields(workload="read")
    open_loop_reads = reads.replace_rate(40_000 * templates.options.rate_scale)
    for suffix, fixed in (("", {}), ("-tmpfs", ON_TMPFS)):
        build_case = partial(Case, spec=templates.volume, varied=HEADLINE, fixed=fixed)
        yield build_case(
            f"read-256{suffix}", "Reads at total depth 256", reads, supports_peers=True
        )
        yield build_case(f"read-1{suffix}", "Reads at depth 1", serial_reads)
        yield build_case(f"read-40k{suffix}", "40,000 reads/s", open_loop_reads)
        yield build_case(
            f"read-stall{suffix}",
            "The same while the disk of replica-1 stalls for 50 ms each second",
            open_loop_reads,
            measure=load_cases.measure_disk_stall,
        )
    yield Case(
        "read-one-copy",
        "Reads at total depth 256 from one copy, so that none avoids the disk",
        reads,
        templates.one_copy,
        varied=HEADLINE,
        build_probe_jobs=disk_probe.build_transfer_jobs,
    )


def iter_curve_cases(templates):
    for storage, rates in CURVE_RATES.items():
        for rate in rates:
            yield templates.build_main_case(
                f"load-{storage}-{rate // 1000}k",
                f"A short trial of the main job at {rate:,} writes/s",
                rate,
                templates.short_writes,
                varied=(),
                fixed={"storage": storage},
                supports_peers=True,
            )


def iter_failure_cases(templates):
    for state, inject_fault in REPLICA_FAULTS.items():
        yield Case(
            f"replica-{state}",
            f"The longest write at peak load when a replica is {state}",
            templates.peak_writes.replace_fields(duration=1.5),
            templates.small_volume,
            partial(failure_cases.measure_failover, inject_fault=inject_fault),
            HEADLINE,
            defaults=ON_TMPFS,
        )
    build_case = partial(Case, load=templates.short_writes, fixed=UNIFORM_ONLY | NBD_ONLY)
    scattered = templates.empty_volume.replace_fields(scattered_bytes=templates.small_bytes)
    for kind, spec in (("dense", templates.volume), ("scattered", scattered)):
        description = f"The rebuild of {kind} data onto an empty disk, without load"
        measure = failure_cases.measure_rebuild
        yield build_case(f"rebuild-{kind}", description, spec=spec, measure=measure)
    yield build_case(
        "rebuild-incremental",
        "The return of a replica that missed 100 MiB of writes to a 500 GB volume",
        spec=scattered.replace_fields(filled_bytes=2 * templates.small_bytes),
        measure=failure_cases.measure_incremental_rebuild,
    )


def iter_workload_cases(templates):
    writes = templates.short_writes
    build_case = partial(Case, spec=templates.small_volume, defaults=ON_TMPFS, supports_peers=True)
    for label, size_bytes in (("512b", 512), ("8k", 8192), ("16k", 16384), ("64k", 65536)):
        load = writes.replace_fields(request_size=size_bytes)
        yield build_case(f"write-{label}", f"Writes of {size_bytes} bytes", load)
    for workload in ("write", "read"):
        depth = 4 * writes.connections
        load = writes.replace_fields(workload=workload, request_size=MIB, queue_depth=depth)
        yield build_case(
            f"{workload}-1m",
            f"Sequential 1 MiB {workload}s on a volume that is not aged",
            load,
            spec=templates.small_volume.replace_fields(is_aged=False),
            fixed=SEQUENTIAL,
        )
    load = writes.replace_fields(workload="mixed")
    yield build_case("mixed", "70% reads and 30% writes", load, varied=ADDRESSES)
    yield build_case("fua", "FUA writes", writes.replace_fields(workload="fua"))
    yield build_case(
        "hot-block", "Writes to one block", writes, fixed={"distribution": "hot-block"}
    )


def iter_store_cases(templates):
    writes, spec = templates.short_writes, templates.small_volume
    yield Case(
        "snapshot-delay",
        "The longest open-loop write while snapshots are created",
        writes.replace_rate(20_000 * templates.options.rate_scale),
        spec,
        store_cases.measure_snapshot_delay,
    )
    for workload in ("write", "read"):
        yield Case(
            f"snapshots-{workload}",
            f"The {workload} rate with and without 256 snapshots",
            writes.replace_fields(workload=workload),
            spec,
            comparisons={"256 snapshots": {"snapshot_count": 256}},
        )
    build_space_case = partial(
        Case, load=writes, fixed=UNIFORM_ONLY | NBD_ONLY, needs_new_fixture=True
    )
    yield build_space_case(
        "overwrite",
        "Rate and space after five random overwrites",
        spec=spec.replace_fields(is_aged=False),
        measure=store_cases.measure_overwrites,
    )
    yield build_space_case(
        "thin-space",
        "The space of a 500 GB volume, empty and after scattered writes",
        spec=templates.empty_volume.replace_fields(growth_bytes=templates.small_bytes),
        measure=store_cases.measure_thin_space,
    )
    description = "The time until a trimmed volume's space is released"
    yield build_space_case("trim", description, spec=spec, measure=store_cases.measure_trim)
    yield from iter_large_store_cases(templates)


def iter_large_store_cases(templates):
    spec = templates.one_copy
    budget_bytes = spec.filled_bytes // BLOCK_BYTES * INDEX_ENTRY_BYTES // 10
    yield Case(
        "index-budget",
        "Writes with the default memory budget, and with a tenth of the index's size",
        templates.short_writes,
        spec,
        store_cases.measure_write_cost,
        comparisons={"small budget": {"settings": (("replica.index_cache_bytes", budget_bytes),)}},
    )
    yield Case(
        "recovery",
        "Recovery after SIGKILL under load, at two data sizes",
        templates.short_writes.replace_fields(duration=1),
        spec,
        failure_cases.measure_recovery,
        fixed=NBD_ONLY,
        comparisons={"a tenth of the data": {"filled_bytes": templates.scale_size(1 / 10)}},
    )
