"""A loopback cluster from `cluster init` and `node join`. Unlike `up`, it requires mutual TLS."""

import contextlib
import tomllib

from harness import BackgroundCommand, HarnessError, run_command, select_free_ports, wait_until
from harness.cluster import format_toml_pairs

REPLICA_NAMES = ("replica-1", "replica-2", "replica-3")
NODE_NAMES = ("manager", "controller", *REPLICA_NAMES)


class Deployment:
    """Starts every daemon. `cleanup` is the ExitStack that stops them."""

    def __init__(self, binary, directory, cleanup):
        self.directory = directory
        self.manager_directory = directory / "manager"
        self._binary = binary
        self._cleanup = cleanup
        self._daemons = {}
        self._ports = dict(zip(NODE_NAMES, select_free_ports(len(NODE_NAMES))))
        self.manager_address = f"127.0.0.1:{self._ports['manager']}"
        self._configure_node("manager", "cluster", "init")
        self.start_node("manager")
        token = wait_until(self._request_join_token, "the manager issues a join token")
        join_arguments = ["node", "join", f"https://{self.manager_address}", "--token", token]
        for name in NODE_NAMES[1:]:
            self._configure_node(name, *join_arguments, "--role", get_role(name))
            if name in REPLICA_NAMES:
                self._enable_fault_injection(name)
            self.start_node(name)

    def run_command(self, *arguments):
        return run_command(self._build_command(arguments)).strip()

    def start_command(self, *arguments):
        return BackgroundCommand(self._build_command(arguments))

    def read_config(self, name):
        return tomllib.loads(self._get_config_path(name).read_text())

    def start_node(self, name):
        arguments = [self._binary, get_role(name), "--config", self._get_config_path(name)]
        self._daemons[name] = self._cleanup.enter_context(BackgroundCommand(arguments))

    def stop_node(self, name):
        self._daemons[name].stop()

    def _build_command(self, arguments):
        return [self._binary, "--config", self.manager_directory / "client.toml", *arguments]

    def _get_config_path(self, name):
        return self.directory / name / f"{get_role(name)}.toml"

    def _configure_node(self, name, *arguments):
        identity = ["--name", name, "--host", name, "--data-dir", self.directory / name]
        self.run_command(*arguments, *identity, "--ip", "127.0.0.1", "--port", self._ports[name])

    def _enable_fault_injection(self, name):
        settings = {"fault_injection": True, "witness_dir": str(self.directory / "witness")}
        lines = format_toml_pairs(self.read_config(name) | settings)
        self._get_config_path(name).write_text("\n".join(lines))

    def _request_join_token(self):
        with contextlib.suppress(HarnessError):
            return self.run_command("cluster", "token", f"--max-nodes={len(NODE_NAMES)}")


def get_role(node_name):
    return node_name.partition("-")[0]
