"""Installs the Helm chart, and runs its plugins and pods that use volumes under a real kubelet.

The sidecars do not run. `Sidecars` makes their calls to the plugin, and their changes to the API objects.
"""

import argparse
import base64
import json
import shutil
from pathlib import Path
from typing import Any

from harness import HarnessError, report_progress, run_command, wait_until
from harness.checks import require_condition
from harness.guest_machine import Guest, get_initramfs_root

from .control_plane import ControlPlane, serve_registration
from .guest import REPOSITORY, TIMEOUT_S, boot_node
from .images import BUSYBOX_IMAGE, DRIVER_REPOSITORY, build_images

NODE_PROGRAMS = ["kubelet", "containerd", "containerd-shim-runc-v2", "ctr", "runc", "socat"]
NODE_PROGRAMS += ["grpcurl", "mount", "umount", "losetup"]
REQUIRED_PROGRAMS = [*NODE_PROGRAMS, "kube-apiserver", "kube-controller-manager", "kube-scheduler"]
REQUIRED_PROGRAMS += ["kubectl", "helm", "etcd", "openssl", "buildah"]
DRIVER_NAME = "csi.pipevol"
CHART_DIRECTORY = REPOSITORY / "packaging/helm/pipevol-csi"
KUBELET_CONFIG = {
    "apiVersion": "kubelet.config.k8s.io/v1beta1",
    "kind": "KubeletConfiguration",
    "localStorageCapacityIsolation": False,
    "makeIPTablesUtilChains": False,
    "syncFrequency": "5s",
    "evictionHard": {"memory.available": "1Mi"},
}
CONTAINERD_CONFIG = f"""
version = 2
plugins."io.containerd.grpc.v1.cri".sandbox_image = "{BUSYBOX_IMAGE}"
"""
WRITE_SCRIPT = "dd if=/dev/urandom of=/data/file bs=1M count=2; md5sum /data/file > /data/checksum"
READ_SCRIPT = "md5sum -c /data/checksum"
# The file system has 4 KiB blocks, and starts with fewer than 262,144.
GROWTH_SCRIPT = f"until [ $(stat -f -c %b /data) -gt 400000 ]; do sleep 1; done; {READ_SCRIPT}"


