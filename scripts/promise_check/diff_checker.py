"""Compares `pipevol snapshot diff` with the images that reads of the two snapshots gave."""

import itertools
from collections.abc import Iterator
from typing import Any

from .episode import Context
from .promises import Promise, Violation
from .sectors import SECTOR_SIZE, SECTORS_PER_BLOCK, ZERO, get_block_sectors
from .volume import RecordedVolume

BLOCK_BYTES = SECTOR_SIZE * SECTORS_PER_BLOCK
MAX_PAIR_COUNT = 4
EMPTY_BLOCK = [ZERO] * SECTORS_PER_BLOCK


def check_snapshot_diffs(context: Context, volume: RecordedVolume) -> None:
    """Checks a sample of the pairs of snapshots. Each must have been read."""
    pairs = context.shuffle_items(list(itertools.permutations(volume.snapshots, 2)))
    for names in pairs[:MAX_PAIR_COUNT]:
        images = [volume.snapshots[name].operation.read_values for name in names]
        diff = context.cluster.run_json_command("snapshot", "diff", *names)
        context.count_mechanism("snapshot diff")
        for problem in find_diff_problems(images[0], images[1], diff["ranges"]):
            raise Violation(Promise.DIFFS, f"diff of {names[0]} and {names[1]}: {problem}")


def find_diff_problems(
    first_image: list[int], second_image: list[int], ranges: list[dict[str, Any]]
) -> Iterator[str]:
    block_count = len(second_image) // SECTORS_PER_BLOCK
    is_zero_by_block = {
        offset // BLOCK_BYTES: item["is_zero"]
        for item in ranges
        for offset in range(item["offset"], item["offset"] + item["length"], BLOCK_BYTES)
    }
    if max(is_zero_by_block, default=0) >= block_count:
        yield "a range ends after the second snapshot"
    for index in range(block_count):
        sectors = get_block_sectors(index)
        first = first_image[sectors.start : sectors.stop] or EMPTY_BLOCK
        second = second_image[sectors.start : sectors.stop]
        if index not in is_zero_by_block:
            if first != second:
                yield f"block {index} is not listed, but changes from {first} to {second}"
        elif is_zero_by_block[index] and second != EMPTY_BLOCK:
            yield f"block {index} is listed as zero, but has {second}"
        # Write ids are unique, so only a write of zeros can leave a block's bytes as they were.
        elif first == second and ZERO not in second:
            yield f"block {index} is listed, but has {second} in both"
