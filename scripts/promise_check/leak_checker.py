"""Searches every file of a cluster for the plaintext and the keys of its encrypted volumes."""

import base64
import contextlib
import hmac
import json
import os
import re
import struct
import subprocess
import tomllib
from collections.abc import Iterable, Iterator
from pathlib import Path

from .episode import Context
from .history import Kind
from .promises import Promise, require_condition

# A sector at any offset of a file covers one aligned window of this size.
WINDOW_BYTES = 256
PATTERN_BYTES = 8
# A sector that is printed in decimal, in hexadecimal or with escapes repeats the text of its pattern.
PRINTED_SECTOR = re.compile(rb"(.{16,48})\1{15}")
WRAPPED_KEY = re.compile(r'sealed\\*":\s*\\*"([0-9a-f]{32}):([A-Za-z0-9+/=]+)')
ZSTD_MAGIC = b"\x28\xb5\x2f\xfd"


def compute_hmac(key: bytes, message: bytes) -> bytes:
    return hmac.digest(key, message, "sha256")


def unwrap_key(master_key: str, salt: str, sealed: str) -> bytes | None:
    """Follows docs/format.md and `RecordKey`. GCM encrypts in counter mode, from block 2."""
    record_key = compute_hmac(b"pipevol record key", master_key.encode())
    cipher_key = compute_hmac(record_key, f"secret key {salt}".encode())
    arguments = ["openssl", "enc", "-d", "-aes-256-ctr", "-K", cipher_key.hex(), "-iv", f"{2:032x}"]
    ciphertext = base64.b64decode(sealed)[:-16]
    text = subprocess.run(arguments, input=ciphertext, capture_output=True, check=True).stdout
    with contextlib.suppress(ValueError):
        return b"".join(map(bytes, json.loads(text)))
    return None


def list_encodings(key: bytes) -> list[bytes]:
    """Returns a part of each 32-byte half, as bytes, JSON, `Debug` output, hexadecimal and Base64."""
    encodings = []
    for half in (key[offset : offset + 32] for offset in range(0, len(key), 32)):
        part = half[:16]
        encodings += [part, part.hex().encode(), part.hex().upper().encode()]
        encodings += [separator.join(map(str, part)).encode() for separator in (",", ", ")]
        encodings += [base64.b64encode(half[shift : shift + 18]) for shift in range(3)]
    return encodings


def read_extents(path: Path) -> Iterator[bytes]:
    """Skips holes. A running node can delete the file."""
    with contextlib.suppress(FileNotFoundError), path.open("rb", buffering=0) as file:
        end = 0
        while True:
            try:
                start = os.lseek(file.fileno(), end, os.SEEK_DATA)
                end = os.lseek(file.fileno(), start, os.SEEK_HOLE)
            except OSError:
                return
            yield os.pread(file.fileno(), end - start, start)


def has_plaintext(content: bytes, written_sectors: dict[int, range]) -> bool:
    """written_sectors has the sectors of each write id."""
    for offset in range(0, len(content), WINDOW_BYTES):
        pattern = content[offset : offset + PATTERN_BYTES]
        if any(pattern) and content.startswith(pattern * (WINDOW_BYTES // PATTERN_BYTES), offset):
            for shift in range(PATTERN_BYTES):
                write_id, sector = struct.unpack_from("<II", pattern * 2, shift)
                if sector in written_sectors.get(write_id, ()):
                    return True
    return False


def has_printed_sector(log: bytes) -> bool:
    return any(PRINTED_SECTOR.search(line) for line in log.splitlines() if len(line) > 1024)


def find_leaks(
    paths: Iterable[Path], written_sectors: dict[int, range], keys: list[bytes]
) -> Iterator[str]:
    encodings = [encoding for key in keys for encoding in list_encodings(key)]
    for path in paths:
        for content in read_extents(path):
            if content.count(0) == len(content):
                continue
            if has_plaintext(content, written_sectors):
                yield f"{path} has plaintext"
            if path.name == "log" and has_printed_sector(content):
                yield f"{path} prints a sector"
            if "objects" in path.parts and ZSTD_MAGIC in content[:WINDOW_BYTES]:
                yield f"{path} is compressed, but not encrypted"
            if any(encoding in content for encoding in encodings):
                yield f"{path} has a key"


def list_data_keys(metadata_backup: Path, master_keys: list[str]) -> list[bytes]:
    wrapped_keys = set(WRAPPED_KEY.findall(metadata_backup.read_text()))
    keys = (unwrap_key(master, *wrapped) for wrapped in wrapped_keys for master in master_keys)
    return list(set(filter(None, keys)))


def require_no_leak(context: Context) -> None:
    """Covers the disks and their images, the staging rings, the metadata, the backups and the logs."""
    cluster = context.cluster
    config_paths = [cluster.directory / "nodes" / name / "config.toml" for name in cluster.managers]
    master_keys = tomllib.loads(config_paths[0].read_text())["credentials"]["master_keys"]
    data_keys = list_data_keys(cluster.back_up_metadata(), master_keys)
    require_condition(data_keys, Promise.ENCRYPTION, "no master key unwraps a key of the metadata")
    written_sectors = {
        operation.value: operation.sectors
        for volume in context.volumes
        for history in volume.histories
        for operation in history.operations
        if operation.kind is Kind.WRITE
    }
    paths = {path for root in cluster.list_directories() for path in root.rglob("*") if path.is_file()}
    config_paths.append(cluster.directory / "cluster.toml")
    all_keys = data_keys + list(map(bytes.fromhex, master_keys))
    leaks = [
        *find_leaks(paths.difference(config_paths), written_sectors, all_keys),
        *find_leaks(config_paths, written_sectors, data_keys),
    ]
    require_condition(not leaks, Promise.ENCRYPTION, "; ".join(leaks[:3]))
    context.count_mechanism("file searched for plaintext and keys", len(paths))
