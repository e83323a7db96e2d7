"""A Linux guest under QEMU's software emulation, driven through its serial console."""

import contextlib
import os
import re
import shutil
import subprocess
from pathlib import Path

from .checks import require_condition
from .commands import BackgroundCommand, HarnessError, run_command, wait_until
from .options import TARGET_DIRECTORY
from .results import report_progress

QEMU = "qemu-system-x86_64"
GUEST_PROGRAMS = {QEMU: "qemu-system-x86", "busybox": "busybox-static"}
KERNEL_OPTION = (
    "--kernel",
    Path,
    "/vmlinuz",
    "the guest's ROOT/boot/vmlinuz-VERSION, or a link to it",
)
# tools.sh unpacks packages here.
UNPACKED_ROOT = TARGET_DIRECTORY / "tools/root"
KERNEL_ARGUMENTS = "console=ttyS0 quiet panic=-1 no_timer_check cryptomgr.notests"
STEP_TIMEOUT_S = 600
MODULE_PATTERN = r"(virtio(_ring|_pci.*|_blk|_net)?|(net_)?failover|nbd|xfs|libcrc32c|crc32c_generic|loop|overlay)\.ko.*"
CONSOLE_TAIL_LENGTH = 1500


class Guest:
    def __init__(self, qemu, console_input, console_log_path):
        self.qemu = qemu
        self._console_input = console_input
        self._console_log_path = console_log_path
        self._step_index = 0

    def wait_for_boot(self):
        self._wait_for_step("boot")

    def run_step(self, call):
        """Calls a function of the guest's steps, and returns its output."""
        report_progress(f"guest: {call:.100}")
        self._step_index += 1
        self._console_input.write(f"{self._step_index} {call}\n".encode())
        return self._wait_for_step(call)

    def power_off(self):
        self._console_input.write(b"0 poweroff -f\n")
        self.qemu.wait_for_output()

    def _wait_for_step(self, call):
        def find_result():
            self.qemu.check_running()
            pattern = rf"step {self._step_index} (passed|failed): (.*?);"
            return re.search(pattern, self._read_console(), re.DOTALL)

        try:
            result = wait_until(find_result, f"the guest completes {call}", STEP_TIMEOUT_S, 0.2)
            require_condition(result[1] == "passed", f"{call} failed in the guest")
        except HarnessError as error:
            raise HarnessError(f"{error}\n{self._read_console()[-CONSOLE_TAIL_LENGTH:]}") from None
        return result[2]

    def _read_console(self):
        return self._console_log_path.read_text(errors="replace")


@contextlib.contextmanager
def boot_guest(directory, kernel_path, device_arguments, steps_path, programs, memory="256M"):
    """steps_path defines shell functions. programs maps guest paths to the host's programs."""
    initramfs_path = build_initramfs(directory, kernel_path, steps_path, programs)
    with start_qemu(directory, kernel_path, initramfs_path, device_arguments, memory) as guest:
        guest.wait_for_boot()
        yield guest


@contextlib.contextmanager
def start_qemu(directory, kernel_path, initramfs_path, device_arguments, memory):
    """The console's files are in directory."""
    # QEMU's pipe backend reads console.in and writes console.out.
    os.mkfifo(directory / "console.in")
    (directory / "console.out").touch()
    arguments = [QEMU, "-nodefaults", "-no-reboot", "-display", "none", "-accel", "tcg"]
    arguments += ["-smp", 2, "-m", memory, "-machine", "q35,memory-backend=memory"]
    arguments += ["-object", f"memory-backend-memfd,id=memory,size={memory},share=on"]
    arguments += ["-serial", f"pipe:{directory}/console"]
    arguments += ["-kernel", kernel_path, "-initrd", initramfs_path]
    arguments += ["-append", KERNEL_ARGUMENTS]
    with open(directory / "console.in", "r+b", buffering=0) as console_input:
        with BackgroundCommand(arguments + device_arguments) as qemu:
            yield Guest(qemu, console_input, directory / "console.out")


def get_initramfs_root(directory):
    return directory / "initramfs-root"


def build_initramfs(directory, kernel_path, steps_path, programs):
    root = get_initramfs_root(directory)
    for name in ("bin", "dev", "modules", "mnt", "proc", "sys", "tmp", "usr/sbin"):
        (root / name).mkdir(parents=True)
    shutil.copy(Path(__file__).with_name("guest-init"), root / "init")
    shutil.copy(steps_path, root / "steps.sh")
    for guest_path, program in ({"bin/busybox": "busybox"} | programs).items():
        copy_program(program, root, guest_path)
    for path in get_module_directory(kernel_path).rglob("*.ko*"):
        if re.fullmatch(MODULE_PATTERN, path.name):
            shutil.copy(path, root / "modules")
    run_command(["sh", "-c", "find . | busybox cpio -o -H newc > ../initramfs"], cwd=root)
    return directory / "initramfs"


def copy_program(program, root, guest_path):
    """Copies the program and its shared libraries. ldd fails on a static program."""
    directories = [UNPACKED_ROOT / name for name in ("bin", "sbin", "usr/bin", "usr/sbin")]
    path = shutil.which(program, path=":".join(map(str, [*directories, os.environ["PATH"]])))
    shutil.copy(path, root / guest_path)
    patterns = ("lib/*-linux-gnu*", "usr/lib/*-linux-gnu*", "usr/lib/*/ceph")
    library_path = ":".join(str(path) for glob in patterns for path in UNPACKED_ROOT.glob(glob))
    environment = os.environ | {"LD_LIBRARY_PATH": library_path}
    dependencies = subprocess.run(["ldd", path], capture_output=True, text=True, env=environment)
    for library in re.findall(r"(/\S+) \(0x", dependencies.stdout):
        destination = root / library.removeprefix(str(UNPACKED_ROOT)).lstrip("/")
        destination.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(library, destination)


def get_module_directory(kernel_path):
    """Maps ROOT/boot/vmlinuz-VERSION to ROOT/lib/modules/VERSION."""
    path = kernel_path.resolve()
    return path.parent.parent / "lib/modules" / path.name.removeprefix("vmlinuz-")


def find_missing_kernel(kernel_path):
    """Returns a requirement for exit_unless_installed, or none if the kernel is complete."""
    if kernel_path.is_file() and get_module_directory(kernel_path).is_dir():
        return {}
    return {f"--kernel {kernel_path} with its modules": "linux-image-cloud-amd64"}


def format_vhost_arguments(name, socket_path):
    version = re.search(r"version (\d+)\.(\d+)", run_command([QEMU, "--version"])).groups()
    reconnect = "reconnect-ms=1000" if tuple(map(int, version)) >= (9, 2) else "reconnect=1"
    chardev = f"socket,id={name},path={socket_path.replace(',', ',,')},{reconnect}"
    return ["-chardev", chardev, "-device", f"vhost-user-blk-pci,chardev={name}"]
