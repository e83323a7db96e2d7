# The guest's steps. A virtio disk is named by its serial number, and "kernel" is the kernel's NBD device.

find_disk() {
    case $1 in kernel) echo nbd0; return; esac
    basename "$(dirname "$(grep -lx "$1" /sys/block/vd*/serial)")"
}

# QEMU's user network maps 10.0.2.2 to the host's loopback address. $1 is the port.
connect_kernel_client() {
    modprobe virtio_net
    modprobe nbd
    ifconfig eth0 10.0.2.15 netmask 255.255.255.0
    /usr/sbin/nbd-client 10.0.2.2 "$1" /dev/nbd0 -name kernel -connections 2 > /dev/console
}

# $1 is the disk, and the remaining arguments are fio's.
start_fio() {
    name=$1
    shift
    /usr/sbin/fio --name="$name" --filename="/dev/$(find_disk "$name")" --ioengine=libaio --direct=1 \
        --thread --rate_iops=200 --fsync=64 "$@" > "/tmp/$name.output" 2>&1 &
    echo $! > "/tmp/$name.pid"
    wait_for_writes "$name"
}

count_writes() {
    awk '{print $5}' "/sys/block/$(find_disk "$1")/stat"
}

# Returns once disk $1 has completed 100 more writes. Fails if its fio has exited.
wait_for_writes() {
    expected=$(($(count_writes "$1") + 100))
    until [ "$(count_writes "$1")" -gt $expected ]; do
        [ -e "/proc/$(cat "/tmp/$1.pid")/exe" ] || { tr ';' '|' < "/tmp/$1.output"; return 1; }
        usleep 100000
    done
}

# Prints fio's result. Fails if fio has already exited, or if the kernel has logged an I/O error.
stop_fio() {
    pid=$(cat "/tmp/$1.pid")
    [ -e "/proc/$pid/exe" ] || { tr ';' '|' < "/tmp/$1.output"; return 1; }
    kill -INT "$pid"
    while [ -e "/proc/$pid/exe" ]; do sleep 1; done
    tr ';' '|' < "/tmp/$1.output"
    ! dmesg | grep -E 'I/O error|is not a head'
}
