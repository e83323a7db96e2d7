"""The systems that a case measures alternately."""

import dataclasses
import json
import math
import shlex

from harness import report_progress, run_command

from . import disk_probe
from .load import MIB
from .load_cases import measure_main_job, measure_max_rate
from .model import ModelSpec
from .peer import PeerFixture

MAIN_SUBJECT = "pipevol"
PROBE_SUBJECT = "probe"


@dataclasses.dataclass
class ClusterSubject:
    """A build and configuration of pipevol. `changes` holds fields of its FixtureSpec."""

    name: str
    changes: dict

    def is_applicable(self, _case, _variant):
        return True

    def run_trial(self, case, variant, load, pool):
        options = pool.options
        fields = {"binary": options.binary, "shard_count": options.shards} | self.changes
        fields["settings"] = (*options.settings, *fields.get("settings", ()))
        spec = case.build_spec(variant).replace_fields(**fields)
        with pool.acquire_fixture(spec, case.needs_new_fixture) as fixture:
            fixture.prepare_trial(variant["frontend"])
            metrics = case.measure(fixture, load)
            if options.stages:
                statistics = fixture.cluster.run_command("volume", "stats", fixture.volume)
                report_progress(f"volume stats of {self.name}:\n{statistics}")
            return metrics


@dataclasses.dataclass
class ModelSubject:
    """The control: it shows what this machine allows at the time. It always uses NBD."""

    binary: str
    name = "model"

    def is_applicable(self, case, _variant):
        return case.measure_model is not None

    def run_trial(self, case, variant, load, pool):
        volume_bytes = min(case.spec.filled_bytes or math.inf, pool.options.size // MIB * MIB)
        spec = ModelSpec(self.binary, volume_bytes, case.spec.volume_count, variant["storage"])
        with pool.acquire_fixture(spec, is_single_use=False) as fixture:
            is_main_job = case.measure_model in (measure_main_job, measure_max_rate)
            fixture.start_nodes(has_flush_stall=is_main_job)
            return case.measure_model(fixture, load)


class ProbeSubject:
    """The disk without a store."""

    name = PROBE_SUBJECT

    def is_applicable(self, case, variant):
        is_default = variant["frontend"] == "nbd" and variant["distribution"] != "zipf"
        return case.build_probe_jobs and is_default and variant["storage"] != "tmpfs"

    def run_trial(self, case, variant, load, pool):
        pool.release_resources(disk_bytes=disk_probe.get_file_bytes(pool.options))
        jobs = case.build_probe_jobs(load)
        return disk_probe.run_probe(jobs, load, variant["storage"], pool.options)


@dataclasses.dataclass
class PeerSubject:
    """A running NBD server."""

    name: str
    uri: str
    pids: list
    storage: str
    _fixture: PeerFixture | None = None
    _filled_bytes: int = 0

    def is_applicable(self, case, variant):
        signature = (variant["frontend"], variant["storage"])
        return case.supports_peers and signature == ("nbd", self.storage)

    def run_trial(self, case, _variant, load, pool):
        pool.release_resources()
        if self._filled_bytes != case.spec.filled_bytes:
            self._fixture = PeerFixture(self.uri, self.pids, case.spec.filled_bytes, pool.options)
            self._filled_bytes = case.spec.filled_bytes
        metrics = case.measure(self._fixture, load)
        del metrics["eviction_count"]
        return metrics


@dataclasses.dataclass
class ReferenceSubject:
    """A command that runs its own 4 KiB random writes, and prints its metrics as a JSON object."""

    name: str
    command: str

    def is_applicable(self, case, variant):
        return case.supports_references(variant)

    def run_trial(self, _case, variant, load, pool):
        pool.release_resources()
        values = {"depth": load.queue_depth, "seconds": math.ceil(load.duration), **variant}
        arguments = [argument.format(**values) for argument in shlex.split(self.command)]
        metrics = json.loads(run_command(arguments, timeout_s=load.duration + 60))
        return {key: float(value) for key, value in metrics.items()}


def list_subjects(options):
    subjects = [ClusterSubject(MAIN_SUBJECT, {})]
    for binary in options.baseline:
        name = "baseline" if len(options.baseline) == 1 else str(binary)
        subjects.append(ClusterSubject(name, {"binary": binary}))
    for key, value in options.compare:
        subjects.append(ClusterSubject(f"{key}={value}", {"settings": ((key, value),)}))
    for shard_count in options.compare_shards:
        subjects.append(ClusterSubject(f"{shard_count} shards", {"shard_count": shard_count}))
    for name, uri in options.peer:
        pids = dict(options.peer_pids).get(name, [])
        subjects.append(PeerSubject(name, uri, pids, options.peer_storage))
    subjects += [ModelSubject(options.model)] if options.model else []
    subjects += [] if options.no_probe else [ProbeSubject()]
    return subjects + [ReferenceSubject(*pair) for pair in options.reference]
