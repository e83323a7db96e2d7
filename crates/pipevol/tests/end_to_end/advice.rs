//! An unavailable volume names the least destructive action, and a salvage loses no more than it must.

use std::fs;
use std::ops::Range;

use pipevol_api::{NodeAgent, NodeReport, Registration, ReplicaConfig, TlsCredential, load_config};
use pipevol_protocol::VolumeState;
use rustix::io::Errno;

use crate::harness::*;

const DATA: Range<u64> = LOAD_BYTES..LOAD_BYTES + MIB;

#[test]
fn salvage_is_refused_while_another_node_has_the_current_disk() {
    let cluster = TestCluster::start_with_options("replica_count = 4");
    let volume = cluster.create_volume_without_node("replica-4");
    write_pattern(&volume.uri, DATA, Pattern(1));
    cluster.kill_nodes(&["replica-2", "replica-3"]).unwrap();
    write_pattern(&volume.uri, DATA, Pattern(2));
    cluster.kill_node("replica-1").unwrap();
    cluster.wipe_node("replica-4");
    cluster.delete_witnesses();
    fs::rename(cluster.get_data_dir("replica-1"), cluster.get_data_dir("replica-4")).unwrap();
    cluster.run_command("up --detach --only replica-2,replica-3,replica-4");
    wait_until(|| cluster.run_command("status"), |status| status.contains("is a copy of a disk"));
    volume.wait_for_state(VolumeState::Unavailable);

    cluster
        .build_command("volume salvage db --yes")
        .expect_failure("pipevol node remove replica-1");
    assert!(!volume.wait_for_reason("node remove replica-1").reason.unwrap().contains("salvage"));
    cluster.run_command("node remove replica-1 --yes");
    assert_pattern(&volume.uri, DATA, Pattern(2));
}

#[test]
fn salvage_uses_the_store_of_a_removed_replica() {
    let cluster = TestCluster::start_with_options("replica_count = 2");
    let volume = cluster.create_named_volume("db", "--size 64M --replicas 2");
    write_pattern(&volume.uri, DATA, Pattern(1));
    cluster.kill_node("replica-1").unwrap();
    volume.wait_for_eviction("replica-1");
    cluster.run_command("volume set db --replicas 1");
    wait_until(|| volume.get_info().replicas, |replicas| replicas.len() == 1);
    cluster.kill_node("replica-2").unwrap();
    volume.wait_for_state(VolumeState::Unavailable);
    cluster.run_command("up --detach --only replica-1");
    cluster.run_command("volume salvage db --yes");
    assert_errno(read_block(&volume.uri, LOAD_BYTES), Errno::IO);
    cluster.run_command("volume detach db");
    let volume = cluster.attach_volume("db");
    assert_pattern(&volume.uri, DATA, Pattern(1));
}

#[test]
fn host_that_is_missing_after_a_site_shutdown_needs_one_node_removal() {
    let cluster = TestCluster::start();
    let volume = cluster.create_named_volume("db", "--size 64M --min-replicas 3");
    write_pattern(&volume.uri, DATA, Pattern(1));
    cluster.run_command("volume set db --min-replicas 1");
    cluster.simulate_reboot();
    cluster.run_command("up --detach --only manager-1,controller-1,replica-1,replica-2");
    let reason = volume.wait_for_reason("only on replica-3").reason.unwrap();
    assert!(!reason.contains("salvage"), "{reason}");
    let reason = volume.wait_for_reason("`pipevol node remove replica-3`").reason.unwrap();
    assert_contains(reason, "flushed data is not at risk");
    cluster.run_command("node remove replica-3 --yes");
    assert_pattern(&volume.uri, DATA, Pattern(1));
}

#[test]
fn last_member_that_the_manager_reaches_gets_no_advice_to_salvage() {
    let cluster = TestCluster::start_with_options("replica_count = 1\nhas_proxies = true");
    let volume = cluster.create_named_volume("db", "--size 64M --replicas 1");
    cluster.get_network().cut("controller-1", "replica-1");
    std::thread::scope(|scope| {
        scope.spawn(|| write_pattern(&volume.uri, DATA, Pattern(1)));
        let reason = volume.wait_for_reason("only on replica-1").reason.unwrap();
        cluster.get_network().heal();
        assert!(reason.contains("resumes by itself") && !reason.contains("salvage"), "{reason}");
    });
}

#[test]
fn status_names_both_versions_of_a_refused_node() {
    let cluster = TestCluster::start_with_options("replica_count = 1");
    cluster.stop_node("replica-1").unwrap();
    let config: ReplicaConfig = load_config(&cluster.get_config_path("replica-1")).unwrap();
    let credential = TlsCredential::load(&config.cluster.credential_file).unwrap();
    let report_release_0_1_0 = async {
        let agent = NodeAgent::start(
            &config.node,
            &config.cluster,
            &credential,
            Registration::for_current_process(config.cluster.id, &config.node, "data".as_ref()),
            NodeReport::default(),
        )
        .unwrap();
        agent.update_report(|report| {
            (report.software_version, report.protocol_versions) = (Some("0.1.0".into()), None);
        });
        while cluster.client.get_node("replica-1").await.unwrap().version.unwrap() != "0.1.0" {}
    };
    // On one thread, the agent sends nothing before its report is changed.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime
        .block_on(async { tokio::time::timeout(WAIT_TIMEOUT, report_release_0_1_0).await })
        .unwrap();
    let expected = concat!(
        "version 0.1.0 (protocol 2) and the manager runs version ",
        env!("CARGO_PKG_VERSION")
    );
    assert_contains(cluster.run_command("status"), expected);
}

#[test]
fn volume_below_min_replicas_is_unavailable_and_has_no_grace_period() {
    let options = "replica_count = 4\noverrides.manager.policy.replacement_grace_ms = 3600000";
    let cluster = TestCluster::start_with_options(options);
    let volume = cluster.create_volume_without_node("replica-4");
    cluster.run_command("volume set db --min-replicas 2");
    cluster.kill_nodes(&["replica-1", "replica-2", "replica-4"]).unwrap();
    volume.wait_for_reason("writes wait");
    assert_contains(cluster.run_command("status"), "1 unavailable");
    cluster.start_nodes(&["replica-4"]).unwrap();
    write_pattern(&volume.uri, DATA, Pattern(1));
    volume.wait_for_members(&["replica-3", "replica-4"]);
}
