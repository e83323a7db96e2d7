
# These steps follow those of mapping_test.

prepare_node() {
    modprobe virtio_net
    ifconfig eth0 10.0.2.15 netmask 255.255.255.0
    hostname guest
    mkdir -p /etc/pipevol /usr/bin /var/log /dev/pts
    ln -s /usr/sbin/pipevol /usr/bin
    printf 'root:x:0:0::/:/bin/sh\nnobody:x:65534:65534::/:/bin/sh\n' > /etc/passwd
    printf 'root:x:0:\nnogroup:x:65534:\n' > /etc/group
    echo '127.0.0.1 localhost guest' > /etc/hosts
    : > /etc/resolv.conf
    mount -t cgroup2 cgroup2 /sys/fs/cgroup
    mount --make-rshared /
    pipevol node plugin-config controller-1 --output /etc/pipevol/csi.toml > /dev/console
}

print_logs() {
    { tail -n 25 /tmp/*.log /opt/nomad/data/alloc/*/alloc/logs/*stderr.0 /var/log/pods/*/*/*.log || true; } 2> /dev/null |
        cut -c -400 | tr ';' ','
}

print_client_config() {
    base64 < $PIPEVOL_CONFIG
}

list_volumes() {
    pipevol volume list --json | tr ';' ','
}

list_devices() {
    pipevol volume devices --json | tr ';' ','
}

start_nomad() {
    mkdir -p /opt/nomad
    mount -t tmpfs tmpfs /opt/nomad
    nomad agent -config /etc/nomad.hcl < /dev/null > /tmp/nomad.log 2>&1 &
}

has_task_output() {
    grep -q "$1" /opt/nomad/data/alloc/*/alloc/logs/task.stdout.0
}

wait_for_task_output() {
    wait_until has_task_output "$1"
}

start_kubelet() {
    modprobe overlay
    modprobe loop
    modprobe xfs
    mkdir -p /etc/cni/net.d /var/lib/containerd /var/lib/kubelet
    mount -t tmpfs tmpfs /var/lib/containerd
    mount -t tmpfs tmpfs /var/lib/kubelet
    echo 0123456789abcdef0123456789abcdef > /etc/machine-id
    # The node is ready only with a network config. Every pod uses the host's network instead.
    echo '{"cniVersion": "0.4.0", "name": "none", "type": "loopback"}' > /etc/cni/net.d/none.conf
    containerd --config /etc/containerd.toml < /dev/null > /tmp/containerd.log 2>&1 &
    wait_until ctr version
    for archive in /images/*; do ctr -n k8s.io images import "$archive" > /dev/console; done
    kubelet --config /etc/kubelet.json --kubeconfig /etc/kubeconfig --node-ip 10.0.2.15 \
        < /dev/null > /tmp/kubelet.log 2>&1 &
}

# $1 is the port of the host's stand-in for the registrar.
register_plugin() {
    socat UNIX-LISTEN:/var/lib/kubelet/plugins_registry/csi.pipevol-reg.sock,fork "TCP:10.0.2.2:$1" \
        < /dev/null > /tmp/socat.log 2>&1 &
}

# Calls the method $1 of the controller pod's plugin, as a sidecar would. $2 is the request, in base64.
call_controller_service() {
    echo "$2" | base64 -d | grpcurl -plaintext -import-path /etc -proto csi.proto -d @ \
        "unix://$(echo /var/lib/kubelet/pods/*/volumes/kubernetes.io~empty-dir/socket/csi.sock)" "csi.v1.Controller/$1"
}
