"""What a benchmark case is, and how it expands into variants."""

import dataclasses
import itertools
from collections.abc import Callable

from .load import BLOCK_BYTES, Load
from .load_cases import measure_load

# The first value of each dimension is its default.
DIMENSIONS = {
    "distribution": ("uniform", "zipf"),
    "frontend": ("nbd", "vhost-user-blk"),
    "encryption": ("plain", "tls"),
    "storage": ("tmpfs", "disk"),
}


@dataclasses.dataclass
class Case:
    name: str
    description: str
    load: Load
    # The dimensions whose other values also run by default.
    varied: tuple = ()
    measure: Callable = measure_load
    # Values of dimensions that replace their defaults, and values that no option changes.
    defaults: dict = dataclasses.field(default_factory=dict)
    fixed: dict = dataclasses.field(default_factory=dict)
    # Fields of the FixtureSpec.
    layout: dict = dataclasses.field(default_factory=dict)
    # By name, further fields of the FixtureSpec of a subject that runs alternately.
    comparisons: dict = dataclasses.field(default_factory=dict)
    needs_new_fixture: bool = False
    has_full_matrix: bool = False

    def list_variants(self, options):
        """Varies one dimension at a time, unless the full matrix is requested."""
        choices = {name: self._list_values(name, options) for name in DIMENSIONS}
        variants = [dict(zip(choices, values)) for values in itertools.product(*choices.values())]
        if options.full_matrix or self.has_full_matrix:
            return variants
        return [
            variant
            for variant in variants
            if sum(value != choices[name][0] for name, value in variant.items()) <= 1
        ]

    def supports_peers(self, variant):
        is_default = all(variant[name] == DIMENSIONS[name][0] for name in list(DIMENSIONS)[1:])
        return is_default and self.measure is measure_load and not self.layout | self.comparisons

    def supports_references(self, variant):
        load = self.load
        signature = (load.workload, load.request_size, load.rate, variant["distribution"])
        is_plain_write = signature == ("write", BLOCK_BYTES, None, "uniform")
        return is_plain_write and self.supports_peers(variant | {"storage": "tmpfs"})

    def _list_values(self, dimension, options):
        if dimension in self.fixed:
            return [self.fixed[dimension]]
        default = self.defaults.get(dimension, DIMENSIONS[dimension][0])
        others = DIMENSIONS[dimension] if dimension in self.varied else ()
        return list(dict.fromkeys(getattr(options, dimension) or [default, *others]))
