"""The manager and the controller return as disk images from before an eviction of two replicas.

The only current replica is down. Expected: the flushed data, or an error.
--control restores no image, and starts that replica too.
"""

from known_bugs.fault_cluster import (
    IS_CONTROL,
    NEW_DATA,
    OLD_DATA,
    FaultCluster,
    connect_client,
    find_stale_read,
    run_test,
    write_and_flush,
)


def find_violation():
    restored_nodes, stale_nodes = ["manager-1", "controller-1"], ["replica-1", "replica-2"]
    with FaultCluster() as cluster:
        uri = cluster.create_volume("db", "16M")
        client = connect_client(uri)
        write_and_flush(client, OLD_DATA)
        cluster.wait_for_members("db", *stale_nodes, "replica-3")
        for name in restored_nodes:
            cluster.save_image(name)
        cluster.kill_simultaneously(*stale_nodes)
        write_and_flush(client, NEW_DATA)
        cluster.kill_nodes(*restored_nodes, "replica-3")
        if IS_CONTROL:
            cluster.start_nodes()
        else:
            for name in restored_nodes:
                cluster.restore_image(name)
            cluster.start_nodes(*restored_nodes, *stale_nodes)
        return find_stale_read(uri)


run_test(find_violation)
