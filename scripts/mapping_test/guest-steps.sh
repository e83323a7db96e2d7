# The guest's steps. The volume db is mapped through controller-1. IO_TIMEOUT_S is its I/O timeout.

export PATH=/usr/bin:/usr/sbin:/bin HOME=/tmp TERM=dumb PIPEVOL_CONFIG=/var/lib/pipevol/client.toml
DEVICE=/dev/nbd16
ATTRIBUTES=/sys/block/nbd16

# Fails unless the command fails with a message that matches the pattern $1.
expect_error() {
    pattern=$1
    shift
    if "$@" > /tmp/error 2>&1; then echo "succeeded: $*" > /dev/console; return 1; fi
    grep -q "$pattern" /tmp/error || { cat /tmp/error > /dev/console; return 1; }
}

wait_until() {
    for _ in $(seq 600); do
        if "$@" > /dev/null 2>&1; then return; fi
        usleep 200000
    done
    { echo "timed out: $*"; tail -n 8 /tmp/mapper.log; } > /dev/console
    return 1
}

has_state() {
    pipevol volume devices | grep "^db .* $1" > /dev/null
}

has_sector_count() {
    [ "$(cat $ATTRIBUTES/size)" = "$1" ]
}

is_attached() {
    pipevol volume show db --json | grep '"uri": "' > /dev/null
}

get_node_pid() {
    pipevol node list --json | awk -F '[ ,"]+' -v name="$1" '$2 == "name" { found = $4 == name } found && $2 == "pid" { print $4 }'
}

has_exited() {
    [ ! -e "/proc/$1/exe" ]
}

# Sends the signal $1 to the process $2, and waits for its end.
end_process() {
    kill "-$1" "$2"
    wait_until has_exited "$2"
}

start_nodes() {
    pipevol up --detach --data-dir /var/lib/pipevol "$@" > /dev/console
}

start_cluster() {
    mkdir -p /dev/shm /etc /var/lib/pipevol
    mount -t tmpfs tmpfs /dev/shm
    mount -t tmpfs tmpfs /var/lib/pipevol
    ifconfig lo up
    start_nodes --controllers 2
}

start_mapper() {
    modprobe nbd
    pipevol mapper < /dev/null >> /tmp/mapper.log 2>&1 &
    echo $! > /tmp/mapper.pid
    wait_until pipevol volume devices
}

start_mapper_service() {
    printf '[Service]\nType=oneshot\nExecStart=/bin/modprobe %%i\n' > /etc/systemd/system/modprobe@.service
    run_beside_systemd /usr/sbin/systemctl start pipevol-mapper
    wait_until pipevol volume devices
}

restart_service() {
    run_beside_systemd /usr/sbin/systemctl restart "$1"
}

# $1 is the replica count. A cluster with one replica has one controller node, which `map` must find.
map_volume() {
    wait_until pipevol volume create db --size 64M --replicas "${1:-3}" --io-timeout "${IO_TIMEOUT_S}s"
    [ -n "$1" ] || [ "$(pipevol volume map db --node controller-1)" = $DEVICE ]
    [ "$(pipevol volume map db)" = $DEVICE ]
    [ "$(cat $ATTRIBUTES/queue/write_cache)" = "write back" ]
    wait_until has_request_timer
    has_sector_count $((64 * 2048))
}

mount_volume() {
    : > /etc/mtab
    /usr/sbin/mke2fs -q -t ext4 -b 4096 -E lazy_journal_init -O has_journal,extent,resize_inode $DEVICE
    mount -t ext4 $DEVICE /mnt
    expect_error "is in use: it is mounted" pipevol volume unmap db
}

# The file is small, so that a request that is sent again meets later writes of its block.
start_load() {
    fio --name=load --filename=/mnt/load --size=512k --rw=randwrite --bs=4k --ioengine=libaio --direct=1 \
        --iodepth=16 --fsync=64 --loops=1000000 --randrepeat=0 --verify=crc32c --verify_backlog=64 \
        --verify_fatal=1 --verify_state_save=0 --thread --output-format=terse > /tmp/load.output 2>&1 &
    echo $! > /tmp/load.pid
    wait_for_load
}

count_device_writes() {
    awk '{ print $5 }' $ATTRIBUTES/stat
}

