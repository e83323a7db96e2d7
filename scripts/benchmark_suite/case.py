"""What a benchmark case is, and how it expands into variants."""

import dataclasses
import itertools
from collections.abc import Callable

from .fixture import FixtureSpec
from .load import BLOCK_BYTES, Load
from .load_cases import measure_load
from .storage import STORAGE_KINDS

# The first value of each dimension is its default.
DIMENSIONS = {
    "distribution": ("uniform", "zipf"),
    "frontend": ("nbd", "vhost-user-blk"),
    "encryption": ("tls", "plain"),
    "storage": STORAGE_KINDS,
}


@dataclasses.dataclass
class Case:
    name: str
    description: str
    load: Load
    spec: FixtureSpec
    measure: Callable = measure_load
    # The dimensions whose other values also run by default.
    varied: tuple = ()
    # Values of dimensions that replace their defaults, and values that no option changes.
    defaults: dict = dataclasses.field(default_factory=dict)
    fixed: dict = dataclasses.field(default_factory=dict)
    # By name, changed fields of the FixtureSpec of a subject that runs alternately.
    comparisons: dict = dataclasses.field(default_factory=dict)
    # A function of disk_probe.py, which builds the fio jobs that correspond to the load.
    build_probe_jobs: Callable | None = None
    # Replaces `measure` for --model, which skips the case if this is None.
    measure_model: Callable | None = None
    supports_peers: bool = False
    needs_new_fixture: bool = False

    def list_variants(self, options):
        """Varies one dimension at a time, unless the full matrix is requested."""
        choices = {name: self._list_values(name, options) for name in DIMENSIONS}
        variants = [dict(zip(choices, values)) for values in itertools.product(*choices.values())]
        return [
            variant
            for variant in variants
            if options.full_matrix
            or sum(value != choices[name][0] for name, value in variant.items()) <= 1
        ]

    def build_spec(self, variant):
        return self.spec.replace_fields(
            encryption=variant["encryption"], storage=variant["storage"]
        )

    def supports_references(self, variant):
        load = self.load
        signature = (load.workload, load.request_size, load.rate, variant["distribution"])
        is_plain_write = signature == ("write", BLOCK_BYTES, None, "uniform")
        return is_plain_write and self.measure is measure_load and variant["frontend"] == "nbd"

    def _list_values(self, dimension, options):
        if dimension in self.fixed:
            return [self.fixed[dimension]]
        default = self.defaults.get(dimension, DIMENSIONS[dimension][0])
        others = DIMENSIONS[dimension] if dimension in self.varied and not options.quick else ()
        return list(dict.fromkeys(getattr(options, dimension) or [default, *others]))
