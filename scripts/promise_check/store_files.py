"""All knowledge of the files in a replica node's data directory, from docs/format.md."""

from .sectors import SECTOR_SIZE, SECTORS_PER_BLOCK, parse_sector

PAGE_SIZE = 4096
INDEX_PAGE_MAGIC = b"PVEP"
BLOCKS_PER_INDEX_PAGE = 254
# A store has index pages once it has received this much.
CHECKPOINT_INTERVAL_MIB = 16


def list_store_files(data_directory):
    """Returns the files whose syncs `pipevol fault set --flush-stall` holds."""
    return sorted(path for path in data_directory.glob("volumes/*/*/*") if path.is_file())


def list_data_files(data_directory):
    return sorted(data_directory.glob("volumes/*/*/*.segment"))


def find_blocks(data_directory):
    """Yields (path, offset, block index, write id of the first sector) of each stored version."""
    for path, offset, page in _read_pages(list_data_files(data_directory)):
        if parsed := parse_sector(page[:SECTOR_SIZE]):
            yield path, offset, parsed[1] // SECTORS_PER_BLOCK, parsed[0]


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
