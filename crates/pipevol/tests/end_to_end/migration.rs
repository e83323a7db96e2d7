//! A second export that forwards to the owner, until the volume moves. `scripts/test-handover` migrates a guest.

use std::process::Stdio;
use std::time::Duration;

use pipevol_api::VolumeInfo;
use pipevol_bench::{BlockClient, WorkloadOptions};

use crate::harness::*;

const NODES: [&str; 2] = ["controller-1", "controller-2"];

fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start_with_options("controller_count = 2\nencrypts_loopback = true");
    cluster.run_command("volume create db --size 64M --shards 2");
    cluster
}

/// Opens the second export, and makes `volume` use it.
fn attach_destination(cluster: &TestCluster, volume: &mut TestVolume, node: &str) {
    volume.uri = cluster.run_command(&format!("volume attach db --node {node} --migrate"));
}

#[test]
fn volume_follows_its_client_there_and_back_on_each_frontend() {
    let cluster = start_cluster();
    for frontend in ["nbd", "vhost-user-blk"] {
        let uri = cluster
            .run_command(&format!("volume attach db --node controller-1 --frontend {frontend}"));
        let mut volume = cluster.get_attached_volume("db", uri);
        write_pattern(&volume.uri, LOAD_BYTES..LOAD_BYTES + MIB, Pattern(1));
        BlockClient::connect(&volume.uri)
            .unwrap()
            .write_at(0, &vec![0; LOAD_BYTES as usize])
            .unwrap();
        for [source, destination] in [NODES, [NODES[1], NODES[0]]] {
            let source_load = volume.start_load();
            attach_destination(&cluster, &mut volume, destination);
            let load = volume.start_load();
            assert_pattern(&volume.uri, LOAD_BYTES..LOAD_BYTES + MIB, Pattern(1));
            let info = volume.get_info();
            assert_eq!(
                (&*info.controller, info.migration.unwrap().uri),
                (source, Some(volume.uri.clone()))
            );

            source_load.stop_without_errors();
            let info = wait_until(|| volume.get_info(), |info| info.controller == destination);
            assert_eq!((info.uri, info.migration), (Some(volume.uri.clone()), None));
            cluster.run_command("volume migrate db --commit");
            load.stop_without_errors();
        }
        volume.assert_converged();
        cluster.run_command("volume detach db");
    }
}

#[test]
fn requests_of_any_length_a_resize_and_a_handover_of_either_node_pass_through_the_second_export() {
    const MAX_BYTES: usize = 32 << 20;
    let cluster = start_cluster();
    let mut volume = cluster
        .get_attached_volume("db", cluster.run_command("volume attach db --node controller-1"));
    let mut source_client = BlockClient::connect(&volume.uri).unwrap();
    attach_destination(&cluster, &mut volume, "controller-2");
    let mut client = BlockClient::connect(&volume.uri).unwrap();
    for length in [1, 5000, MAX_BYTES] {
        let data = Pattern(2).generate_bytes(0..MAX_BYTES as u64)[..length].to_vec();
        client.write_at(LOAD_BYTES + 1, &data).unwrap();
        assert!(client.read_at(LOAD_BYTES + 1, length as u32).unwrap() == data);
        assert!(source_client.read_at(LOAD_BYTES + 1, length as u32).unwrap() == data);
    }
    cluster.run_command("volume resize db --size 128M");
    let connect = || BlockClient::connect(&volume.uri).unwrap().get_export().size_bytes;
    wait_until(connect, |size_bytes| *size_bytes == 128 * MIB);

    let load = volume.start_load();
    for node in NODES {
        cluster.run_command(&format!("node restart {node}"));
        load.wait_for_progress();
    }
    assert_eq!(volume.get_info().controller, "controller-1");
    cluster.run_command("volume migrate db --commit");
    cluster.build_command("volume migrate db --abort").expect_failure("already committed");
    assert!(source_client.flush().is_err());
    load.stop_without_errors();
    volume.assert_converged();
}

