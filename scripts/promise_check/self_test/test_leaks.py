"""The search for plaintext and keys finds each form of them, and nothing else."""

import base64
import json
import random
import tempfile
import unittest
from pathlib import Path

from ..leak_checker import ZSTD_MAGIC, find_leaks
from ..sectors import encode_sectors

WRITTEN_SECTORS = {300: range(8, 16)}
SECTOR = encode_sectors(300, [9])
KEY = random.Random(1).randbytes(64)


class LeakTest(unittest.TestCase):
    def count_leaks(self, content: bytes, name: str = "file", offset: int = 0) -> int:
        with tempfile.TemporaryDirectory() as directory:
            path = Path(directory) / name
            path.parent.mkdir(exist_ok=True)
            with path.open("wb") as file:
                file.seek(offset)
                file.write(content)
            return len(list(find_leaks([path], WRITTEN_SECTORS, [KEY])))

    def test_sector_is_found_at_any_offset_and_after_a_hole(self) -> None:
        for offset in (*range(0, 300, 7), (8 << 20) + 3):
            self.assertEqual(self.count_leaks(SECTOR, offset=offset), 1, offset)

    def test_printed_sector_is_found_in_a_log(self) -> None:
        for text in (str(list(SECTOR)), repr(SECTOR), SECTOR.hex()):
            self.assertEqual(self.count_leaks(f"data={text}".encode(), "log"), 1, text)

    def test_unencrypted_backup_object_is_found(self) -> None:
        self.assertEqual(self.count_leaks(b"header" + ZSTD_MAGIC, "objects/pack"), 1)

    def test_each_half_of_a_key_is_found_in_each_encoding(self) -> None:
        for half in KEY[:32], KEY[32:]:
            texts = json.dumps(list(half), separators=(",", ":")), str(list(half)), half.hex()
            encoded = [base64.b64encode(bytes(shift) + half) for shift in range(3)]
            for content in (half, *(text.encode() for text in texts), *encoded):
                self.assertEqual(self.count_leaks(content), 1, content)

    def test_other_contents_are_no_leak(self) -> None:
        for content in (b"\xff" * 4096, encode_sectors(300, [16]), random.Random(2).randbytes(1 << 16)):
            self.assertEqual(self.count_leaks(content), 0)
