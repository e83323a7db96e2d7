"""Builds the driver's image, and one of busybox for the test's pods."""

import argparse
import shutil
from pathlib import Path

from harness import report_progress, run_command

from .guest import REPOSITORY, TIMEOUT_S

DRIVER_REPOSITORY = "localhost/pipevol"
BUSYBOX_IMAGE = "localhost/busybox:test"
# It is also the image of each pod's sandbox, which must never exit.
BUSYBOX_CONTAINERFILE = """
FROM scratch
COPY busybox /bin/busybox
RUN ["/bin/busybox", "--install", "-s", "/bin"]
ENTRYPOINT ["sleep", "inf"]
"""


def build_images(directory: Path, output_directory: Path, options: argparse.Namespace) -> None:
    report_progress("building the package and the images")
    context = directory / "context"
    context.mkdir()
    output_directory.mkdir(parents=True)
    build_package = [REPOSITORY / "scripts/build-package", "--binary", options.binary]
    shutil.move(run_command(build_package, TIMEOUT_S).strip(), context)
    shutil.copy(str(shutil.which("busybox")), context)
    (context / "Containerfile").write_text(BUSYBOX_CONTAINERFILE)
    buildah = ["buildah", "--storage-driver=vfs", f"--root={directory}/storage"]
    buildah += [f"--runroot={directory}/run"]
    build = [
        *buildah,
        "build",
        "--isolation=chroot",
        f"--build-arg=BASE_IMAGE={options.base_image}",
    ]
    for index, (tag, path) in enumerate(
        [
            (f"{DRIVER_REPOSITORY}:test", REPOSITORY / "packaging/Containerfile"),
            (BUSYBOX_IMAGE, context / "Containerfile"),
        ]
    ):
        run_command([*build, f"--file={path}", f"--tag={tag}", context], TIMEOUT_S)
        archive = f"docker-archive:{output_directory}/{index}.tar:{tag}"
        run_command([*buildah, "push", tag, archive], TIMEOUT_S)
    shutil.rmtree(directory / "storage")
