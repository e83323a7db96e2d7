//! The manager's directory is put back without `metadata restore`.

use crate::harness::*;
use crate::recovery::assert_waits_for_replica;

#[test]
fn copied_manager_directory_is_noticed_while_every_node_that_knows_better_is_down() {
    for is_in_place in [false, true] {
        let cluster = TestCluster::start();
        let volume = cluster.create_volume();
        write_pattern(&volume.uri, 0..MIB, Pattern(1));
        cluster.save_disk_image("manager-1");
        cluster.kill_nodes(&["replica-1", "replica-2"]).unwrap();
        write_pattern(&volume.uri, 0..MIB, Pattern(2));
        cluster.kill_all_nodes().unwrap();
        cluster.wipe_node("controller-1");
        if is_in_place {
            let directory = cluster.get_data_dir("manager-1");
            let paths = [directory.with_extension("image"), directory];
            build_command("cp", "--archive --no-target-directory").args(paths).expect_success();
        } else {
            cluster.restore_disk_image("manager-1");
        }
        cluster.run_command("up --detach --only manager-1,controller-1,replica-1,replica-2");
        assert_waits_for_replica(&volume, "replica-3");

        cluster.start_stopped_nodes();
        assert_pattern(&cluster.attach_volume("db").uri, 0..MIB, Pattern(2));
    }
}

#[test]
fn changed_permissions_of_the_manager_directory_start_no_recovery() {
    let cluster = TestCluster::start();
    cluster.create_volume();
    cluster.kill_nodes(&["manager-1", "replica-1"]).unwrap();
    build_command("chmod", "--recursive u+r")
        .arg(cluster.get_data_dir("manager-1"))
        .expect_success();
    cluster.run_command("up --detach --only manager-1");
    assert_eq!(pipevol::block_on(cluster.client.get_status()).unwrap().recovering_volume_count, 0);
}
