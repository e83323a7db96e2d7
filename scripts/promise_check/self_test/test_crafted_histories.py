"""Pairs of legal and illegal histories that differ in one detail."""

import math
import unittest

from ..history import Exemption, History, Kind, Operation, Outcome
from ..history_checker import (
    check_equal_images,
    find_data_violations,
    find_loss_violations,
    find_reply_violations,
)
from ..promises import Promise, Violation
from ..sectors import CORRUPT, ZERO, decode_sectors, encode_sectors


def make_write(value, start, end, sectors=range(8), outcome=Outcome.OK, **fields):
    kind = Kind.WRITE if value else Kind.TRIM
    return Operation(kind, sectors, value=value, start=start, end=end, outcome=outcome, **fields)


def make_read(values, start, end, first_sector=0, kind=Kind.READ):
    sectors = range(first_sector, first_sector + len(values))
    return Operation(kind, sectors, start=start, end=end, outcome=Outcome.OK, read_values=values)


def make_flush(start, end, outcome=Outcome.OK):
    return Operation(Kind.FLUSH, start=start, end=end, outcome=outcome)


class CraftedHistoryTest(unittest.TestCase):
    def assert_promises(self, violations, *expected):
        self.assertEqual({violation.promise for violation in violations}, set(expected))

    def assert_data(self, operations, *expected, initial_image=()):
        self.assert_promises(find_data_violations(History(initial_image, operations)), *expected)

    def assert_loss(self, operations, image, *expected, durable_before=math.inf):
        violations = find_loss_violations(History([], operations), image, durable_before)
        self.assert_promises(violations, *expected)

    def test_old_value_is_legal_only_during_the_next_mutation(self):
        for old, new in ((1, 2), (1, ZERO), (ZERO, 2)):
            writes = [make_write(old, 0, 1), make_write(new, 2, 4)]
            self.assert_data([*writes, make_read([old] * 8, 3, 6)])
            self.assert_data([*writes, make_read([old] * 8, 5, 6)], Promise.LINEARIZABLE)

    def test_value_cannot_return_after_a_newer_one_was_read(self):
        for new in (2, ZERO):
            operations = [make_write(1, 0, 1), make_write(new, 2, 9), make_read([new] * 8, 3, 5)]
            self.assert_data([*operations, make_read([1] * 8, 4, 7)])
            self.assert_data([*operations, make_read([1] * 8, 6, 7)], Promise.LINEARIZABLE)

    def test_write_reaches_all_sectors_of_a_block_at_once(self):
        operations = [make_write(1, 0, 9, range(16)), make_read([1], 1, 2)]
        self.assert_data([*operations, make_read([ZERO], 3, 4, first_sector=8)])
        self.assert_data([*operations, make_read([ZERO], 3, 4, 7)], Promise.LINEARIZABLE)

    def test_mixed_block_needs_a_partial_write(self):
        for value in (2, ZERO):
            operations = [make_write(1, 0, 9), make_read([value] * 4 + [1] * 4, 1, 2)]
            self.assert_data([*operations, make_write(value, 0, 9, range(4))])
            self.assert_data([*operations, make_write(value, 0, 9)], Promise.WHOLE_BLOCKS)

    def test_concurrent_partial_writes_both_remain(self):
        writes = [make_write(1, 0, 1, range(1)), make_write(2, 0, 1, range(1, 2))]
        self.assert_data([*writes, make_read([1, 2], 2, 3)])
        self.assert_data([*writes, make_read([ZERO, 2], 2, 3)], Promise.LINEARIZABLE)

    def test_value_must_come_from_this_volume(self):
        self.assert_data([make_read([7] * 8, 0, 1)], initial_image=[7] * 8)
        self.assert_data([make_read([7] * 8, 0, 1)], Promise.WHOLE_BLOCKS)

    def test_damaged_and_misplaced_sectors_decode_as_corrupt(self):
        data = encode_sectors(5, [3, 3]) + bytes(512) + encode_sectors(5, [6])[:-1] + b"x"
        self.assertEqual(decode_sectors(data, 3), [5, CORRUPT, ZERO, CORRUPT])

    def test_failed_write_may_replace_only_a_write_from_before_its_failure(self):
        for outcome in (Outcome.ABANDONED, Outcome.EIO, Outcome.DISCONNECTED):
            for value in (1, ZERO):
                failed = [make_write(value, 0, 2, outcome=outcome), make_read([value] * 8, 5, 6)]
                self.assert_data([*failed, make_write(2, 1, 4)])
                self.assert_data([*failed, make_write(2, 3, 4)], Promise.FENCED_WRITES)

    def test_snapshot_is_one_cut_across_blocks(self):
        writes = [make_write(1, 1, 2), make_write(2, 3, 4, range(8, 16))]
        for values, expected in (((1, ZERO), ()), ((ZERO, 2), [Promise.SNAPSHOTS])):
            snapshot = make_read([values[0]] * 8 + [values[1]] * 8, 0, 9, kind=Kind.SNAPSHOT)
            self.assert_data([*writes, snapshot], *expected)

    def test_power_loss_keeps_flushed_and_fua_writes(self):
        first, second, old_image = make_write(1, 0, 1), make_write(2, 2, 4), [1] * 8
        self.assert_loss([first, second, make_flush(3, 6)], old_image)
        self.assert_loss([first, second, make_flush(3, 6)], [ZERO] * 8, Promise.DURABLE)
        self.assert_loss([first, second, make_flush(5, 6, Outcome.EIO)], old_image)
        self.assert_loss([first, second, make_flush(5, 6)], old_image, Promise.DURABLE)
        self.assert_loss([first, second, make_flush(5, 6)], old_image, durable_before=5.5)
        self.assert_loss([first, make_write(2, 2, 4, is_fua=True)], old_image, Promise.DURABLE)
        self.assert_loss([first, second], [1] * 4 + [2] * 4, Promise.WHOLE_BLOCKS)

    def test_late_reply_is_reported(self):
        self.assert_promises(find_reply_violations([make_write(1, 0, 4, deadline=5)], []))
        late_write = make_write(1, 0, 6, deadline=5)
        self.assert_promises(find_reply_violations([late_write], []), Promise.ONE_REPLY)

    def test_error_needs_a_matching_exemption(self):
        writes = [make_write(1, 2, 3, outcome=Outcome.EIO)]
        matching = Exemption((Outcome.EIO,), (Kind.WRITE,), 0)
        self.assert_promises(find_reply_violations(writes, [matching]))
        others = [
            Exemption((Outcome.EIO,), (Kind.WRITE,), 0, 1),
            Exemption((Outcome.EIO,), (Kind.READ,), 0),
            Exemption((Outcome.ENOSPC,), (Kind.WRITE,), 0),
        ]
        self.assert_promises(find_reply_violations(writes, others), Promise.NO_ERROR)

    def test_different_images_are_reported(self):
        check_equal_images([1, 2], [1, 2], Promise.IDENTICAL, "image")
        for image in ([1, 3], [1]):
            with self.assertRaises(Violation):
                check_equal_images([1, 2], image, Promise.IDENTICAL, "image")
