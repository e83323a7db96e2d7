"""The metadata and the controller node both lose the record of a deleted volume's export.

Expected: its client does not reach the next volume on that port. --control keeps the node's file.
"""

import subprocess

from known_bugs.fault_cluster import IS_CONTROL, SETUP_TIMEOUT_S, FaultCluster, run_test

ATTACH_FLAGS = ["--listen", "127.0.0.1:10809"]


def run_qemu_io(uri, command):
    """Returns whether the command has succeeded."""
    arguments = ["qemu-io", "-f", "raw", "-c", command, uri]
    return subprocess.run(arguments, timeout=SETUP_TIMEOUT_S).returncode == 0


def find_violation():
    with FaultCluster() as cluster:
        backup_path = cluster.directory / "backup.json"
        cluster.run_command("metadata", "backup", backup_path)
        old_uri = cluster.create_volume("db", "16M", [], ATTACH_FLAGS)
        cluster.run_command("volume", "detach", "db")
        cluster.run_command("volume", "delete", "db", "--yes")
        cluster.stop_nodes("controller-1")
        if not IS_CONTROL:
            (path,) = (cluster.directory / "nodes/controller-1").glob("*.permissions")
            path.unlink()
        cluster.restore_backup(backup_path)
        cluster.run_command("metadata", "recover", "--yes")
        new_uri = cluster.create_volume("db", "16M", [], ATTACH_FLAGS)
        assert run_qemu_io(new_uri, "write -P 2 0 4k")
        has_written = run_qemu_io(old_uri, "write -P 1 0 4k")
        assert run_qemu_io(new_uri, f"read -P {1 if has_written else 2} 0 4k")
        return "the old URI has overwritten the new volume" if has_written else None


run_test(find_violation)