check_load_running() {
    if has_exited "$(cat /tmp/load.pid)"; then tr ';' '|' < /tmp/load.output; return 1; fi
}

# fio cannot complete a pass of 128 writes while one of its requests is outstanding.
wait_for_load() {
    expected=$(($(count_device_writes) + 160))
    until [ "$(count_device_writes)" -gt $expected ]; do
        check_load_running
        usleep 200000
    done
}

stop_load() {
    check_load_running
    end_process INT "$(cat /tmp/load.pid)"
    tr ';' '|' < /tmp/load.output
    ! dmesg | grep -E 'I/O error|EXT4-fs error|WARNING:|BUG:'
}

kill_mapper() {
    end_process KILL "$(cat /tmp/mapper.pid)"
    wait_for_load
    start_mapper
    wait_until has_state connected
}

restart_controller() {
    pipevol node restart controller-1 > /dev/console
}

# The pause ensures that requests are outstanding.
end_controller() {
    pid=$(get_node_pid controller-1)
    kill -STOP "$pid"
    usleep 300000
    end_process KILL "$pid"
}

kill_controller() {
    end_controller
    start_nodes --only controller-1
}

# No mapper receives the kernel's notification.
kill_controller_and_mapper() {
    end_process KILL "$(cat /tmp/mapper.pid)"
    kill_controller
    start_mapper
}

stop_controller() {
    end_process TERM "$(get_node_pid controller-1)"
    start_nodes --only controller-1
}

# The requests' timers expire, but the kernel must keep the socket.
pause_controller() {
    pid=$(get_node_pid controller-1)
    reconnect_count=$(dmesg | grep -c 'reconnected socket')
    kill -STOP "$pid"
    sleep 6
    kill -CONT "$pid"
    wait_for_load
    [ "$(dmesg | grep -c 'reconnected socket')" = "$reconnect_count" ]
}

kill_replica() {
    end_process KILL "$(get_node_pid replica-2)"
}

grow_volume() {
    size_mib=$(($(cat $ATTRIBUTES/size) / 2048 + 128))
    pipevol volume resize db --size ${size_mib}M > /dev/console
    wait_until has_sector_count $((size_mib * 2048))
    wait_until has_request_timer
    echo "$DEVICE /mnt ext4 rw 0 0" > /etc/mtab
    resize2fs $DEVICE > /dev/console 2>&1
    [ "$(stat -f -c %b /mnt)" -gt $(((size_mib - 24) * 256)) ]
    dd if=/dev/urandom of=/mnt/grown-$size_mib bs=256k count=1 conv=fsync 2> /dev/null
    md5sum /mnt/grown-$size_mib >> /tmp/checksums
}

check_file_system() {
    echo 3 > /proc/sys/vm/drop_caches
    [ ! -e /tmp/checksums ] || md5sum -c /tmp/checksums > /dev/console
    umount /mnt
    : > /etc/mtab
    e2fsck -fn $DEVICE > /dev/console 2>&1
    pipevol volume verify db > /dev/console
}

check_unmap() {
    expect_error "is in use: a process" pipevol volume unmap db 3< $DEVICE
    # The close of that descriptor must not complete the refused unmap.
    read_block > /dev/null
    is_attached
    pipevol volume unmap db | grep Unmapped > /dev/null
    wait_until test ! -e $DEVICE
    pipevol volume show db --json | grep '"uri": null' > /dev/null
    pipevol volume unmap db | grep "not mapped" > /dev/null
}

write_block() {
    echo "$1" | dd of=$DEVICE bs=4k conv=sync,fsync oflag=direct
}

read_block() {
    dd if=$DEVICE bs=4k count=1 iflag=direct 2> /dev/null | tr -d '\0'
}

check_refusals() {
    expect_error "not a controller node on this host" pipevol volume map db --node replica-1
    expect_error "is attached on node controller-1" pipevol volume map db --node controller-2
    pipevol volume create other --size 4M > /dev/null
    expect_error "no answer from the mapper" pipevol volume map other --mapper-socket /tmp/absent
    pipevol volume show other --json | grep '"uri": null' > /dev/null
    for option in --listen=127.0.0.1:10809 --frontend=vhost-user-blk --single-connection; do
        pipevol volume attach other $option > /dev/null
        expect_error "Unix socket\|single-connection\|other options" pipevol volume map other
        pipevol volume detach other > /dev/null
    done
    [ "$(pipevol volume map other)" = /dev/nbd17 ]
    expect_error "another mapper listens" pipevol mapper
    pipevol volume unmap other > /dev/null
}

