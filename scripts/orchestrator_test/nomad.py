"""Nomad drives a volume's life cycle through the jobs in packaging/nomad."""

import argparse
import base64
import json
import re
import shutil
from pathlib import Path

from harness import HarnessError, report_progress, run_command, select_free_ports, wait_until
from harness.checks import require_condition
from harness.guest_machine import Guest, get_initramfs_root

from .guest import REPOSITORY, TIMEOUT_S, boot_node

PLUGIN_PROGRAMS = ["findmnt", "mount", "umount", "blkid", "blockdev", "mkfs.ext4", "resize2fs"]
REQUIRED_PROGRAMS = ["nomad", *PLUGIN_PROGRAMS]
JOB_DIRECTORY = REPOSITORY / "packaging/nomad"
TASK_PATH = Path(__file__).with_name("task.nomad.hcl")
WRITE_SCRIPT = "dd if=/dev/urandom of=/data/file bs=1M count=2; md5sum /data/file > /data/checksum"
READ_SCRIPT = "md5sum -c /data/checksum"
# The file system has 4 KiB blocks, and starts with fewer than 262,144.
GROWTH_SCRIPT = f"""
    {READ_SCRIPT}; touch /data/later; echo started
    until [ $(stat -f -c %b /data) -gt 400000 ]; do sleep 1; done
    {READ_SCRIPT}
"""


class Nomad:
    def __init__(self, directory: Path, port: int, guest: Guest) -> None:
        self.directory = directory
        self.guest = guest
        self._environment = {"NOMAD_ADDR": f"http://127.0.0.1:{port}", "HOME": str(directory)}

    def run(self, *arguments: object) -> str:
        return run_command([shutil.which("nomad"), *arguments], TIMEOUT_S, env=self._environment)

    def wait_for_output(self, pattern: str, *arguments: str) -> None:
        def has_match() -> bool:
            try:
                return bool(re.search(pattern, self.run(*arguments), re.DOTALL))
            except HarnessError:
                return False

        wait_until(has_match, f"nomad {' '.join(arguments)} shows {pattern}", TIMEOUT_S, 1)

    def start_plugins(self) -> None:
        self.guest.run_step("start_nomad")
        self.wait_for_output("ready", "node", "status")
        config_path = self.directory / "client.toml"
        config_path.write_bytes(base64.b64decode(self.guest.run_step("print_client_config")))
        self.run("var", "put", "nomad/jobs/pipevol-csi-controller", f"config=@{config_path}")
        for service in ("controller", "node"):
            self.run("job", "run", "-detach", JOB_DIRECTORY / f"csi-{service}.nomad.hcl")
        pattern = r"Controllers Healthy += 1.*Nodes Healthy += 1"
        self.wait_for_output(pattern, "plugin", "status", "pipevol")

    def create_volume(self, name: str, size: str, extra_line: str = "") -> None:
        """Expands the volume if it exists."""
        report_progress(f"nomad: volume {name} with {size}")
        text = (JOB_DIRECTORY / "volume.hcl").read_text()
        path = self.directory / "volume.hcl"
        path.write_text(text.replace('"db"', f'"{name}"').replace("1GiB", size) + extra_line)
        self.run("volume", "create", path)

    def start_task(self, volume: str, script: str) -> None:
        report_progress(f"nomad: task on volume {volume}")
        variables = ["-var", f"volume={volume}", "-var", f"script={script}"]
        self.run("job", "run", "-detach", *variables, TASK_PATH)

    def finish_task(self) -> None:
        """Waits for the task's success, and until Nomad has released its volume."""

        def find_final_status() -> str | None:
            for allocation in json.loads(self.run("job", "allocs", "-json", "task")):
                if allocation["ClientStatus"] in ("complete", "failed"):
                    return str(allocation["ClientStatus"])
            return None

        def is_released() -> bool:
            return all(volume["uri"] is None for volume in self.list_volumes())

        status = wait_until(find_final_status, "the task ends", TIMEOUT_S, 1)
        require_condition(status == "complete", "the task failed")
        wait_until(is_released, "every volume is detached", TIMEOUT_S, 3)
        require_condition(not json.loads(self.guest.run_step("list_devices")), "a device is left")
        self.run("job", "stop", "-purge", "task")

    def list_volumes(self) -> list[dict[str, object]]:
        return list(json.loads(self.guest.run_step("list_volumes")))


def run_scenario(directory: Path, options: argparse.Namespace) -> None:
    configs = get_initramfs_root(directory) / "etc"
    configs.mkdir(parents=True)
    shutil.copy("/etc/mke2fs.conf", configs)
    [port] = select_free_ports(1)
    # Some commands connect to a node's advertised address, which must therefore be valid on the host.
    advertise = f'advertise {{\n  http = "127.0.0.1:{port}"\n}}\n'
    (configs / "nomad.hcl").write_text(
        Path(__file__).with_name("nomad.hcl").read_text() + advertise
    )
    network_options = f",restrict=on,hostfwd=tcp:127.0.0.1:{port}-10.0.2.15:4646"
    with boot_node(directory, options, REQUIRED_PROGRAMS, network_options) as guest:
        nomad = Nomad(directory, port, guest)
        nomad.start_plugins()
        run_life_cycle(nomad)


def run_life_cycle(nomad: Nomad) -> None:
    nomad.create_volume("db", "1GiB")
    nomad.start_task("db", WRITE_SCRIPT)
    nomad.finish_task()
    nomad.run("volume", "snapshot", "create", "db", "monday")
    listing = nomad.run("volume", "snapshot", "list", "-plugin", "pipevol", "-verbose")
    require_condition("db@monday" in listing, f"the snapshot is not listed: {listing}")

    nomad.start_task("db", GROWTH_SCRIPT)
    nomad.guest.run_step("wait_for_task_output started")
    for service in ("controller", "node"):
        nomad.run("job", "restart", "-yes", f"pipevol-csi-{service}")
    nomad.create_volume("db", "2GiB")
    nomad.finish_task()

    nomad.create_volume("restored", "2GiB", 'snapshot_id = "db@monday"\n')
    nomad.start_task("restored", f"[ ! -e /data/later ]; {GROWTH_SCRIPT}")
    nomad.finish_task()

    nomad.run("volume", "snapshot", "delete", "pipevol", "db@monday")
    for name in ("db", "restored"):
        nomad.run("volume", "delete", name)
    require_condition(not nomad.list_volumes(), "a volume is left")
