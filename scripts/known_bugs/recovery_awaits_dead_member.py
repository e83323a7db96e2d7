"""After a controller crash and a metadata restore, one of three members dies after its report.

Expected: the recovered volume serves from the other two. --control stops the controller cleanly.
"""

from harness.commands import wait_until
from known_bugs.fault_cluster import (
    IS_CONTROL,
    NEW_DATA,
    FaultCluster,
    check_read,
    connect_client,
    run_test,
    write_and_flush,
)


def has_all_reports(cluster):
    plan = cluster.run_json_command("metadata", "recover", "--dry-run")
    return not plan["unreported_nodes"] and len(plan["volumes"][0]["store_nodes"]) == 3


def find_violation():
    with FaultCluster() as cluster:
        uri = cluster.create_volume("db", "16M", ["--io-timeout", "10s"])
        write_and_flush(connect_client(uri), NEW_DATA)
        cluster.wait_for_members("db", *cluster.list_node_names("replica"))
        backup_path = cluster.directory / "backup.json"
        cluster.run_command("metadata", "backup", backup_path)
        if IS_CONTROL:
            cluster.stop_nodes("controller-1")
        else:
            cluster.kill_nodes("controller-1")
        cluster.restore_backup(backup_path)
        wait_until(lambda: has_all_reports(cluster), "every member has reported")
        cluster.kill_nodes("replica-3")
        cluster.run_command("metadata", "recover", "--skip-losses", "--yes")
        violation = check_read(connect_client(uri), NEW_DATA)
        return violation and f"{violation}; reason: {cluster.get_volume('db')['reason']}"


run_test(find_violation)
