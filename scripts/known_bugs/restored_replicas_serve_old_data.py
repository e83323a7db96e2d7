"""Replica hosts return as images from before a flush, and the controller has crashed.

live-snapshot: two hosts are restored with their memory, and the third stays down.
disk-images: all three disks are restored, and every host reboots.

Expected: the flushed data, or an error. --control restores no image.
"""

import sys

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
    is_rebooted = "disk-images" in sys.argv
    with FaultCluster() as cluster:
        uri = cluster.create_volume("db", "16M")
        client = connect_client(uri)
        write_and_flush(client, OLD_DATA)
        replicas = cluster.list_node_names("replica")
        restored_nodes = replicas if is_rebooted else replicas[:2]
        cluster.wait_for_members("db", *replicas)
        # Without a manager, the periodic watermark cannot fall between the flush and the crash.
        cluster.kill_nodes("manager-1")
        for name in restored_nodes:
            cluster.save_image(name)
        write_and_flush(client, NEW_DATA)
        cluster.kill_nodes("controller-1", *replicas)
        if not IS_CONTROL:
            for name in restored_nodes:
                cluster.restore_image(name)
        if is_rebooted:
            cluster.simulate_reboot()
        cluster.start_nodes("manager-1", "controller-1", *restored_nodes)
        return find_stale_read(uri)


run_test(find_violation)
