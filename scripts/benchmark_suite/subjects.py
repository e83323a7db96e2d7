"""The systems that a case measures alternately."""

import dataclasses
import functools
import json
import math
import shlex

from harness import run_command

from .fixture import FixtureSpec
from .load import Export, extract_metrics

# By value of a dimension, the command whose help must contain the text. Old builds lack these.
OPTIONAL_FEATURES = {
    "tls": (("up",), "--encrypt-loopback"),
    "vhost-user-blk": (("volume", "attach"), "vhost-user-blk"),
}


class UnsupportedVariant(Exception):
    """The subject's binary lacks a feature that the variant needs."""


@dataclasses.dataclass
class ClusterSubject:
    """A build and configuration of pipevol. `changes` holds fields of its FixtureSpec."""

    name: str
    changes: dict

    def is_applicable(self, _case, _variant):
        return True

    def run_trial(self, case, variant, load, pool):
        options = pool.options
        fields = {"binary": options.binary, "shard_count": options.shards}
        fields |= case.layout | self.changes
        fields["settings"] = (*options.settings, *fields.get("settings", ()))
        spec = FixtureSpec(encryption=variant["encryption"], storage=variant["storage"], **fields)
        for feature in OPTIONAL_FEATURES.keys() & variant.values():
            if not has_feature(spec.binary, feature):
                raise UnsupportedVariant(f"this build does not support {feature}")
        with pool.acquire_fixture(spec, case.needs_new_fixture) as fixture:
            fixture.prepare_trial(variant["frontend"])
            return case.measure(fixture, load)


@dataclasses.dataclass
class PeerSubject:
    """A running NBD server."""

    name: str
    uri: str
    is_filled: bool = False

    def is_applicable(self, case, variant):
        return case.supports_peers(variant)

    def run_trial(self, _case, _variant, load, pool):
        export = Export(pool.options.binary, self.uri, pool.options.size)
        if not self.is_filled:
            export.fill_range(export.size_bytes)
            self.is_filled = True
        return extract_metrics(export.run_load(load))


@dataclasses.dataclass
class ReferenceSubject:
    """A command that runs its own 4 KiB random writes, and prints its metrics as a JSON object."""

    name: str
    command: str

    def is_applicable(self, case, variant):
        return case.supports_references(variant)

    def run_trial(self, _case, variant, load, _pool):
        values = {"depth": load.queue_depth, "seconds": math.ceil(load.duration), **variant}
        arguments = [argument.format(**values) for argument in shlex.split(self.command)]
        metrics = json.loads(run_command(arguments, timeout_s=load.duration + 60))
        return {key: float(value) for key, value in metrics.items()}


def list_subjects(options):
    subjects = [ClusterSubject("pipevol", {})]
    if options.baseline:
        subjects.append(ClusterSubject("baseline", {"binary": options.baseline}))
    for key, value in options.compare:
        subjects.append(ClusterSubject(f"{key}={value}", {"settings": ((key, value),)}))
    for shard_count in options.compare_shards:
        subjects.append(ClusterSubject(f"{shard_count} shards", {"shard_count": shard_count}))
    subjects += [PeerSubject(*pair) for pair in options.peer]
    return subjects + [ReferenceSubject(*pair) for pair in options.reference]


@functools.cache
def has_feature(binary, feature):
    command, text = OPTIONAL_FEATURES[feature]
    return text in run_command([binary, *command, "--help"])
