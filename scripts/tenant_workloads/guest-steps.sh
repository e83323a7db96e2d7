# The guest's steps. A virtio disk is named by its serial number, and "kernel*" is the kernel's NBD
# device.

# Prints the kernel's name of disk $1.
find_disk() {
    case $1 in kernel*) echo nbd0; return; esac
    basename "$(dirname "$(grep -lx "$1" /sys/block/vd*/serial)")"
}

assert_equal() {
    [ "$1" = "$2" ] || { echo "found '$1', expected '$2'"; return 1; }
}

# Prints MiB $2 of device $1, bypassing the page cache.
read_mebibyte() {
    dd if="$1" bs=1M skip="$2" count=1 iflag=direct status=none
}

write_and_compare() {
    head -c 1048576 /dev/urandom > /tmp/expected
    dd if=/tmp/expected of="$1" bs=1M seek="$2" oflag=direct conv=fsync status=none
    read_mebibyte "$1" "$2" | cmp - /tmp/expected
}

check_vhost_properties() {
    cd "/sys/block/$(find_disk vhost)"
    assert_equal "$(ls mq | wc -l)" 2
    assert_equal "$(cat queue/physical_block_size)" 4096
    assert_equal "$(cat queue/write_cache)" "write back"
    # Feature bits 28 and 29: indirect descriptors and the event index.
    assert_equal "$(cut -c 29-30 device/features)" 11
}

check_snapshot() {
    disk=$(find_disk nbd@old)
    assert_equal "$(cat "/sys/block/$disk/ro")" 1
    assert_equal "$(head -c 4 "/dev/$disk")" AAAA
}

# QEMU's user network maps 10.0.2.2 to the host's loopback address. $1 is the export's name, $2 its
# port, and the remaining arguments are options of nbd-client.
connect_kernel_client() {
    name=$1 port=$2
    shift 2
    modprobe virtio_net
    modprobe nbd
    ifconfig eth0 10.0.2.15 netmask 255.255.255.0
    /usr/sbin/nbd-client 10.0.2.2 "$port" /dev/nbd0 -name "$name" -connections "${connection_count:-2}" \
        "$@" > /dev/console
    assert_equal "$(cat /sys/block/nbd0/queue/write_cache)" "write back"
    assert_equal "$(cat /sys/block/nbd0/queue/fua)" 1
}

connect_kernel_client_with_tls() {
    connection_count=1 connect_kernel_client "$@" -tlshostname 127.0.0.1 -cacertfile /tls/ca-cert.pem \
        -certfile /tls/client-cert.pem -keyfile /tls/client-key.pem
}

disconnect_kernel_client() {
    /usr/sbin/nbd-client -d /dev/nbd0
}

check_discard() {
    device=/dev/$(find_disk "$1")
    head -c 1048576 /dev/zero > /tmp/zeros
    write_and_compare "$device" 0
    blkdiscard -l 1048576 "$device"
    read_mebibyte "$device" 0 | cmp - /tmp/zeros
}

check_file_system() {
    device=/dev/$(find_disk "$1")
    mke2fs "$device" 8192 > /dev/null
    mount -t ext4 "$device" /mnt
    cp /bin/busybox /mnt
    umount /mnt
    mount -t ext4 "$device" /mnt
    cmp /bin/busybox /mnt/busybox
    umount /mnt
}

# Rewrites and checks the start of MiB $2 of disk $1, in $4 requests of $3 bytes with dd option $5.
run_writer() {
    device=/dev/$(find_disk "$1") prefix=/tmp/writer-$1-$2 offset=$(($2 * 1048576 / $3))
    until [ -e /tmp/stop ]; do
        dd if=/dev/urandom of="$prefix.expected" bs=$(($3 * $4)) count=1 status=none
        dd if="$prefix.expected" of="$device" bs="$3" seek=$offset "$5" status=none
        dd if="$device" bs="$3" skip=$offset count="$4" iflag=direct status=none |
            cmp - "$prefix.expected"
        echo progressed >> "$prefix.state"
    done
    echo stopped >> "$prefix.state"
}

start_writer() {
    (set -e; run_writer "$@") > /dev/console &
    echo $! > "/tmp/writer-$1-$2.pid"
}

start_load() {
    rm -f /tmp/stop /tmp/writer-*
    for disk in "$@"; do
        # Nine sectors give partial-block writes. Below one page, busybox dd ignores O_DIRECT.
        start_writer $disk 0 4608 16 oflag=direct
        start_writer $disk 1 4096 32 oflag=direct
        start_writer $disk 2 65536 2 oflag=direct
        start_writer $disk 3 4096 4 conv=fsync
    done
}

# Waits until every writer has reached state $1, and fails if one exits before that.
wait_for_writers() {
    failure_count=0
    for path in /tmp/writer-*.pid; do
        while [ -e "/proc/$(cat "$path")/exe" ] && ! grep -qs "$1" "${path%.pid}.state"; do sleep 1; done
        grep -q "$1" "${path%.pid}.state" || failure_count=$((failure_count + 1))
    done
    [ $failure_count = 0 ] || { echo "$failure_count writers failed"; return 1; }
}

wait_for_progress() {
    rm -f /tmp/writer-*.state
    wait_for_writers progressed
}

stop_load() {
    touch /tmp/stop
    wait_for_writers stopped
    assert_equal "$(dmesg | grep -E 'I/O error|is not a head')" ""
}

# Waits until the vhost disk has $1 MiB, and uses the last one.
check_growth() {
    disk=$(find_disk vhost)
    until [ "$(cat "/sys/block/$disk/size")" = $(($1 * 2048)) ]; do sleep 1; done
    write_and_compare "/dev/$disk" $(($1 - 1))
}

hash_disk() {
    dd if="/dev/$(find_disk "$1")" bs=1M count=8 iflag=direct status=none | md5sum | cut -c 1-32
}
