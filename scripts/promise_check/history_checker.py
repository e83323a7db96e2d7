"""Checks recorded histories. Each find_* function yields Violations."""

import collections
import math

from .block_checker import Access, BlockChecker
from .history import MUTATION_KINDS, History, Kind, Operation, Outcome
from .promises import Promise, Violation
from .sectors import SECTORS_PER_BLOCK, ZERO, get_block_sectors

INITIAL_TIME = -1


def find_reply_violations(operations, exemptions):
    def is_exempt(operation, outcome):
        return any(exemption.covers_operation(operation, outcome) for exemption in exemptions)

    for operation in operations:
        if operation.outcome is Outcome.UNANSWERED or operation.end > operation.deadline:
            if not is_exempt(operation, Outcome.UNANSWERED):
                limit_s = operation.deadline - operation.start
                yield Violation(Promise.ONE_REPLY, f"no reply within {limit_s:.1f} s: {operation}")
        if operation.outcome not in (Outcome.OK, Outcome.ABANDONED, Outcome.UNANSWERED):
            if not is_exempt(operation, operation.outcome):
                yield Violation(Promise.NO_ERROR, str(operation))


def find_data_violations(history):
    """Yields at most one violation for each block."""
    mutations, reads = collections.defaultdict(list), collections.defaultdict(list)
    start_times = {item.value: item.start for item in history.operations if item.value}
    for operation in history.operations:
        earliest = operation.start
        latest = operation.end if operation.outcome is Outcome.OK else math.inf
        if operation.kind is Kind.SNAPSHOT:
            # All blocks share one cut, which follows the start of each write that it contains.
            times = (start_times.get(value, earliest) for value in set(operation.read_values))
            earliest = min(max(earliest, *times), latest)
        for block_index, sectors, mask in split_into_blocks(operation.sectors):
            if operation.kind in MUTATION_KINDS:
                mutations[block_index].append(Access(operation, mask, earliest, latest))
            elif operation.outcome is Outcome.OK:
                offset = sectors.start - operation.sectors.start
                value_masks = group_values(operation.read_values[offset : offset + len(sectors)], mask)
                reads[block_index].append(Access(operation, mask, earliest, latest, value_masks))
    for block_index, block_reads in sorted(reads.items()):
        initial = list_initial_mutations(history.initial_image, block_index)
        try:
            BlockChecker(block_index, initial + mutations[block_index], block_reads).check_block()
        except Violation as violation:
            yield violation


def find_loss_violations(history, image, durable_before=math.inf):
    """Checks the image that a permitted loss left of history.

    Each block must be a whole version, no older than what was flushed before durable_before.
    """
    mutations = [item for item in history.operations if item.kind in MUTATION_KINDS]
    read = Operation(Kind.READ, range(len(image)), start=0, outcome=Outcome.OK, read_values=image)
    read.end = max((mutation.start for mutation in mutations), default=0)
    yield from find_data_violations(History(history.initial_image, [*mutations, read]))

    # For each sector, the last end of a mutation that could have stored its value.
    source_end_times = [INITIAL_TIME] * len(image)
    for mutation in mutations:
        for sector in mutation.sectors:
            if image[sector] == mutation.value:
                source_end_times[sector] = max(source_end_times[sector], mutation.end)
    for mutation in list_durable_mutations(history.operations, durable_before):
        for sector in mutation.sectors:
            if source_end_times[sector] < mutation.start:
                problem = f"sector {sector} has value {image[sector]}, older than the flushed"
                yield Violation(Promise.DURABLE, f"{problem} {mutation}")
                break


def check_equal_images(expected, actual, promise, description):
    if len(expected) != len(actual):
        raise Violation(promise, f"{description}: {len(actual)} sectors, expected {len(expected)}")
    if expected != actual:
        sectors = [index for index, value in enumerate(expected) if actual[index] != value]
        first = f"sector {sectors[0]} has {actual[sectors[0]]}, expected {expected[sectors[0]]}"
        raise Violation(promise, f"{description}: {len(sectors)} sectors differ; {first}")


def list_durable_mutations(operations, durable_before):
    done = [item for item in operations if item.outcome is Outcome.OK and item.end < durable_before]
    flush_start = max((item.start for item in done if item.kind is Kind.FLUSH), default=-math.inf)
    mutations = (item for item in done if item.kind in MUTATION_KINDS)
    return [mutation for mutation in mutations if mutation.is_fua or mutation.end < flush_start]


def split_into_blocks(sectors):
    """Yields (block index, the sectors in that block, their mask)."""
    start = sectors.start
    while start < sectors.stop:
        block_index, offset = divmod(start, SECTORS_PER_BLOCK)
        count = min(SECTORS_PER_BLOCK - offset, sectors.stop - start)
        yield block_index, range(start, start + count), ((1 << count) - 1) << offset
        start += count


def group_values(values, mask):
    """Returns the mask of each value, where values has one entry for each bit of mask."""
    if values.count(values[0]) == len(values):
        return {values[0]: mask}
    value_masks, lowest_bit = {}, mask & -mask
    for index, value in enumerate(values):
        value_masks[value] = value_masks.get(value, 0) | lowest_bit << index
    return value_masks


def list_initial_mutations(image, block_index):
    sectors = get_block_sectors(block_index)
    values = image[sectors.start : sectors.stop] or [ZERO] * SECTORS_PER_BLOCK
    accesses = []
    for value, mask in group_values(values, (1 << SECTORS_PER_BLOCK) - 1).items():
        operation = Operation(Kind.WRITE, sectors, value=value, outcome=Outcome.OK)
        operation.start = operation.end = INITIAL_TIME
        accesses.append(Access(operation, mask, INITIAL_TIME, INITIAL_TIME))
    return accesses
