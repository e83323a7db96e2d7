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

# systemd must have the process id 1, so it gets its own namespace.
start_systemd() {
    mkdir -p /usr/bin /var/lib/pipevol /var/tmp /run /dev/shm
    mv /usr/sbin/pipevol /usr/bin
    mount -t tmpfs tmpfs /run
    mount -t tmpfs tmpfs /dev/shm
    mount -t cgroup2 cgroup2 /sys/fs/cgroup
    ifconfig lo up
    printf 'root:x:0:0::/:/bin/sh\npipevol:x:900:900::/var/lib/pipevol:/bin/sh\n' > /etc/passwd
    printf 'root:x:0:\npipevol:x:900:\n' > /etc/group
    chown pipevol: /var/lib/pipevol
    cd /etc/systemd/system
    for target in default basic sysinit; do printf '[Unit]\nDefaultDependencies=no\n' > $target.target; done
    mkdir pipevol@.service.d
    printf '[Service]\nStandardOutput=append:/var/%%i.log\n' > pipevol@.service.d/log.conf
    container=test /usr/sbin/unshare -pf --mount-proc /usr/sbin/systemd < /dev/null > /dev/console 2>&1 &
    until [ -e /run/systemd/private ]; do sleep 1; done
}

# Runs a command in systemd's namespace.
run_beside_systemd() {
    nsenter -t "$(pidof systemd)" -p -m "$@"
}

run_as_pipevol() {
    /usr/sbin/setpriv --reuid 900 --regid 900 --clear-groups env HOME=/var/lib/pipevol /usr/bin/pipevol "$@" > /dev/console
}

run_pipevol() {
    /usr/bin/pipevol --config /var/lib/pipevol/client.toml "$@"
}

start_services() {
    run_as_pipevol cluster init --host guest --ip 127.0.0.1
    run_beside_systemd /usr/sbin/systemctl start pipevol@manager
    until token=$(run_pipevol cluster token --max-nodes 2); do sleep 1; done
    for role in replica controller; do
        run_as_pipevol node join https://127.0.0.1:7400 --token "$token" --role $role --host guest --ip 127.0.0.1
        run_beside_systemd /usr/sbin/systemctl start pipevol@$role
    done
    until [ "$(run_pipevol node list | grep -c ' up ')" = 3 ]; do sleep 1; done
}

connect_local_volume() {
    modprobe nbd
    until run_pipevol volume create db --size 32M --replicas 1 > /dev/console; do sleep 1; done
    uri=$(run_pipevol volume attach db)
    /usr/sbin/nbd-client -unix "${uri#*socket=}" /dev/nbd0 -name db > /dev/console
}

get_main_pid() {
    run_beside_systemd /usr/sbin/systemctl show --value -p MainPID "pipevol@$1"
}

count_starts() {
    grep -c 'daemon: starting' "/var/$1.log"
}

# The service of role $1 must start its executable once more, in the same process.
reload_service() {
    expected="$(get_main_pid "$1") $(($(count_starts "$1") + 1))"
    run_beside_systemd /usr/sbin/systemctl reload "pipevol@$1"
    [ "$(get_main_pid "$1") $(count_starts "$1")" = "$expected" ]
    run_pipevol volume wait db > /dev/console
}

restart_cluster() {
    expected="$(get_main_pid controller) $(($(count_starts controller) + 1))"
    run_pipevol cluster restart --yes > /dev/console
    [ "$(get_main_pid controller) $(count_starts controller)" = "$expected" ]
}

check_refused_reload() {
    expected="$(get_main_pid controller) $(count_starts controller)"
    sed -i '1i unknown_key = 1' /var/lib/pipevol/controller.toml
    chown pipevol: /var/lib/pipevol/controller.toml
    if run_beside_systemd /usr/sbin/systemctl reload pipevol@controller; then return 1; fi
    grep -q 'continues, because .* fails its check' /var/controller.log
    [ "$(get_main_pid controller) $(count_starts controller)" = "$expected" ]
}