class Sidecars:
    """Provisions, attaches and resizes one volume, whose claim has the same name."""

    def __init__(self, cluster: ControlPlane, guest: Guest, name: str) -> None:
        """`name` is also the type of the volume's file system, or "raw"."""
        self.cluster, self.guest, self.name = cluster, guest, name
        self.mode = "Block" if name == "raw" else "Filesystem"
        access = {"block": {}} if name == "raw" else {"mount": {"fs_type": name}}
        self._capability = access | {"access_mode": {"mode": "SINGLE_NODE_WRITER"}}
        [node] = cluster.list_objects("csinodes")
        self._target = {"volume_id": name, "node_id": node["spec"]["drivers"][0]["nodeID"]}

    def call_plugin(self, method: str, **request: object) -> Any:
        encoded = base64.b64encode(json.dumps(request).encode()).decode()
        return json.loads(self.guest.run_step(f"call_controller_service {method} {encoded}"))

    def provision_volume(self) -> None:
        [storage_class] = self.cluster.list_objects("storageclasses")
        parameters = storage_class["parameters"]
        del parameters["csi.storage.k8s.io/fstype"]
        volume = self.call_plugin(
            "CreateVolume",
            name=self.name,
            capacity_range={"required_bytes": 1 << 30},
            volume_capabilities=[self._capability],
            parameters=parameters,
        )["volume"]
        [(key, value)] = volume["accessibleTopology"][0]["segments"].items()
        term = {"matchExpressions": [{"key": key, "operator": "In", "values": [value]}]}
        common = {"accessModes": ["ReadWriteOnce"], "volumeMode": self.mode}
        common["storageClassName"] = storage_class["metadata"]["name"]
        volume_spec = {
            "capacity": {"storage": "1Gi"},
            "csi": {"driver": DRIVER_NAME, "volumeHandle": volume["volumeId"], "fsType": self.name},
            "mountOptions": storage_class["mountOptions"],
            "nodeAffinity": {"required": {"nodeSelectorTerms": [term]}},
        }
        claim_spec = {"volumeName": self.name, "resources": {"requests": {"storage": "1Gi"}}}
        apply_object(self.cluster, "PersistentVolume", self.name, common | volume_spec)
        apply_object(self.cluster, "PersistentVolumeClaim", self.name, common | claim_spec)

    def attach_volume(self) -> None:
        [attachment] = wait_until(
            lambda: self.cluster.list_objects("volumeattachments"), "an attach starts", TIMEOUT_S, 1
        )
        response = self.call_plugin(
            "ControllerPublishVolume", volume_capability=self._capability, **self._target
        )
        status = {"attached": True, "attachmentMetadata": response.get("publishContext", {})}
        name = f"volumeattachment/{attachment['metadata']['name']}"
        self.cluster.patch_object(name, {"status": status}, "--subresource=status")

    def detach_volume(self) -> None:
        """Kubernetes deletes the attachment once the kubelet has unstaged the volume."""
        self.cluster.run_kubectl(
            "wait", "--for=delete", "--all", "volumeattachments", "--timeout=9m"
        )
        require_condition(not json.loads(self.guest.run_step("list_devices")), "a device is left")
        self.call_plugin("ControllerUnpublishVolume", **self._target)

    def expand_volume(self) -> None:
        size = {"storage": "2Gi"}
        self.cluster.patch_object(f"pvc/{self.name}", {"spec": {"resources": {"requests": size}}})
        capacity_range = {"required_bytes": 2 << 30}
        self.call_plugin(
            "ControllerExpandVolume", volume_id=self.name, capacity_range=capacity_range
        )
        self.cluster.patch_object(f"pv/{self.name}", {"spec": {"capacity": size}})
        status = {"allocatedResourceStatuses": {"storage": "NodeResizePending"}}
        status["allocatedResources"] = size
        self.cluster.patch_object(f"pvc/{self.name}", {"status": status}, "--subresource=status")


def apply_object(cluster: ControlPlane, kind: str, name: str, spec: dict[str, Any]) -> None:
    manifest = {"apiVersion": "v1", "kind": kind, "metadata": {"name": name}, "spec": spec}
    cluster.apply_manifest(json.dumps(manifest))


def start_pod(volume: Sidecars, script: str) -> None:
    report_progress(f"kubernetes: pod on volume {volume.name}")
    container: dict[str, Any] = {"name": "task", "image": BUSYBOX_IMAGE, "imagePullPolicy": "Never"}
    container["command"] = ["sh", "-exc", script.replace("$", "$$")]
    if volume.mode == "Block":
        container["volumeDevices"] = [{"name": "data", "devicePath": "/dev/data"}]
    else:
        container["volumeMounts"] = [{"name": "data", "mountPath": "/data"}]
    spec = {"containers": [container], "hostNetwork": True, "restartPolicy": "Never"}
    spec["volumes"] = [{"name": "data", "persistentVolumeClaim": {"claimName": volume.name}}]
    apply_object(volume.cluster, "Pod", "task", spec)
    volume.attach_volume()


def wait_for_phase(cluster: ControlPlane, expected: str) -> None:
    def find_phase() -> str | None:
        phase = cluster.run_kubectl("get", "pod/task", "-o", "jsonpath={.status.phase}")
        return phase if phase in (expected, "Succeeded", "Failed") else None

    phase = wait_until(find_phase, f"the pod is {expected}", TIMEOUT_S, 1)
    require_condition(phase == expected, f"the pod's phase is {phase}, expected {expected}")


def finish_pod(volume: Sidecars) -> None:
    wait_for_phase(volume.cluster, "Succeeded")
    volume.cluster.run_kubectl("delete", "pod/task")
    volume.detach_volume()


def run_pod(volume: Sidecars, script: str) -> None:
    start_pod(volume, script)
    finish_pod(volume)


