# The guest's steps. /dev/vda is the test device.

export PIPEVOL_CONFIG=/run/cluster/client.toml

# Mounts the device, whose file system has type $1, as the only disk of the only replica node.
start_cluster() {
    ifconfig lo up
    mkdir -p /dev/shm /run
    mount -t tmpfs tmpfs /dev/shm
    mount -t tmpfs tmpfs /run
    grep -qw "$1" /proc/filesystems || modprobe "$1"
    disk=/run/cluster/nodes/replica-1/data
    (umask 077; mkdir -p $disk)
    mount -t "$1" /dev/vda $disk
    pipevol up --data-dir /run/cluster --nodes 1 --detach
}

# QEMU's NBD client can hold a completed request until the next reply on its connection, which may
# be that of a stalled flush. These reads of an unused block limit that delay to 0.2 s.
start_periodic_reads() {
    while usleep 200000; do
        dd if=/dev/vda iflag=direct bs=4k skip=2000000 count=1 &
    done > /dev/null 2>&1 &
}
