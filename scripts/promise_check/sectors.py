"""Self-describing data. Each 512-byte sector repeats its write id and its own index.

A sector's *value* is that write id, ZERO or CORRUPT. An *image* is the values of a whole volume.
"""

import struct

SECTOR_SIZE = 512
SECTORS_PER_BLOCK = 8
SECTORS_PER_MIB = 2048
ZERO = 0
CORRUPT = -1

_PATTERN = struct.Struct("<II")
_REPEAT_COUNT = SECTOR_SIZE // _PATTERN.size
_ZERO_SECTOR = bytes(SECTOR_SIZE)


def encode_sectors(write_id, sectors):
    return b"".join([_PATTERN.pack(write_id, sector) * _REPEAT_COUNT for sector in sectors])


def parse_sector(content):
    """Returns (write id, sector index), or None if no write produced content."""
    write_id, sector = _PATTERN.unpack_from(content)
    is_valid = write_id and content == content[: _PATTERN.size] * _REPEAT_COUNT
    return (write_id, sector) if is_valid else None


def decode_sectors(data, first_sector):
    values = []
    for sector, offset in enumerate(range(0, len(data), SECTOR_SIZE), first_sector):
        content = data[offset : offset + SECTOR_SIZE]
        if parsed := parse_sector(content):
            values.append(parsed[0] if parsed[1] == sector else CORRUPT)
        else:
            values.append(ZERO if content == _ZERO_SECTOR else CORRUPT)
    return values


def get_block_sectors(first_block, block_count=1):
    return range(first_block * SECTORS_PER_BLOCK, (first_block + block_count) * SECTORS_PER_BLOCK)
