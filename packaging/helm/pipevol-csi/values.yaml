image:
  # Required. Build the image from packaging/Containerfile.
  repository: ""
  # The default is the chart's appVersion.
  tag: ""
  # Applies to the sidecars too.
  pullPolicy: IfNotPresent
  pullSecrets: []

sidecars:
  provisioner: registry.k8s.io/sig-storage/csi-provisioner:v6.4.0
  attacher: registry.k8s.io/sig-storage/csi-attacher:v4.13.0
  resizer: registry.k8s.io/sig-storage/csi-resizer:v2.3.0
  snapshotter: registry.k8s.io/sig-storage/csi-snapshotter:v8.7.0
  registrar: registry.k8s.io/sig-storage/csi-node-driver-registrar:v2.18.0

controller:
  # A Secret in the release's namespace, whose key `client.toml` is an administrator's config.
  configSecret: pipevol-client
  replicas: 2
  # Enable it if pods cannot resolve or reach the managers' hosts.
  hostNetwork: false
  # How long a sidecar waits for one call.
  timeout: 150s
  resources: {}
  nodeSelector: {}
  tolerations: []

node:
  # On each host, it holds the file csi.toml from `pipevol node plugin-config`.
  configDirectory: /etc/pipevol
  kubeletDirectory: /var/lib/kubelet
  resources: {}
  # Select the hosts that run a pipevol controller, unless all do.
  nodeSelector: {}
  tolerations:
    - operator: Exists

storageClass:
  create: true
  name: pipevol
  isDefault: false
  reclaimPolicy: Delete
  # ext4 or xfs.
  fsType: ext4
  # Without `discard`, deleted files keep their space.
  mountOptions: [discard]
  # See docs/kubernetes.md.
  parameters:
    replicas: "3"

# This needs the snapshot CRDs and the snapshot controller in the cluster.
snapshots:
  enabled: true
  className: pipevol
  deletionPolicy: Delete
