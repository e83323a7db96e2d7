//! A client of one volume must not reach a later volume on the same TCP port.

use pipevol_bench::BlockClient;

use crate::harness::*;

#[test]
fn client_of_a_deleted_volume_does_not_reach_the_next_one_on_its_port() {
    let cluster = TestCluster::start();
    let export = cluster.create_export(ExportKind::Tcp);
    let address = format!("127.0.0.1:{}", export.get_port().unwrap());
    let can_connect = |name: &str| BlockClient::connect(&format!("nbd://{address}/{name}")).is_ok();
    let attach_volume =
        |name: &str| cluster.run_command(&format!("volume attach {name} --listen {address}"));
    cluster.run_command("volume detach tcp");
    assert_eq!(attach_volume("tcp"), export.uri);
    assert_eq!(["", "tcp"].map(can_connect), [true, true]);
    cluster.run_command("volume detach tcp");
    cluster.run_command("volume delete tcp --yes");
    cluster.kill_node("manager-1").unwrap();
    cluster.start_nodes(&["manager-1"]).unwrap();

    cluster.run_command("volume create other --size 16M");
    assert_eq!(attach_volume("other"), format!("nbd://{address}/other"));
    assert_eq!(["", "tcp", "other"].map(can_connect), [false, false, true]);
    cluster.run_command("volume detach other");

    cluster.run_command("volume create tcp --size 16M");
    let uri = attach_volume("tcp");
    assert_eq!(["", "tcp", "other"].map(can_connect), [false; 3]);
    write_pattern(&uri, 0..MIB, Pattern(1));
    assert_eq!(build_command("nbdinfo", &uri).expect_json()["exports"][0]["export-size"], 16 * MIB);
}

#[test]
fn client_of_a_volume_that_the_metadata_lacks_does_not_reach_the_next_one_on_its_port() {
    let cluster = TestCluster::start();
    cluster.run_command("metadata backup backup.json");
    let export = cluster.create_export(ExportKind::Tcp);
    let address = format!("127.0.0.1:{}", export.get_port().unwrap());
    cluster.run_command("volume detach tcp");
    cluster.run_command("volume delete tcp --yes");
    cluster.kill_node("controller-1").unwrap();
    cluster.wipe_node("manager-1");
    cluster
        .run_command("metadata restore backup.json --manager-config nodes/manager-1/config.toml");
    cluster.start_stopped_nodes();
    cluster.run_command("metadata recover --yes");

    cluster.run_command("volume create tcp --size 16M");
    let uri = cluster.run_command(&format!("volume attach tcp --listen {address}"));
    let can_connect = |name: &str| BlockClient::connect(&format!("nbd://{address}/{name}")).is_ok();
    assert_eq!(["", "tcp"].map(can_connect), [false; 2]);
    write_pattern(&uri, 0..MIB, Pattern(1));
}