# The device has the volume's full name.
check_names() {
    pipevol project create acme > /dev/null
    pipevol volume create log --project acme --size 4M > /dev/null
    device=$(pipevol volume map log)
    [ "$(pipevol volume map acme:log)" = "$device" ]
    pipevol volume unmap log | grep Unmapped > /dev/null
    pipevol volume show log --json | grep '"uri": null' > /dev/null
    expect_error "unknown" pipevol volume unmap unknown

    # A new volume of that name has the same export id, and another client.
    pipevol volume create reused --size 4M > /dev/null
    pipevol volume map reused > /dev/null
    pipevol volume detach reused > /dev/null
    pipevol volume delete reused --yes > /dev/null
    pipevol volume create reused --size 4M > /dev/null
    pipevol volume attach reused > /dev/null
    expect_error "another volume of that name" pipevol volume map reused
    pipevol volume unmap reused | grep Unmapped > /dev/null
    pipevol volume show reused --json | grep '"uri": "' > /dev/null
}

has_request_timer() {
    [ "$(cat $ATTRIBUTES/queue/io_timeout)" = 2000 ]
}

set_io_timeout() {
    pipevol volume set db --io-timeout "$1s" > /dev/null
    wait_until grep "\"secs\":$1," /run/pipevol-mapper/nbd16.json
}

# Requests fail once the controller is absent or paused for the I/O timeout, and succeed when it is back.
check_outage() {
    set_io_timeout 3
    write_block before 2> /dev/null
    pid=$(get_node_pid controller-1)
    kill -STOP "$pid"
    expect_error "Input/output error" write_block abandoned
    kill -CONT "$pid"
    wait_until write_block later
    sleep 1
    [ "$(read_block)" = later ]

    # One write is outstanding at the crash, and the mapper restarts during the outage.
    kill -STOP "$pid"
    expect_error "Input/output error" write_block outstanding &
    writer_pid=$!
    wait_until grep -v ' 0$' $ATTRIBUTES/inflight
    end_process KILL "$(cat /tmp/mapper.pid)"
    end_process KILL "$pid"
    start_mapper
    wait $writer_pid
    has_state reconnecting
    expect_error "Input/output error" write_block new
    start_nodes --only controller-1
    set_io_timeout "$IO_TIMEOUT_S"
    wait_until has_state connected
    wait_until has_request_timer
    [ "$(read_block)" = later ]
}

# The volume goes to another node and returns, to the same socket path.
check_replaced_export() {
    [ "$(pipevol volume map db --node controller-1)" = $DEVICE ]
    write_block current 2> /dev/null
    pipevol volume attach db --node controller-2 --force > /dev/null
    pipevol volume attach db --node controller-1 --force > /dev/null
    wait_until has_state failed
    expect_error "Input/output error" write_block stale
    expect_error "unmap db. first" pipevol volume map db
    end_process KILL "$(cat /tmp/mapper.pid)"
    start_mapper
    has_state failed
    expect_error "Input/output error" write_block stale
    pipevol volume unmap db > /dev/null
    # The export belongs to whoever attached the volume last.
    is_attached
    wait_until test ! -e $DEVICE
    [ "$(pipevol volume map db)" = $DEVICE ]
    [ "$(read_block)" = current ]
}

count_devices() {
    find /sys/devices/virtual/block -name backend | wc -l
}

# The mapper is killed at a later instant of each command, and a repetition must complete the command.
check_interrupted_commands() {
    for delay_ms in $(seq 0 40 600); do
        for command in unmap map; do
            pipevol volume $command db > /dev/null 2>&1 &
            command_pid=$!
            usleep $((delay_ms * 1000))
            end_process KILL "$(cat /tmp/mapper.pid)"
            wait $command_pid || true
            start_mapper
            output=$(pipevol volume $command db)
            [ $command = map ] || [ "$(count_devices)" = 0 ]
        done
        [ "$(count_devices)" = 1 ]
        [ "$(DEVICE=$output read_block)" = current ]
    done
}
