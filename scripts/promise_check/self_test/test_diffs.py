"""Shows that the check of `snapshot diff` rejects each kind of wrong list."""

import unittest

from ..diff_checker import BLOCK_BYTES, find_diff_problems
from ..sectors import SECTORS_PER_BLOCK, ZERO


def list_problems(is_zero_by_block: dict[int, bool]) -> list[str]:
    """Block 0 stays, block 1 is rewritten, block 2 is trimmed, and block 3 is added."""
    first, second = (
        [value for value in values for _ in range(SECTORS_PER_BLOCK)]
        for values in ((1, 2, 3), (1, 4, ZERO, 5))
    )
    ranges = [
        {"offset": index * BLOCK_BYTES, "length": BLOCK_BYTES, "is_zero": is_zero}
        for index, is_zero in is_zero_by_block.items()
    ]
    return list(find_diff_problems(first, second, ranges))


class DiffTest(unittest.TestCase):
    def test_only_the_exact_list_is_accepted(self) -> None:
        exact = {1: False, 2: True, 3: False}
        self.assertEqual(list_problems(exact), [])
        for wrong, text in (
            ({1: False, 2: True}, "block 3 is not listed"),
            (exact | {1: True}, "block 1 is listed as zero"),
            (exact | {0: False}, "block 0 is listed"),
            (exact | {4: False}, "ends after the second snapshot"),
        ):
            (problem,) = list_problems(wrong)
            self.assertIn(text, problem)
