"""Import and export of disk images with qemu-img."""

import itertools
import json
import random

from harness import report_progress, run_command
from harness.checks import expect_failure, require_condition
from harness.nbd import NbdClient

from .checks import check_flush_count, verify_replicas

MEBIBYTE = 1 << 20
SECTOR_BYTES = 512
# The image ends inside a 4 KiB block of the volume.
IMAGE_BYTES = 64 * MEBIBYTE + SECTOR_BYTES
SPARSE_EXTENT_COUNT = 32
MAX_EXTENT_BYTES = 128 * 1024
# An unaligned extent can occupy one more qcow2 cluster of 64 KiB.
MAX_SPARSE_BYTES = SPARSE_EXTENT_COUNT * (MAX_EXTENT_BYTES + 64 * 1024)


def list_programs():
    return {"qemu-img": "qemu-utils"}


def run_workload(cluster, options):
    generator = random.Random(options.seed)
    cases = list(itertools.product(("raw", "qcow2"), ("dense", "sparse")))
    for image_format, layout in cases:
        volume = f"{layout}-{image_format}"
        report_progress(f"importing and exporting a {layout} {image_format} image")
        reference_path = create_image(cluster.directory, layout, generator)
        image_path = cluster.directory / f"image.{image_format}"
        convert_image(reference_path, "raw", image_path, image_format)
        uri = create_filled_volume(cluster, volume)
        # -n uses the existing volume, and -W allows concurrent writes.
        convert_image(image_path, image_format, uri, "raw", "-n", "-W")
        check_flush_count(cluster, volume, 1)
        cluster.kill_nodes(*cluster.list_node_names())
        cluster.start_nodes()
        cluster.run_command("volume", "attach", volume)
        compare_image(reference_path, uri, "raw")
        if layout == "sparse":
            check_sparseness(uri)
        export_path = cluster.directory / f"export.{image_format}"
        convert_image(uri, "raw", export_path, image_format)
        compare_image(reference_path, export_path, image_format)
        verify_replicas(cluster, volume)
        cluster.delete_volume(volume)
    return {"image_count": len(cases)}


def run_negative_tests(cluster, options):
    reference_path = create_image(cluster.directory, "sparse", random.Random(options.seed))
    uri = create_filled_volume(cluster, "image")
    with expect_failure(r"\d+ allocated bytes"):
        check_sparseness(uri)
    convert_image(reference_path, "raw", uri, "raw", "-n")
    compare_image(reference_path, uri, "raw")
    with NbdClient(uri) as client:
        client.write_range(MEBIBYTE, b"corrupt")
    with expect_failure(r"Content mismatch at offset \d+"):
        compare_image(reference_path, uri, "raw")


def create_image(directory, layout, generator):
    path = directory / "reference.raw"
    with path.open("wb") as file:
        file.truncate(IMAGE_BYTES)
        if layout == "dense":
            file.write(generator.randbytes(IMAGE_BYTES))
        else:
            for _ in range(SPARSE_EXTENT_COUNT):
                file.seek(generator.randrange(IMAGE_BYTES - MAX_EXTENT_BYTES))
                file.write(generator.randbytes(generator.randint(1, MAX_EXTENT_BYTES)))
    return path


def create_filled_volume(cluster, volume):
    """Returns the URI of a volume with old data, which an import must erase. Sends no flush."""
    uri = cluster.create_volume(volume, IMAGE_BYTES, ["--shards", 2])
    with NbdClient(uri) as client:
        for index in range(IMAGE_BYTES // MEBIBYTE):
            client.write_range(index * MEBIBYTE, b"\xff" * MEBIBYTE)
    return uri


def convert_image(source, source_format, target, target_format, *flags):
    formats = ["-f", source_format, "-O", target_format]
    run_command(["qemu-img", "convert", *flags, *formats, source, target])


def compare_image(reference_path, image, image_format):
    run_command(["qemu-img", "compare", "-f", "raw", "-F", image_format, reference_path, image])


def check_sparseness(uri):
    extents = json.loads(run_command(["qemu-img", "map", "-f", "raw", "--output=json", uri]))
    allocated_bytes = sum(extent["length"] for extent in extents if extent["data"])
    require_condition(
        allocated_bytes <= MAX_SPARSE_BYTES,
        f"{uri} has {allocated_bytes} allocated bytes, expected at most {MAX_SPARSE_BYTES}",
    )
