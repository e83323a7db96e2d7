"""All knowledge of the files in a replica node's data and witness directories, from docs/format.md."""

from .sectors import SECTOR_SIZE, SECTORS_PER_BLOCK, parse_sector

PAGE_SIZE = 4096
INDEX_PAGE_MAGIC = b"PVEP"
# A staging entry has a frame header too.
FRAME_MAGIC = b"PVJF"
MARKER_MAGIC = b"PVJM"
ENVELOPE_HEADER_BYTES = 12
# In every envelope, the checksum covers this byte.
PAYLOAD_OFFSET = ENVELOPE_HEADER_BYTES + 4
# The superblock, the manifests and the logs, by the index of the copy.
METADATA_FILE_NAMES = (
    ("0.manifest", "1.manifest", "2.manifest", "0.log", "1.log"),
    ("3.manifest", "4.manifest", "5.manifest", "2.log", "3.log"),
)
BLOCKS_PER_INDEX_PAGE = 254
# A store has index pages once it has received this much.
CHECKPOINT_INTERVAL_MIB = 16


def list_store_files(data_directory):
    """Returns the files whose syncs `pipevol fault set --flush-stall` holds."""
    return sorted(path for path in data_directory.glob("volumes/*/*/*") if path.is_file())


def list_data_files(data_directory):
    return sorted(data_directory.glob("volumes/*/*/*.segment"))


def list_volume_segments(data_directory, volume_id):
    return sorted(data_directory.glob(f"volumes/{volume_id}/*/*.segment"))


def list_journal_files(data_directory):
    return sorted(data_directory.glob("volumes/journal/*.journal"))


def list_metadata_files(data_directory, copy_index):
    """Returns one copy of each store's superblock, manifests and logs."""
    paths = list_store_files(data_directory)
    names = METADATA_FILE_NAMES[copy_index]
    return [path for path in paths if path.name in names and path.stat().st_size]


def get_identity_file(data_directory, copy_index):
    return data_directory / f"identity.{copy_index}"


def get_ring_file(witness_directory):
    """A node of these clusters has one disk."""
    (path,) = witness_directory.glob("*/staging")
    return path


def find_blocks(paths):
    """Yields (path, offset, block index, write id of the first sector) of each stored version."""
    for path, offset, page in _read_pages(paths):
        if parsed := parse_sector(page[:SECTOR_SIZE]):
            yield path, offset, parsed[1] // SECTORS_PER_BLOCK, parsed[0]


def find_frame_headers(data_directory, copy_index):
    """Yields (path, offset) of a checksummed byte in one copy of each journal frame's header."""
    for path, offset, page in _read_pages(list_journal_files(data_directory)):
        if page.startswith(FRAME_MAGIC):
            payload_bytes = int.from_bytes(page[8:ENVELOPE_HEADER_BYTES], "little")
            with path.open("rb") as file:
                file.seek(offset + ENVELOPE_HEADER_BYTES + payload_bytes - 1)
                later_copy_count = file.read(1)[0]
            if later_copy_count == 1 - copy_index:
                yield path, offset + PAYLOAD_OFFSET


def find_markers(data_directory, copy_index):
    """Yields (path, offset) of a checksummed byte in one copy of each of the four marker files."""
    for name in ("0.journal", "1.journal", "2.journal", "3.journal"):
        pages = _read_pages([data_directory / "volumes/journal" / name])
        copies = [(path, offset) for path, offset, page in pages if page.startswith(MARKER_MAGIC)]
        path, offset = copies[copy_index]
        yield path, offset + PAYLOAD_OFFSET


def find_staged_entries(ring_path):
    """Yields (path, offset) of a checksummed byte in the header of each entry of a staging ring."""
    for path, offset, page in _read_pages([ring_path]):
        if page.startswith(FRAME_MAGIC):
            yield path, offset + PAYLOAD_OFFSET


def find_index_pages(data_directory, shard_index):
    """Yields (path, offset) of a checksummed byte in each page of a shard's index entries."""
    paths = sorted(data_directory.glob(f"volumes/*/{shard_index}/*.index"))
    for path, offset, page in _read_pages(paths):
        if page.startswith(INDEX_PAGE_MAGIC):
            yield path, offset + 24


def _read_pages(paths):
    for path in paths:
        with path.open("rb") as file:
            while len(page := file.read(PAGE_SIZE)) == PAGE_SIZE:
                yield path, file.tell() - PAGE_SIZE, page
