"""What clients sent and received. All times are from time.monotonic()."""

import dataclasses
import enum
import itertools
import math

from .sectors import ZERO

Kind = enum.Enum("Kind", "READ WRITE TRIM WRITE_ZEROES FLUSH SNAPSHOT")
MUTATION_KINDS = (Kind.WRITE, Kind.TRIM, Kind.WRITE_ZEROES)


class Outcome(enum.Enum):
    OK = enum.auto()
    EIO = enum.auto()
    ENOSPC = enum.auto()
    OTHER_ERROR = enum.auto()
    # The client closed the connection first.
    ABANDONED = enum.auto()
    # The server closed the connection first.
    DISCONNECTED = enum.auto()
    UNANSWERED = enum.auto()


@dataclasses.dataclass(slots=True, eq=False)
class Operation:
    kind: Kind
    sectors: range = range(0)
    is_fua: bool = False
    # What a mutation stores: a write id that is unique in the episode, or ZERO.
    value: int = ZERO
    # Taken before the first byte is sent.
    start: float = math.inf
    # Taken after the reply or the close.
    end: float = math.inf
    deadline: float = math.inf
    outcome: Outcome = Outcome.UNANSWERED
    read_values: list | None = None
    connection_id: int = 0

    def __str__(self):
        text = f"{self.kind.name}{' FUA' * self.is_fua}"
        text += f" id={self.value}" if self.value else ""
        text += f" sectors={self.sectors.start}+{len(self.sectors)} connection={self.connection_id}"
        text += f" time={self.start:.6f}..{self.end:.6f} {self.outcome.name}"
        if self.read_values and len(self.read_values) <= 256:
            runs = itertools.groupby(self.read_values)
            text += " values=" + ",".join(f"{value}x{len(list(run))}" for value, run in runs)
        return text


@dataclasses.dataclass
class History:
    """The operations since a known image. A revert or a permitted loss starts a new history."""

    # Sectors past its end are ZERO.
    initial_image: list = dataclasses.field(default_factory=list)
    operations: list = dataclasses.field(default_factory=list)


@dataclasses.dataclass
class Exemption:
    """Operations of these kinds that overlap start..end may have these outcomes.

    UNANSWERED also permits a reply after the deadline.
    """

    outcomes: tuple
    kinds: tuple
    start: float
    end: float = math.inf

    def covers_operation(self, operation, outcome):
        overlaps = operation.start <= self.end and self.start <= operation.end
        return overlaps and outcome in self.outcomes and operation.kind in self.kinds
