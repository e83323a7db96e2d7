"""Compares the checker with a search over all orders, on small random histories of one block."""

import collections
import random
import unittest

from ..history import History, Kind, Outcome
from ..history_checker import find_data_violations
from ..sectors import ZERO
from .test_crafted_histories import make_read, make_write

SECTOR_COUNT = 3


def apply_write(state, write):
    return [write.value if sector in write.sectors else old for sector, old in enumerate(state)]


def has_legal_order(remaining, state):
    required = [operation for operation in remaining if operation.outcome is Outcome.OK]
    if not required:
        return True
    for first in remaining:
        if any(operation.end < first.start for operation in required):
            continue
        others = [operation for operation in remaining if operation is not first]
        if first.kind is Kind.READ:
            is_match = first.read_values == [state[sector] for sector in first.sectors]
            if is_match and has_legal_order(others, state):
                return True
        else:
            # A write that had failed before this one was sent can no longer replace it.
            others = [
                other
                for other in others
                if other.end > first.start or set(other.sectors).isdisjoint(first.sectors)
            ]
            if has_legal_order(others, apply_write(state, first)):
                return True
    return False


def generate_history(generator, has_partial_writes_and_trims):
    """Executes operations in order. Some reads return an older state, or a mixture of two."""
    operations, states = [], [[ZERO] * SECTOR_COUNT]
    for index in range(1, 9):
        start, end = 5 + index - generator.uniform(0, 2.5), 5 + index + generator.uniform(0, 2.5)
        sectors, value = range(SECTOR_COUNT), index
        if has_partial_writes_and_trims:
            sectors = range(*sorted(generator.sample(range(SECTOR_COUNT + 1), 2)))
            value = ZERO if generator.random() < 0.2 else index
        if generator.random() < 0.5:
            outcome = Outcome.ABANDONED if generator.random() < 0.2 else Outcome.OK
            operations.append(make_write(value, start, end, sectors, outcome))
            states.append(apply_write(states[-1], operations[-1]))
        else:
            sources = generator.choices(states[-3:], k=generator.choice((0, 1, 2))) or states[-1:]
            values = [generator.choice(sources)[sector] for sector in sectors]
            operations.append(make_read(values, start, end, sectors.start))
    return operations


def count_verdicts(history_count, has_partial_writes_and_trims):
    """Counts histories by (is legal, is accepted by the checker)."""
    generator, counts = random.Random(1), collections.Counter()
    for _ in range(history_count):
        operations = generate_history(generator, has_partial_writes_and_trims)
        is_accepted = not any(find_data_violations(History([], operations)))
        counts[has_legal_order(operations, [ZERO] * SECTOR_COUNT), is_accepted] += 1
    return counts


class ExhaustiveSearchTest(unittest.TestCase):
    def test_checker_is_exact_for_whole_writes(self):
        counts = count_verdicts(2000, has_partial_writes_and_trims=False)
        self.assertEqual(set(counts), {(True, True), (False, False)})

    def test_checker_is_sound_and_misses_little_with_partial_writes_and_trims(self):
        counts = count_verdicts(4000, has_partial_writes_and_trims=True)
        self.assertEqual(counts[True, False], 0)
        self.assertLess(counts[False, True], 0.05 * counts[False, False])
