"""Checks that the accesses to one 4 KiB block are linearizable.

Each access takes effect at one point of its window, earliest..latest. What the reads returned
narrows the windows, for all sectors of the block together. Each sector is then checked as a
register. Every reported violation is real. The check is complete for whole-block writes, which have
unique values; it can miss a violation that needs a search over concurrent trims or partial writes.
"""

import bisect
import collections
import dataclasses
import graphlib
import itertools
import math

from .history import Kind, Operation, Outcome
from .promises import Promise, Violation
from .sectors import SECTORS_PER_BLOCK, ZERO


@dataclasses.dataclass(slots=True, eq=False)
class Access:
    """The part of an operation that lies in one block. Bit n of a mask is the block's sector n."""

    operation: Operation
    mask: int
    earliest: float
    # Infinite for a mutation that is not known to have taken effect.
    latest: float
    # For a read, the mask of the sectors that had each value.
    value_masks: dict | None = None


@dataclasses.dataclass(slots=True)
class Version:
    """A sector held the value of `access` at or before first_time, and at or after last_time."""

    first_time: float
    last_time: float
    access: Access | None


NO_VERSION = Version(-math.inf, -math.inf, None)


class BlockChecker:
    def __init__(self, block_index, mutations, reads):
        self._block_index = block_index
        self._mutations = mutations
        self._reads = reads
        self._writes = {item.operation.value: item for item in mutations if item.operation.value}
        trims = (item for item in mutations if item.operation.value == ZERO)
        self._trims = sorted(trims, key=lambda trim: trim.earliest)

    def check_block(self):
        """Raises the first Violation."""
        predecessors = collections.defaultdict(dict)
        for read in self._reads:
            self._apply_read(read, predecessors)
        if predecessors:
            self._apply_write_order(predecessors)
        self._reads.sort(key=lambda read: read.earliest)
        masks = {mutation.mask for mutation in self._mutations}
        masks.update(mask for read in self._reads for mask in read.value_masks.values())
        # Sectors that are in the same masks have the same history.
        bits = (1 << sector for sector in range(SECTORS_PER_BLOCK))
        for bit in {tuple(bool(mask & bit) for mask in masks): bit for bit in bits}.values():
            self._check_sector(bit)

    def _apply_read(self, read, predecessors):
        """Narrows the windows, and notes each write that the read shows on top of another."""
        for value, mask in read.value_masks.items():
            if value == ZERO:
                continue
            write = self._writes.get(value)
            if not write or mask & ~write.mask:
                problem = f"no write stored value {value} there"
                self._raise_violation(Promise.WHOLE_BLOCKS, problem, read)
            if write.earliest > read.latest:
                problem = "a read returned a later write"
                self._raise_violation(Promise.LINEARIZABLE, problem, read, write)
            write.latest = min(write.latest, read.latest)
            read.earliest = max(read.earliest, write.earliest)
        for value, other_value in itertools.permutations(read.value_masks, 2):
            write = self._writes.get(value)
            if write and (replaced_mask := write.mask & read.value_masks[other_value]):
                if other_value == ZERO:
                    self._check_partial_trim(read, write, replaced_mask)
                else:
                    predecessors[self._writes[other_value]][write] = read

    def _check_partial_trim(self, read, write, zeroed_mask):
        visible_mask = read.value_masks[write.operation.value]
        end_index = bisect.bisect(self._trims, read.latest, key=lambda trim: trim.earliest)
        for index in reversed(range(end_index)):
            trim = self._trims[index]
            if not trim.mask & visible_mask and trim.latest >= write.earliest:
                zeroed_mask &= ~trim.mask
                if not zeroed_mask:
                    return
        self._raise_violation(Promise.WHOLE_BLOCKS, "part of a write reads as zeros", read, write)

    def _apply_write_order(self, predecessors):
        problem = "no order of the writes gives this mixture"
        try:
            order = list(graphlib.TopologicalSorter(predecessors).static_order())
        except graphlib.CycleError as error:
            cycle = error.args[1]
            read = predecessors[cycle[1]][cycle[0]]
            self._raise_violation(Promise.WHOLE_BLOCKS, problem, read, *cycle[1:])
        for write in order:
            for earlier, read in predecessors[write].items():
                write.earliest = max(write.earliest, earlier.earliest)
                if write.earliest > write.latest:
                    self._raise_violation(Promise.WHOLE_BLOCKS, problem, read, earlier, write)
        for write in reversed(order):
            for earlier in predecessors[write]:
                earlier.latest = min(earlier.latest, write.latest)

    def _check_sector(self, bit):
        observations = [
            (read, value)
            for read in self._reads
            for value, mask in read.value_masks.items()
            if mask & bit
        ]
        last_read_times = {value: read.earliest for read, value in observations if value}
        versions = [
            Version(
                mutation.latest,
                max(mutation.earliest, last_read_times.get(mutation.operation.value, -math.inf)),
                mutation,
            )
            for mutation in self._mutations
            if mutation.mask & bit
        ]
        zero_reads = [read for read, value in observations if value == ZERO]
        if zero_reads:
            self._check_zero_reads(bit, zero_reads, versions)
        sweep = VersionSweep(versions + [Version(r.latest, r.earliest, r) for r in zero_reads])
        for read, value in observations:
            if value != ZERO:
                write = self._writes[value]
                self._check_source(read, write, write.latest, sweep)

    def _check_zero_reads(self, bit, reads, versions):
        """Zeros name no trim, so each read is checked against the most favorable one."""
        trims = [trim for trim in self._trims if trim.mask & bit]
        start_times = [trim.earliest for trim in trims]
        latest_times = list(itertools.accumulate((trim.latest for trim in trims), max))
        last_ended_trims = list(
            itertools.accumulate(trims, lambda *pair: max(pair, key=lambda t: t.operation.end))
        )
        sweep = VersionSweep([version for version in versions if version.access.operation.value])
        for read in reads:
            index = bisect.bisect(start_times, read.latest) - 1
            if index < 0:
                self._raise_violation(Promise.LINEARIZABLE, "zeros without a trim", read)
            self._check_source(read, last_ended_trims[index], latest_times[index], sweep)

    def _check_source(self, read, source, source_latest, sweep):
        """No other version may lie between the mutation `source` and the read that returned it."""
        sweep.advance_to(read.earliest)
        promise, newer = Promise.LINEARIZABLE, sweep.last_sent_mutation
        if newer and newer.operation.start > source.operation.end:
            if source.operation.outcome is not Outcome.OK:
                promise = Promise.FENCED_WRITES
        elif (version := sweep.get_newest_version(source)).last_time > source_latest:
            newer = version.access
        else:
            return
        self._raise_violation(promise, "a read returned a replaced value", read, source, newer)

    def _raise_violation(self, promise, problem, read, *others):
        if read.operation.kind is Kind.SNAPSHOT:
            promise = Promise.SNAPSHOTS
        lines = "".join(f"\n    {access.operation}" for access in (read, *others))
        raise Violation(promise, f"block {self._block_index}: {problem}{lines}")


class VersionSweep:
    """Tracks the newest of the versions that a sector has held before a time that only grows."""

    def __init__(self, versions):
        self._remaining = sorted(versions, key=lambda version: -version.first_time)
        self._newest = self._second_newest = NO_VERSION
        self.last_sent_mutation = None

    def advance_to(self, time):
        while self._remaining and self._remaining[-1].first_time < time:
            version = self._remaining.pop()
            if version.last_time > self._newest.last_time:
                self._newest, self._second_newest = version, self._newest
            elif version.last_time > self._second_newest.last_time:
                self._second_newest = version
            access, previous = version.access, self.last_sent_mutation
            is_mutation = access.value_masks is None
            if is_mutation and (not previous or access.operation.start > previous.operation.start):
                self.last_sent_mutation = access

    def get_newest_version(self, excluded_access):
        return self._second_newest if self._newest.access is excluded_access else self._newest
