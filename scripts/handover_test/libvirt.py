"""`virsh migrate --live` between two unprivileged libvirt daemons, with a guest on both frontends."""

import argparse
import contextlib
import os
import uuid
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import parse_qs, urlsplit
from xml.sax.saxutils import escape, quoteattr

from harness import (
    BackgroundCommand,
    TemporaryCluster,
    report_progress,
    run_command,
    wait_until,
)
from harness.guest_machine import KERNEL_ARGUMENTS, Guest, build_initramfs

from .guest import DISKS, PROGRAMS, STEPS_PATH, parse_guest_output
from .migration import (
    FRONTENDS,
    NODES,
    attach_destination,
    degrade_volumes,
    wait_for_move,
)
from .rounds import FIO_ARGUMENTS

DOMAIN_NAME = "guest"
DOMAIN_TEMPLATE = """<domain type="qemu">
  <name>{name}</name>
  <uuid>5c1d7a52-6b0e-4f43-9a57-0f6f1c3b8e21</uuid>
  <memory unit="MiB">512</memory>
  <vcpu>2</vcpu>
  <memoryBacking><source type="memfd"/><access mode="shared"/></memoryBacking>
  <os>
    <type arch="x86_64" machine="q35">hvm</type>
    <kernel>{kernel}</kernel>
    <initrd>{initramfs}</initrd>
    <cmdline>{kernel_arguments}</cmdline>
  </os>
  <features><acpi/></features>
  <devices>
    <disk type="network">
      <driver name="qemu" type="raw" cache="none"/>
      <source protocol="nbd" name="nbd"><host transport="unix" socket={nbd_socket}/></source>
      <target dev="vda" bus="virtio"/>
      <serial>nbd</serial>
    </disk>
    <disk type="vhostuser">
      <driver name="qemu" type="raw"/>
      <source type="unix" path={vhost_socket}/>
      <target dev="vdb" bus="virtio"/>
    </disk>
    <serial type="pipe"><source path={console}/></serial>
    <controller type="usb" model="none"/>
    <memballoon model="none"/>
  </devices>
</domain>
"""


@dataclass
class Host:
    daemon: BackgroundCommand
    uri: str


def run_scenario(cluster: TemporaryCluster, options: argparse.Namespace) -> dict[str, float]:
    """Each round migrates the guest there and back."""
    uris = {
        name: cluster.create_volume(name, "32M", (), ["--node", NODES[0], "--frontend", frontend])
        for name, frontend in FRONTENDS.items()
    }
    degrade_volumes(cluster, list(FRONTENDS), options)
    initramfs_path = build_initramfs(cluster.directory, options.kernel, STEPS_PATH, PROGRAMS)
    with contextlib.ExitStack() as stack:
        hosts = [stack.enter_context(start_host(cluster.directory / f"h{i}")) for i in range(2)]

        def prepare_domain(index: int) -> tuple[Guest, Path]:
            directory = cluster.directory / f"domain-{index}"
            directory.mkdir()
            os.mkfifo(directory / "console.in")
            (directory / "console.out").touch()
            console_input = stack.enter_context(open(directory / "console.in", "r+b", buffering=0))
            xml_path = directory / "domain.xml"
            xml_path.write_text(format_domain(options.kernel, initramfs_path, directory, uris))
            daemon = hosts[index % 2].daemon
            return Guest(daemon, console_input, directory / "console.out"), xml_path

        guest, xml_path = prepare_domain(0)
        run_command(["virsh", "-c", hosts[0].uri, "create", xml_path])
        guest.wait_for_boot()
        for disk in FRONTENDS:
            guest.run_step(f"start_fio {disk} {' '.join(FIO_ARGUMENTS)}")
        for index in range(1, 2 * options.rounds + 1):
            node, source, destination = NODES[index % 2], hosts[1 - index % 2], hosts[index % 2]
            for name in FRONTENDS:
                uris[name] = attach_destination(cluster, name, node)
            guest, xml_path = prepare_domain(index)
            arguments = ["migrate", "--live", "--xml", xml_path, DOMAIN_NAME, destination.uri]
            arguments += ["--migrateuri", f"unix://{xml_path.with_name('incoming')}"]
            run_command(["virsh", "-c", source.uri, *arguments], timeout_s=300)
            for name in FRONTENDS:
                wait_for_move(cluster, name, node)
                guest.run_step(f"wait_for_writes {name}")
            report_progress(f"virsh has migrated the guest to {node}")
        outputs = {disk: guest.run_step(f"stop_fio {disk}") for disk in FRONTENDS}
    return {DISKS[disk]: parse_guest_output(output) for disk, output in outputs.items()}


def format_domain(
    kernel_path: Path, initramfs_path: Path, console_directory: Path, uris: dict[str, str]
) -> str:
    [nbd_socket] = parse_qs(urlsplit(uris["nbd"]).query)["socket"]
    return DOMAIN_TEMPLATE.format(
        name=DOMAIN_NAME,
        kernel=escape(str(kernel_path.resolve())),
        initramfs=escape(str(initramfs_path)),
        kernel_arguments=KERNEL_ARGUMENTS,
        nbd_socket=quoteattr(nbd_socket),
        vhost_socket=quoteattr(uris["vhost"]),
        console=quoteattr(str(console_directory / "console")),
    )


@contextlib.contextmanager
def start_host(directory: Path) -> Iterator[Host]:
    """libvirt migrates only between hosts that differ in name and id, so each daemon has its namespaces.

    Its guest ends with its process id namespace.
    """
    config_directory = directory / ".config/libvirt"
    config_directory.mkdir(parents=True)
    (config_directory / "libvirtd.conf").write_text(f'host_uuid = "{uuid.uuid4()}"\n')
    (config_directory / "qemu.conf").write_text('stdio_handler = "file"\nmax_core = 0\n')
    arguments = ["env", "-i", f"PATH={os.environ['PATH']}"]
    arguments += [f"HOME={directory}", f"XDG_RUNTIME_DIR={directory}"]
    arguments += ["unshare", "--map-user=1000", "--map-group=1000", "--keep-caps", "--uts"]
    arguments += ["--pid", "--mount-proc", "--kill-child"]
    start_daemon = 'hostname "$0" && exec setpriv --inh-caps=-all --ambient-caps=-all libvirtd'
    socket_path = directory / "libvirt/libvirt-sock"
    with BackgroundCommand([*arguments, "sh", "-c", start_daemon, directory.name]) as daemon:

        def is_listening() -> bool:
            daemon.check_running()
            return socket_path.exists()

        wait_until(is_listening, "libvirtd listens")
        yield Host(daemon, f"qemu+unix:///session?socket={socket_path}")
