"""Kubernetes' control plane on the loopback address, and a stand-in for the registrar sidecar."""

import contextlib
import json
import secrets
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness import BackgroundCommand, run_command, select_free_ports, wait_until

from .guest import TIMEOUT_S


class ControlPlane:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.kubeconfig_path = directory / "kubeconfig"
        self._token = secrets.token_hex()
        self._port, *self._etcd_ports = select_free_ports(3)

    def format_kubeconfig(self, host: str) -> str:
        server = {"server": f"https://{host}:{self._port}", "insecure-skip-tls-verify": True}
        return json.dumps(
            {
                "apiVersion": "v1",
                "kind": "Config",
                "current-context": "test",
                "clusters": [{"name": "test", "cluster": server}],
                "users": [{"name": "test", "user": {"token": self._token}}],
                "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}],
            }
        )

    @contextlib.contextmanager
    def run_services(self) -> Iterator[None]:
        key_path, tokens_path = self.directory / "accounts.key", self.directory / "tokens.csv"
        run_command(["openssl", "genrsa", "-out", key_path, "2048"])
        tokens_path.write_text(f"{self._token},admin,admin,system:masters\n")
        self.kubeconfig_path.write_text(self.format_kubeconfig("127.0.0.1"))
        client_url, peer_url = (f"http://127.0.0.1:{port}" for port in self._etcd_ports)
        etcd = ["etcd", f"--data-dir={self.directory}/etcd", f"--listen-peer-urls={peer_url}"]
        etcd += [f"--listen-client-urls={client_url}", f"--advertise-client-urls={client_url}"]
        server = ["kube-apiserver", f"--etcd-servers={client_url}", f"--secure-port={self._port}"]
        server += ["--bind-address=127.0.0.1", "--advertise-address=127.0.0.1"]
        server += ["--endpoint-reconciler-type=none", f"--cert-dir={self.directory}/certificates"]
        server += [f"--token-auth-file={tokens_path}", "--authorization-mode=RBAC"]
        server += [f"--service-account-{name}-file={key_path}" for name in ("key", "signing-key")]
        server += ["--service-account-issuer=https://localhost", "--allow-privileged"]
        server += ["--service-cluster-ip-range=10.96.0.0/24"]
        common = [f"--kubeconfig={self.kubeconfig_path}", "--secure-port=0", "--leader-elect=false"]
        controllers = ["kube-controller-manager", *common, "--node-monitor-grace-period=10m"]
        controllers += [f"--flex-volume-plugin-dir={self.directory}/flex"]
        with BackgroundCommand(etcd), BackgroundCommand(server):
            self.wait_for_success("get", "--raw", "/readyz")
            with BackgroundCommand(controllers), BackgroundCommand(["kube-scheduler", *common]):
                yield

    def build_command(self, program: str, *arguments: object) -> list[str]:
        flags = [f"--kubeconfig={self.kubeconfig_path}"]
        flags += [f"--cache-dir={self.directory}/cache"] if program == "kubectl" else []
        return [program, *flags, *map(str, arguments)]

    def run_kubectl(self, *arguments: object) -> str:
        return run_command(self.build_command("kubectl", *arguments), TIMEOUT_S)

    def apply_manifest(self, text: str, *flags: str) -> None:
        path = self.directory / "manifest.yaml"
        path.write_text(text)
        self.run_kubectl("apply", "--validate=strict", *flags, "-f", path)

    def list_objects(self, *arguments: str) -> list[Any]:
        return list(json.loads(self.run_kubectl("get", *arguments, "-o", "json"))["items"])

    def patch_object(self, name: str, patch: dict[str, Any], *flags: str) -> None:
        self.run_kubectl("patch", name, "--type=merge", *flags, "-p", json.dumps(patch))

    def wait_for_success(self, *arguments: str) -> None:
        def is_successful() -> bool:
            command = self.build_command("kubectl", *arguments)
            return subprocess.run(command, capture_output=True, check=False).returncode == 0

        wait_until(is_successful, f"kubectl {' '.join(arguments)} succeeds", TIMEOUT_S, 1)


@contextlib.contextmanager
def serve_registration(driver_name: str, socket_path: str) -> Iterator[int]:
    """Serves pluginregistration.Registration, and yields its loopback port."""
    import grpc  # type: ignore  # Only this scenario needs it.

    # The PluginInfo message. Its four fields are strings, each under 128 bytes.
    fields = enumerate(["CSIPlugin", driver_name, socket_path, "1.0.0"], start=1)
    info = b"".join(bytes([number << 3 | 2, len(text)]) + text.encode() for number, text in fields)
    methods = {
        "GetInfo": grpc.unary_unary_rpc_method_handler(lambda *_: info),
        "NotifyRegistrationStatus": grpc.unary_unary_rpc_method_handler(lambda *_: b""),
    }
    service = grpc.method_handlers_generic_handler("pluginregistration.Registration", methods)
    server = grpc.server(ThreadPoolExecutor(2), [service])
    port = server.add_insecure_port("127.0.0.1:0")
    server.start()
    try:
        yield port
    finally:
        server.stop(None)