#[test]
fn source_keeps_serving_after_an_abort_or_the_loss_of_the_destination() {
    let cluster = start_cluster();
    let migrate = "volume attach db --node controller-2 --migrate";
    cluster.build_command(migrate).expect_failure("is not attached");
    let volume = cluster
        .get_attached_volume("db", cluster.run_command("volume attach db --node controller-1"));
    let load = volume.start_load();
    cluster.build_command("volume migrate db --commit").expect_failure("has no migration");
    cluster
        .build_command("volume attach db --node controller-1 --migrate")
        .expect_failure("already attached");

    let uri = cluster.run_command(migrate);
    assert_eq!(cluster.run_command(migrate), uri);
    let mut client = BlockClient::connect(&uri).unwrap();
    client.write_at(LOAD_BYTES, &[1; 4096]).unwrap();
    cluster.run_command("volume migrate db --abort");
    assert!(client.write_at(LOAD_BYTES, &[2; 4096]).is_err());
    assert_eq!(read_block(&volume.uri, LOAD_BYTES).unwrap(), [1; 4096]);
    cluster.build_command("volume migrate db --commit").expect_failure("was aborted");

    cluster.run_command(migrate);
    cluster.kill_node("controller-2").unwrap();
    cluster.wait_until_down("controller-2");
    cluster.build_command("volume migrate db --commit").expect_failure("controller-2 is down");
    cluster.run_command("volume migrate db --abort");
    load.stop_without_errors();
    volume.assert_converged();
}

#[test]
fn destination_holds_its_requests_while_the_source_is_dead_and_then_takes_over() {
    let cluster = start_cluster();
    let mut volume = cluster
        .get_attached_volume("db", cluster.run_command("volume attach db --node controller-1"));
    let _source_client = BlockClient::connect(&volume.uri).unwrap();
    attach_destination(&cluster, &mut volume, "controller-2");
    let mut client = PipelinedClient(pipevol_bench::connect(&volume.uri).unwrap());
    client.queue_write(0, 4096, 1);
    assert!(client.wait_for_completion());

    // A source that restarts waits for its own client to return.
    cluster.kill_node("controller-1").unwrap();
    cluster.start_stopped_nodes();
    client.queue_write(4096, 4096, 2);
    assert!(client.wait_for_completion());
    assert!(!volume.get_info().migration.unwrap().is_committed);

    cluster.pause_and_wait("controller-1");
    client.queue_write(8192, 4096, 3);
    client.send_requests();
    cluster.kill_node("controller-1").unwrap();
    cluster.run_command("volume migrate db --commit");
    assert!(client.wait_for_completion());
    let data = BlockClient::connect(&volume.uri).unwrap().read_at(0, 3 * 4096).unwrap();
    assert!(data == [[1; 4096], [2; 4096], [3; 4096]].concat());
}

/// Slow disks make the source's stop and the destination's takeover last for about 100 ms each.
#[test]
fn kill_of_either_controller_or_of_the_manager_during_the_move_loses_no_write() {
    let cluster = start_cluster();
    let mut volume = cluster
        .get_attached_volume("db", cluster.run_command("volume attach db --node controller-1"));
    let mut nodes = NODES;
    for (delay_ms, victim_index) in
        [0, 100].into_iter().flat_map(|delay| (0..3).map(move |index| (delay, index)))
    {
        let _source_client = BlockClient::connect(&volume.uri).unwrap();
        attach_destination(&cluster, &mut volume, nodes[1]);
        // A write that is sent again may replace a concurrent one, which the checker does not allow.
        let options = WorkloadOptions { connection_count: 1, queue_depth: 1, ..Default::default() };
        let load = volume.start_custom_load(options);
        cluster.set_disk_faults("--latency 10ms");
        let mut commit = cluster.build_command("volume migrate db --commit");
        let mut commit = commit.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        let is_committed = |info: &VolumeInfo| {
            info.migration.as_ref().is_none_or(|migration| migration.is_committed)
        };
        wait_until(|| volume.get_info(), is_committed);
        std::thread::sleep(Duration::from_millis(delay_ms));
        cluster.kill_node([nodes[0], nodes[1], "manager-1"][victim_index]).unwrap();
        cluster.start_stopped_nodes();
        commit.wait().unwrap();
        cluster.run_command("volume migrate db --commit");
        cluster.set_disk_faults("--latency 0ms");
        match victim_index {
            1 => load.stop_after_disconnects(),
            _ => load.stop_without_errors(),
        }
        nodes.reverse();
    }
    volume.assert_converged();
}
