#!/usr/bin/env python3
"""Boots Linux through SeaBIOS and SYSLINUX from two clones of an imported qcow2 file. See journal/golden-images.md.

It needs the packages syslinux and mtools, and the kernel that scripts/test-guest unpacks.
"""

import argparse
import hashlib
import os
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "scripts"))
from harness.cluster import TemporaryCluster
from harness.commands import BackgroundCommand, exit_on_stop_signals, run_command
from harness.guest_machine import KERNEL_ARGUMENTS, QEMU, Guest, build_initramfs

MIB = 1 << 20
BOOT_MIB, PAYLOAD_MIB = 64, 20
STEPS = f"""
hash_payload() {{ dd if=/dev/vda bs=1M skip={BOOT_MIB} count={PAYLOAD_MIB} 2>/dev/null | sha256sum; }}
replace_marker() {{
    dd if=/dev/vda bs=1M skip={BOOT_MIB + PAYLOAD_MIB} count=1 2>/dev/null | tr -d '\\0'
    printf %s "$1" | dd of=/dev/vda bs=1M seek={BOOT_MIB + PAYLOAD_MIB} conv=fsync 2>/dev/null
}}
"""


def build_image(directory: Path, kernel: Path, payload: bytes) -> Path:
    raw, image = directory / "disk.raw", directory / "disk.qcow2"
    (directory / "steps.sh").write_text(STEPS)
    initramfs = build_initramfs(directory, kernel, directory / "steps.sh", {})
    config = f"default linux\nlabel linux\nkernel linux\nappend initrd=initrd {KERNEL_ARGUMENTS}\n"
    (directory / "config").write_text(config)
    run_command(["mformat", "-C", "-i", raw, "-t", BOOT_MIB, "-h", 64, "-s", 32, "::"])
    files = {"linux": kernel, "initrd": initramfs, "syslinux.cfg": directory / "config"}
    for name, path in files.items():
        run_command(["mcopy", "-i", raw, path, f"::{name}"])
    run_command(["syslinux", "--install", raw])
    with raw.open("r+b") as disk:
        disk.seek(BOOT_MIB * MIB)
        disk.write(payload)
    run_command(["qemu-img", "convert", "-c", "-f", "raw", "-O", "qcow2", raw, image])
    return image


def run_guest(directory: Path, uri: str, calls: list[str]) -> list[str]:
    os.mkfifo(directory / "console.in")
    (directory / "console.out").touch()
    arguments = [QEMU, "-nodefaults", "-no-reboot", "-display", "none", "-accel", "tcg"]
    arguments += ["-m", "256M", "-serial", f"pipe:{directory}/console"]
    arguments += ["-drive", f"file={uri},format=raw,if=virtio"]
    with (
        open(directory / "console.in", "r+b", buffering=0) as console_input,
        BackgroundCommand(arguments) as qemu,
    ):
        guest = Guest(qemu, console_input, directory / "console.out")
        guest.wait_for_boot()
        return [guest.run_step(call) for call in calls]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable", type=Path)
    parser.add_argument("--kernel", type=Path, default="target/tools/vmlinuz")
    options = parser.parse_args()
    exit_on_stop_signals()
    payload = os.urandom(PAYLOAD_MIB * MIB)
    with TemporaryCluster(options.executable) as cluster:
        image = build_image(cluster.directory, options.kernel, payload)
        cluster.run_command("image", "import", "linux", image)
        uris = {name: cluster.create_volume(name, "256M", ["--image", "linux"]) for name in "ab"}
        for name, expected_marker in [("a", ""), ("b", ""), ("a", "a"), ("b", "b")]:
            directory = Path(tempfile.mkdtemp(dir=cluster.directory))
            calls = ["hash_payload", f"replace_marker {name}"]
            digest, marker = run_guest(directory, uris[name], calls)
            assert digest.split()[0] == hashlib.sha256(payload).hexdigest(), digest
            assert marker == expected_marker, marker
            print(f"clone {name} has booted, with the marker {marker!r}", flush=True)


if __name__ == "__main__":
    main()
