"""A controller node joins while replica-3 is down, gets the volume, and is cut off with both members.

Expected: a lossy recovery from replica-3 is refused, or that controller stops serving. With
--control, replica-3 has learned of the node before it goes down.
"""

import shutil
import signal

from known_bugs.fault_cluster import (
    IS_CONTROL,
    NEW_DATA,
    OLD_DATA,
    FaultCluster,
    check_read,
    connect_client,
    drop_packets,
    run_test,
    write_and_flush,
)

ISOLATED_NODES = ("controller-2", "replica-1", "replica-2")
ISOLATED_GROUP_ID = 61000
GROUP_WRAPPER = ("setpriv", "--regid", ISOLATED_GROUP_ID, "--clear-groups")


def join_controller(cluster):
    """A removed node gets a new credential once its data directory is deleted."""
    shutil.rmtree(cluster.get_data_directory("controller-2"))
    cluster.restart_with_wrapper("controller-2", *GROUP_WRAPPER)


def isolate_nodes(cluster):
    member_ports = ", ".join(cluster.get_port(name) for name in ISOLATED_NODES[1:])
    other_ports = ", ".join(cluster.get_port(name) for name in ("manager-1", "replica-3"))
    drop_packets(
        "output",
        f"meta skgid {ISOLATED_GROUP_ID} tcp dport {{ {other_ports} }}",
        f"meta skgid != {ISOLATED_GROUP_ID} tcp dport {{ {member_ports} }}",
    )


def find_violation():
    with FaultCluster(3, ["--controllers", 2]) as cluster:
        for name in ISOLATED_NODES[1:]:
            cluster.restart_with_wrapper(name, *GROUP_WRAPPER)
        cluster.stop_nodes("controller-2")
        cluster.run_command("node", "remove", "controller-2", "--yes")
        write_and_flush(connect_client(cluster.create_volume("db", "16M")), OLD_DATA)
        backup_path = cluster.directory / "backup.json"
        cluster.run_command("metadata", "backup", backup_path)
        if IS_CONTROL:
            join_controller(cluster)
            # This returns once the node has stored its assignments.
            cluster.run_command("node", "delete-orphans", "replica-3", "--yes")
        cluster.kill_nodes("replica-3")
        if not IS_CONTROL:
            join_controller(cluster)
        uri = cluster.run_command("volume", "attach", "db", "--force", "--node", "controller-2")
        old_client = connect_client(uri)
        write_and_flush(old_client, OLD_DATA)
        cluster.wait_for_members("db", *ISOLATED_NODES[1:])
        isolate_nodes(cluster)

        cluster.restore_metadata(backup_path)
        # `up` waits for the registration of every node that is not paused.
        for name in ISOLATED_NODES:
            cluster.pause_node(name)
        cluster.start_nodes("manager-1", "replica-3")
        cluster.signal_nodes(signal.SIGCONT, *ISOLATED_NODES)
        result = cluster.try_command("metadata", "recover", "--yes")
        if "node remove controller-2" in result.stderr:
            return None
        assert result.returncode == 0, result.stderr
        write_and_flush(connect_client(cluster.reattach_volume("db")), NEW_DATA)
        return check_read(old_client, NEW_DATA)


run_test(find_violation)