def install_chart(cluster: ControlPlane, guest: Guest, crd_directory: Path) -> None:
    for path in crd_directory.glob("snapshot.storage.k8s.io_*.yaml"):
        cluster.run_kubectl("create", "-f", path)
    cluster.run_kubectl("wait", "--for=condition=Established", "--all", "crds")
    release = ["pipevol", CHART_DIRECTORY, "--namespace=kube-system"]
    release += [f"--set=image.repository={DRIVER_REPOSITORY}"]
    for value in ("true", "false"):
        flags = ["--kube-version=1.34.0", f"--set=snapshots.enabled={value}"]
        manifest = run_command(["helm", "template", *release, *flags])
        cluster.apply_manifest(manifest, "--dry-run=server")
    config = base64.b64decode(guest.run_step("print_client_config")).decode()
    secret = ["secret", "generic", "pipevol-client", f"--from-literal=client.toml={config}"]
    cluster.run_kubectl("create", "--namespace=kube-system", *secret)
    # No image is ever pulled, so the sidecars' containers wait.
    values = (
        "image.tag=test,image.pullPolicy=Never,controller.replicas=1,controller.hostNetwork=true"
    )
    run_command(cluster.build_command("helm", "install", *release, f"--set={values}"))
    wait_for_plugins(cluster)


def wait_for_plugins(cluster: ControlPlane) -> None:
    def count_running_plugins() -> int:
        pods = cluster.list_objects("pods", "--namespace=kube-system")
        statuses = [status for pod in pods for status in pod["status"].get("containerStatuses", [])]
        return sum(status["name"] == "plugin" and status["ready"] for status in statuses)

    wait_until(lambda: count_running_plugins() == 2, "both plugins run", TIMEOUT_S, 1)


def run_file_system_pods(volume: Sidecars) -> None:
    run_pod(volume, WRITE_SCRIPT)
    # The mount outlives the node plugin's pod, whose successor expands and unstages the volume.
    start_pod(volume, f"{READ_SCRIPT}; {GROWTH_SCRIPT}")
    wait_for_phase(volume.cluster, "Running")
    selector = "--selector=app.kubernetes.io/component=node"
    volume.cluster.run_kubectl("delete", "pods", "--namespace=kube-system", selector)
    wait_for_plugins(volume.cluster)
    volume.expand_volume()
    finish_pod(volume)


def run_workloads(cluster: ControlPlane, guest: Guest) -> None:
    for name in ("ext4", "xfs", "raw"):
        volume = Sidecars(cluster, guest, name)
        volume.provision_volume()
        if name == "raw":
            run_pod(volume, "echo written | dd of=/dev/data conv=fsync")
            run_pod(volume, '[ "$(head -c 7 /dev/data)" = written ]')
        else:
            run_file_system_pods(volume)
        volume.call_plugin("DeleteVolume", volume_id=name)
    require_condition(not json.loads(guest.run_step("list_volumes")), "a volume is left")


def run_scenario(directory: Path, options: argparse.Namespace) -> None:
    cluster, root = ControlPlane(directory), get_initramfs_root(directory)
    build_images(directory, root / "images", options)
    (root / "etc").mkdir()
    (root / "etc/kubeconfig").write_text(cluster.format_kubeconfig("10.0.2.2"))
    (root / "etc/kubelet.json").write_text(json.dumps(KUBELET_CONFIG))
    (root / "etc/containerd.toml").write_text(CONTAINERD_CONFIG)
    shutil.copy(next((REPOSITORY / "crates/csi").rglob("csi.proto")), root / "etc")
    socket_path = f"/var/lib/kubelet/plugins/{DRIVER_NAME}/csi.sock"
    with (
        cluster.run_services(),
        serve_registration(DRIVER_NAME, socket_path) as port,
        boot_node(directory, options, NODE_PROGRAMS, "") as guest,
    ):
        try:
            guest.run_step("start_kubelet")
            install_chart(cluster, guest, options.snapshot_crds)
            guest.run_step(f"register_plugin {port}")
            cluster.wait_for_success("wait", "csinode/guest", "--for=jsonpath={.spec.drivers[0]}")
            run_workloads(cluster, guest)
        except HarnessError:
            report_progress(cluster.run_kubectl("get", "events", "--all-namespaces"))
            raise
