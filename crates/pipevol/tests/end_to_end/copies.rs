//! Copies are counted by failure domain.

use pipevol_protocol::VolumeState;
use rustix::io::Errno;

use crate::harness::*;

#[test]
fn two_members_on_one_host_do_not_satisfy_min_replicas() {
    let cluster = TestCluster::start_with_options("replica_count = 2");
    let volume = cluster.create_named_volume("db", "--size 1G --replicas 2 --min-replicas 2");
    write_pattern(&volume.uri, 0..MIB, Pattern(1));
    cluster.kill_node("replica-2").unwrap();
    let (old_path, new_path) =
        (cluster.get_data_dir("replica-1"), cluster.get_directory().join("new"));
    cluster.run_command(&format!("disk add replica-1 {}", new_path.display()));
    cluster.run_command(&format!("disk drain replica-1 {} --no-wait", old_path.display()));
    volume.wait_for_members(&["replica-1", "replica-1"]);

    cluster.run_command("volume set db --io-timeout 1s");
    assert_errno(try_write_pattern(&volume.uri, 0..BLOCK_BYTES, Pattern(2)), Errno::IO);
    assert_eq!(volume.wait_for_reason("writes wait").state, VolumeState::Unavailable);

    cluster.run_command("volume set db --io-timeout 30s");
    cluster.start_stopped_nodes();
    write_pattern(&volume.uri, 0..MIB, Pattern(3));
    volume.wait_for_members(&["replica-1", "replica-2"]);
}
