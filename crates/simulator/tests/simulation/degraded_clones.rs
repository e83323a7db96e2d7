//! A clone never lacks a block that a stale replica restores in its source.

use pipevol_api::UpdateVolumeRequest;
use pipevol_manager::rules::{Command, Operation, SnapshotAction, VolumeAction};
use pipevol_protocol::{Output, ShardKey, View, VolumeId};

use crate::erasure::start_volume;
use crate::old_metadata::call_manager;
use crate::rebuild::damage_block;
use crate::support::*;

fn read_cloned_block(simulation: &mut Simulation) -> CheckResult<Vec<u8>> {
    simulation.execute_command(AdminRequest::for_attach(CLONE, None))?;
    match simulation.execute_requests(CLONE, View::Head, &[build_read(0)])?.pop() {
        Some(Ok(Output::Data(buffers))) => Ok(buffers.concat()),
        result => panic!("the read of the clone returned {result:?}"),
    }
}

#[test]
fn clone_is_refused_until_a_stale_replica_has_restored_a_bad_block() -> CheckResult {
    for is_evicted_before_clone in [true, false] {
        let mut simulation = start_volume(2, 2)?;
        let expected = write_durable_block(&mut simulation)?;
        let request = prepare_clone(&mut simulation)?;
        simulation.run_for(2 * SECOND)?;
        damage_block(&mut simulation, REPLICAS[0], &expected);
        simulation.cluster.pause_node(REPLICAS[1]);
        if is_evicted_before_clone {
            simulation.wait_for_members(&REPLICAS[..1])?;
        }
        let error = simulation.execute_admin_request(request.clone())?.unwrap_err();
        assert!(error.message.contains("unreadable blocks"), "{error}");

        simulation.cluster.start_node(REPLICAS[1]);
        simulation.run_for(60 * SECOND)?;
        simulation.wait_for_members(&REPLICAS[..2])?;
        simulation.execute_command(request)?;
        assert!(read_cloned_block(&mut simulation)? == expected);
    }
    Ok(())
}

#[test]
fn degraded_volume_without_a_bad_block_is_cloned() -> CheckResult {
    let mut simulation = start_volume(2, 2)?;
    let expected = write_durable_block(&mut simulation)?;
    let request = prepare_clone(&mut simulation)?;
    simulation.cluster.pause_node(REPLICAS[1]);
    simulation.execute_command(request)?;
    assert!(read_cloned_block(&mut simulation)? == expected);
    Ok(())
}

#[test]
fn check_of_a_deleted_clone_delays_no_snapshot() -> CheckResult {
    let mut simulation = start_volume(2, 2)?;
    simulation.write_stripes(4)?;
    simulation.execute_snapshot_action("old", SnapshotAction::Create)?;
    simulation.cluster.kill_node(REPLICAS[1])?;
    simulation.wait_for_members(&REPLICAS[..1])?;
    let faults = DiskFaults { constant_latency: 50 * MILLISECOND, ..Default::default() };
    simulation.cluster.set_disk_faults(REPLICAS[0], faults);
    let action = SnapshotAction::Clone { id: CLONE, name: "volume-2".into() };
    for (request_id, operation) in [
        (
            "clone",
            Operation::Snapshot { volume: "volume-1".into(), snapshot: "old".into(), action },
        ),
        ("delete", Operation::Volume { volume: "volume-2".into(), action: VolumeAction::Delete }),
    ] {
        let command =
            Command { request_id: Some(request_id.into()), actor: "test".into(), operation };
        call_manager(&mut simulation, |manager, now| manager.handle_command(now, &command))?
            .unwrap();
        simulation.run_for(SECOND)?;
    }
    let started_at = simulation.cluster.get_time();
    simulation.execute_snapshot_action("new", SnapshotAction::Create)?;
    let duration = simulation.cluster.get_time() - started_at;
    assert!(duration < 5 * SECOND, "the snapshot took {duration:?}");
    Ok(())
}

#[test]
fn clone_during_a_retirement_leaves_no_orphan_store() -> CheckResult {
    for delay_ms in (0..60).step_by(4) {
        let mut simulation = start_empty_volume(ClusterConfig::default(), VolumeConfig::default())?;
        write_durable_block(&mut simulation)?;
        let request = prepare_clone(&mut simulation)?;
        // The clone then lasts until after the retirement that it overlaps.
        for node in REPLICAS {
            let faults = DiskFaults { constant_latency: MILLISECOND, ..Default::default() };
            simulation.cluster.set_disk_faults(node, faults);
        }
        let update = UpdateVolumeRequest { replica_count: Some(1), ..Default::default() };
        simulation.start_admin_request(AdminRequest::Volume(VOLUME, VolumeAction::Update(update)));
        simulation.run_for(delay_ms * MILLISECOND)?;
        simulation.execute_command(request)?;
        simulation.run_for(60 * SECOND)?;
        let key = ShardKey { volume: CLONE, ..FIRST_SHARD };
        let has_store =
            |node: &NodeId| !simulation.cluster.get_disk(*node).files.list_files(key).is_empty();
        let nodes = Vec::from_iter(REPLICAS.into_iter().filter(has_store));
        assert_eq!(nodes, simulation.cluster.list_member_nodes(CLONE), "delay: {delay_ms} ms");
    }
    Ok(())
}

#[test]
fn member_retires_between_queued_clones() -> CheckResult {
    const CLONE_COUNT: usize = 12;
    let mut simulation = start_empty_volume(ClusterConfig::default(), VolumeConfig::default())?;
    write_durable_block(&mut simulation)?;
    simulation.execute_snapshot_action("old", SnapshotAction::Create)?;
    for node in REPLICAS {
        let faults = DiskFaults { constant_latency: 20 * MILLISECOND, ..Default::default() };
        simulation.cluster.set_disk_faults(node, faults);
    }
    // The admin client sends a request only once the previous one has completed, so it would queue nothing.
    let clones = (CLONE.0..).take(CLONE_COUNT).map(|id| Operation::Snapshot {
        volume: "volume-1".into(),
        snapshot: "old".into(),
        action: SnapshotAction::Clone { id: VolumeId(id), name: format!("volume-{id}") },
    });
    let update = UpdateVolumeRequest { replica_count: Some(2), ..Default::default() };
    let update =
        Operation::Volume { volume: "volume-1".into(), action: VolumeAction::Update(update) };
    for id in (CLONE.0..).take(CLONE_COUNT) {
        simulation.cluster.register_clone(VOLUME, VolumeId(id));
    }
    let first_intent = simulation.cluster.get_membership(VOLUME).completed_intent;
    for operation in clones.chain([update]) {
        let request_id = Some(operation.to_string());
        let command = Command { request_id, actor: "admin".into(), operation };
        call_manager(&mut simulation, |manager, now| manager.handle_command(now, &command))?
            .expect("the command is accepted");
    }
    let count_clones = |simulation: &Simulation| {
        (simulation.cluster.get_membership(VOLUME).completed_intent.0 - first_intent.0) as usize
    };
    simulation.wait_until(60 * SECOND, "the retirement", |simulation| {
        simulation.cluster.get_membership(VOLUME).healthy_set.len() == 2
    })?;
    let clone_count = count_clones(&simulation);
    assert!(clone_count < CLONE_COUNT - 2, "the retirement has waited for {clone_count} clones");
    simulation.wait_until(60 * SECOND, "the other clones", |simulation| {
        count_clones(simulation) == CLONE_COUNT
    })
}
