"""One of two controller nodes reaches the standby manager but not the leader. A replica then dies.

Expected: the replica is evicted, and a write succeeds. --control drops no packet.
"""

from harness.commands import BackgroundCommand, HarnessError, wait_until
from known_bugs.fault_cluster import (
    IS_CONTROL,
    NEW_DATA,
    OLD_DATA,
    FaultCluster,
    connect_client,
    drop_packets,
    is_listening,
    run_test,
    write_and_flush,
)

ETCD_PORT = 2379
CONTROLLER_GROUP_ID = 61000


def write_during_partition(cluster):
    cluster.restart_with_wrapper(
        "controller-1", "setpriv", "--regid", CONTROLLER_GROUP_ID, "--clear-groups"
    )
    uri = cluster.create_volume("db", "16M", ["--io-timeout", "15s"], ["--node", "controller-1"])
    client = connect_client(uri)
    write_and_flush(client, OLD_DATA)
    cluster.wait_for_members("db", *cluster.list_node_names("replica"))
    leader = cluster.get_leader()
    if not IS_CONTROL:
        drop_packets(
            "output", f"meta skgid {CONTROLLER_GROUP_ID} tcp dport {cluster.get_port(leader)}"
        )
    cluster.kill_nodes("replica-3")
    try:
        client.write_range(0, NEW_DATA)
    except HarnessError as error:
        return f"write: {error}"
    return None


def find_violation():
    url = f"http://127.0.0.1:{ETCD_PORT}"
    flags = ["--listen-client-urls", url, "--advertise-client-urls", url]
    with BackgroundCommand(["etcd", "--data-dir", "/dev/shm/etcd", *flags]):
        wait_until(lambda: is_listening(ETCD_PORT), "etcd listens")
        with FaultCluster(3, ["--controllers", 2, "--managers", 2, "--etcd", url]) as cluster:
            return write_during_partition(cluster)


run_test(find_violation)
