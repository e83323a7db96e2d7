"""A temporary cluster whose processes, links, disks and metadata can fail."""

import concurrent.futures
import contextlib
import dataclasses
import itertools
import os
import signal
import tempfile
import time
import tomllib
from pathlib import Path

from fleet_test.etcd import EtcdCluster
from harness import BackgroundCommand, TemporaryCluster, report_progress, wait_until
from harness.cluster import create_temporary_directory

from . import disks, store_files
from .network import Network


@dataclasses.dataclass
class Topology:
    replica_count: int = 3
    controller_count: int = 1
    # Three managers on three etcd members, instead of one with its embedded store.
    uses_etcd: bool = False
    # Partitions need them.
    uses_proxies: bool = False
    uses_tls: bool = False
    # Gives each replica node its own tmpfs. The episode must set needs_mounts.
    disk_size_mib: int | None = None
    # Enables the journal on tmpfs too.
    needs_journal: bool = False
    # The further connections of each link, at any load. The previous release has none.
    channel_count: int = 0
    # The executable with which the nodes start, until FaultCluster.upgrade_nodes.
    old_binary: Path | None = None
    # Releases 0.1.0 and 0.2.0 have no such setting, and are upgraded all at once.
    has_boot_id_files: bool = True
    # Config keys by role or node.
    settings: dict = dataclasses.field(default_factory=dict)


@dataclasses.dataclass
class Restarts:
    """The names of the nodes that have had each fault."""

    killed: set = dataclasses.field(default_factory=set)
    rebooted: set = dataclasses.field(default_factory=set)
    # Their disks were replaced by an image, with or without a reboot.
    restored: set = dataclasses.field(default_factory=set)
    # By controller, a time at which the check saw that a handover had replaced its executable image.
    replacement_times: dict = dataclasses.field(default_factory=dict)
    # Of the last reboot.
    reboot_time: float = 0


class FaultCluster(TemporaryCluster):
    def __init__(self, options, topology, log_directory):
        def list_names(role, count):
            return [f"{role}-{number}" for number in range(1, count + 1)]

        self.topology = topology
        self.replicas = list_names("replica", topology.replica_count)
        self.controllers = list_names("controller", topology.controller_count)
        self.managers = list_names("manager", 3 if topology.uses_etcd else 1)
        self.nodes = self.managers + self.controllers + self.replicas
        self.network = Network(self._get_node_pids)
        self.etcd = None
        self._started_nodes = set()
        self._crashed_nodes = set()
        self._restart_records = []
        self._is_configured = False
        self._new_binary = Path(options.binary).resolve()
        self.old_nodes = set(self.nodes if topology.old_binary else ())
        self._resources = contextlib.ExitStack()
        arguments = ["--fault-injection", "--nodes", len(self.replicas)]
        arguments += ["--controllers", len(self.controllers), "--managers", len(self.managers)]
        arguments += ["--encrypt-loopback"] * topology.uses_tls
        binary = topology.old_binary or options.binary
        super().__init__(binary, options.data_dir, arguments, options.settings, log_directory)

    def __enter__(self):
        with self._resources:
            self._resources.callback(self.network.close)
            self._scratch_directory = create_temporary_directory(
                self._resources, self._parent_directory
            )
            if self.topology.uses_etcd:
                self.etcd = EtcdCluster(self._get_metadata_directory(), self._log_directory)
                self._resources.callback(self.etcd.kill_members)
                self.etcd.start_members()
                self._up_arguments += ["--etcd", ",".join(self.etcd.client_urls)]
            super().__enter__()
            self._resources.push(super().__exit__)
            self._resources = self._resources.pop_all()
        return self

    def __exit__(self, *_):
        self._resources.close()

    def run_logged_command(self, *arguments, **options):
        report_progress("pipevol " + " ".join(map(str, arguments)))
        return self.run_command(*arguments, **options)

    def get_disk_directory(self, node):
        """Returns the directory that holds a replica's or controller's state."""
        if self.topology.disk_size_mib and node in self.replicas:
            return self._scratch_directory / node
        return self.get_data_directory(node)

    def create_scratch_directory(self):
        return Path(tempfile.mkdtemp(dir=self._scratch_directory))

    def list_directories(self):
        """Returns those that hold the nodes' files, the disk images, the backups and etcd's data."""
        return self.directory, self.witness_directory, self._scratch_directory

    def get_witness_directory(self, node):
        """Returns the directory that holds a replica's witnesses and staging ring."""
        return self.witness_directory / node

    @contextlib.contextmanager
    def record_restarts(self):
        """Yields a Restarts, which receives the faults of the body."""
        self._restart_records.append(restarts := Restarts())
        yield restarts
        self._restart_records = [item for item in self._restart_records if item is not restarts]

    def list_crashed_nodes(self):
        """Returns the nodes that have exited without a signal from the episode."""
        self._crashed_nodes |= self._started_nodes - self._get_node_pids().keys()
        return sorted(self._crashed_nodes)

    def start_nodes(self, *names):
        if not self._is_configured:
            self._configure_nodes()
        report_progress(f"start {' '.join(names) or 'all nodes'}")
        self.list_crashed_nodes()
        # `up` runs each node from its own executable. The managers start first, the controllers last.
        ordered_names = self.managers + self.replicas + self.controllers
        ordered_names = [name for name in ordered_names if name in names or not names]
        for binary, group in itertools.groupby(ordered_names, self.get_node_binary):
            self.binary = binary
            super().start_nodes(*group)
        self.binary = self.get_node_binary(self.managers[0])
        self._started_nodes = set(self._get_node_pids())

    def spawn_node(self, name, timeout_s):
        """Starts one node during other faults, which can prevent its registration."""
        report_progress(f"start {name}")
        arguments = "up", "--data-dir", self.directory, "--detach", "--only", name
        try:
            with BackgroundCommand([self.get_node_binary(name), *arguments]) as command:
                command.wait_for_output(timeout_s)
        finally:
            self._started_nodes.update(filter(self.get_pid, [name]))

    def start_handover(self, name):
        """Returns the running command. It needs no manager."""
        report_progress(f"hand the clients of {name} over")
        config_path = self.directory / "nodes" / name / "config.toml"
        arguments = "controller", "--config", config_path, "--restart-process", self.get_pid(name)
        return BackgroundCommand([self.get_node_binary(name), *arguments])

    def read_image_id(self, name):
        """Returns addresses that the kernel randomizes at each `execve`, which keeps the process id."""
        return Path(f"/proc/{self.get_pid(name)}/auxv").read_bytes()

    def upgrade_nodes(self, *names):
        """Takes effect at each node's next start."""
        report_progress(f"upgrade {' '.join(names)}")
        self.old_nodes -= set(names)
        if not self.topology.has_boot_id_files:
            self._configure_boot_ids()
        self._configure_channels()

    def get_node_binary(self, name):
        return self.topology.old_binary if name in self.old_nodes else self._new_binary

    def signal_nodes(self, signal_number, *names):
        report_progress(f"{signal_number.name} {' '.join(names)}")
        self.list_crashed_nodes()
        if signal_number in (signal.SIGKILL, signal.SIGTERM):
            self._started_nodes -= set(names)
        if signal_number == signal.SIGKILL:
            for restarts in self._restart_records:
                restarts.killed.update(names)
        super().signal_nodes(signal_number, *names)

    def pause_nodes(self, *names):
        def is_paused(pid):
            with contextlib.suppress(OSError):
                paths = Path(f"/proc/{pid}/task").glob("*/stat")
                return all(") T " in path.read_text() for path in paths)

        self.signal_nodes(signal.SIGSTOP, *names)
        pids = list(filter(None, map(self.get_pid, names)))
        wait_until(lambda: all(map(is_paused, pids)), f"{names} are paused", interval_s=0.002)

    def resume_nodes(self, *names):
        self.signal_nodes(signal.SIGCONT, *names)

    @contextlib.contextmanager
    def confine_to_core(self, names, core):
        """Moves every thread of the nodes to one core, which two busy processes also use."""

        def set_affinity(cores):
            for pid in filter(None, map(self.get_pid, names)):
                with contextlib.suppress(OSError):
                    for path in Path(f"/proc/{pid}/task").iterdir():
                        with contextlib.suppress(ProcessLookupError):
                            os.sched_setaffinity(int(path.name), cores)

        report_progress(f"confine {' '.join(names)} to core {core}")
        with contextlib.ExitStack() as stack:
            for _ in range(2):
                # With its own session, each gets the share of a whole daemon.
                command = BackgroundCommand(["sh", "-c", "while :; do :; done"], start_new_session=True)
                os.sched_setaffinity(stack.enter_context(command).process.pid, {core})
            set_affinity({core})
            stack.callback(set_affinity, os.sched_getaffinity(0))
            yield

    def halt_hosts(self, *names, keeps_local_clients=False):
        """Kills the nodes and clears what a reboot clears: witnesses, staging rings and boot ids.

        Their disks lose nothing. A reboot would end the clients of a controller's Unix sockets, so
        with keeps_local_clients the controllers are only killed.
        """
        self.kill_nodes(*names)
        rebooted_nodes = set(names) - set(self.controllers if keeps_local_clients else ())
        report_progress(f"reboot {' '.join(sorted(rebooted_nodes))}")
        for restarts in self._restart_records:
            restarts.rebooted |= rebooted_nodes
            restarts.reboot_time = time.monotonic()
        for name in rebooted_nodes:
            disks.clear_directory(self.get_witness_directory(name))
            if name in self.controllers:
                self._change_node_boot_id(name)

    def wipe_disks(self, *names):
        self.halt_hosts(*names)
        report_progress(f"wipe {' '.join(names)}")
        for name in names:
            disks.clear_directory(self.get_disk_directory(name))

    def capture_disks(self, *names):
        """Returns a crash-consistent image of each node's disk. The nodes pause meanwhile."""
        self.pause_nodes(*names)
        images = {name: self._capture_directory(self.get_disk_directory(name)) for name in names}
        self.resume_nodes(*names)
        return images

    def restore_disks(self, images):
        """Kills the nodes and restores their images, without a reboot."""
        self.kill_nodes(*images)
        for restarts in self._restart_records:
            restarts.restored.update(images)
        for name, image in images.items():
            report_progress(f"restore {image.name} on {name}")
            disks.copy_directory(image, self.get_disk_directory(name))

    def set_disk_faults(self, names, *arguments, **options):
        """Sets the same faults on all named nodes at once. No arguments clears them."""

        def set_faults(name):
            verb = "set" if arguments else "clear"
            self.run_logged_command("fault", verb, name, *arguments, **options)

        with concurrent.futures.ThreadPoolExecutor() as executor:
            list(executor.map(set_faults, names))

    def hold_syncs(self, names):
        self.set_disk_faults(names, "--flush-stall", "10m", "--every", "20m")

    def hold_disk_operations(self, names):
        self.set_disk_faults(names, "--disk-stall", "10m", "--every", "20m")

    @contextlib.contextmanager
    def cut_power_after(self, replicas, generator, other_nodes=()):
        """Holds every sync during the body. Then halts the hosts, and drops unsynced sectors."""
        self.hold_syncs(replicas)
        images = self.capture_disks(*replicas)
        yield
        self.pause_nodes(*other_nodes, *replicas)
        self.halt_hosts(*other_nodes, *replicas)
        for name, image in images.items():
            loss_probability = generator.choice((1, 1, 0.5, 0.01))
            report_progress(f"{name} loses unsynced sectors with probability {loss_probability}")
            directory = self.get_disk_directory(name)
            for path in store_files.list_store_files(directory):
                synced_path = image / path.relative_to(directory)
                disks.revert_sectors(path, synced_path, loss_probability, generator)
            disks.clear_directory(image)

    def back_up_metadata(self):
        path = self.create_scratch_directory() / "backup.json"
        self.run_logged_command("metadata", "backup", path)
        return path

    def capture_metadata(self):
        """Kills the managers, and returns a copy of the metadata store's files."""
        with self._stop_metadata_store() as directory:
            image = self._capture_directory(directory)
        # The copy stands for an image of the file system, which a manager cannot notice.
        (image / "metadata.identity").unlink(missing_ok=True)
        return image

    def replace_metadata(self, source):
        """Kills the managers, and installs a backup, a copy of the files, or nothing for None."""
        report_progress(f"replace the metadata by {source}")
        with self._stop_metadata_store() as directory:
            disks.clear_directory(directory)
            if source and source.is_dir():
                disks.copy_directory(source, directory)
        if source and source.is_file():
            config_path = self.directory / "nodes/manager-1/config.toml"
            self.run_command("metadata", "restore", source, "--manager-config", config_path)

    def end_faults(self):
        self.network.heal_partitions()
        self.resume_nodes(*self.nodes)
        if self.etcd:
            self.etcd.start_members()
        self.start_nodes()
        self.set_disk_faults(list(filter(self.get_pid, self.replicas)))

    def _configure_nodes(self):
        self._is_configured = True
        settings = {"replica.journal": True} if self.topology.needs_journal else {}
        if self.topology.has_boot_id_files:
            self._configure_boot_ids()
        for name in self.replicas:
            settings[f"{name}.witness_dir"] = str(self.get_witness_directory(name))
            if size_mib := self.topology.disk_size_mib:
                directory = self.get_disk_directory(name)
                self._resources.enter_context(disks.mount_tmpfs(directory, size_mib))
                settings[f"{name}.data_dirs"] = [str(directory)]
        if self.topology.uses_proxies:
            definition = tomllib.loads((self.directory / "cluster.toml").read_text())
            ports = {item["name"]: int(item["address"].split(":")[1]) for item in definition["nodes"]}
            servers = self.nodes
            addresses = {name: self.network.add_proxy(name, ports[name]) for name in servers}
            settings |= {f"{name}.node.advertise_address": addresses[name] for name in servers}
            scheme = "https" if self.topology.uses_tls else "http"
            urls = [f"{scheme}://{addresses[name]}" for name in self.managers]
            settings |= {f"{role}.cluster.managers": urls for role in ("controller", "replica")}
        self.apply_settings(settings | self.topology.settings)
        self._configure_channels()

    def _configure_boot_ids(self):
        paths = {name: str(self._change_node_boot_id(name)) for name in self.controllers}
        self.apply_settings({f"{name}.boot_id_file": path for name, path in paths.items()})

    def _configure_channels(self):
        if count := self.topology.channel_count:
            names = set(self.controllers) - self.old_nodes
            self.apply_settings({f"{name}.min_channel_count": count for name in names})

    def _change_node_boot_id(self, name):
        """Returns the path of the file that holds it."""
        path = self._scratch_directory / f"{name}.boot-id"
        path.write_bytes(os.urandom(16))
        return path

    def _get_node_pids(self):
        return {name: pid for name in self.nodes if (pid := self.get_pid(name))}

    def _get_metadata_directory(self):
        if self.topology.uses_etcd:
            return self._scratch_directory / "etcd"
        return self.get_data_directory("manager-1")

    @contextlib.contextmanager
    def _stop_metadata_store(self):
        self.kill_nodes(*self.managers)
        if self.etcd:
            self.etcd.kill_members()
        yield self._get_metadata_directory()
        if self.etcd:
            self.etcd.start_members()

    def _capture_directory(self, directory):
        image = Path(tempfile.mkdtemp(prefix="image-", dir=self._scratch_directory))
        report_progress(f"copy {directory} to {image.name}")
        disks.copy_directory(directory, image)
        return image
