//! Each allowance excuses its own cause, and the checker reports a violation beside it.

use std::collections::BTreeMap;
use std::time::Duration;

use pipevol_api::UpdateVolumeRequest;
use pipevol_checker::{Checker, OperationId, Request};
use pipevol_manager::rules::VolumeAction;
use pipevol_protocol::{
    BLOCK_SIZE, BlockData, BlockRun, Checksum, Continuity, DiskId, LostRange, OpenRequest,
    OpenedShard, Operation, OperationError, Output, OwnerId, Position, ProtocolVersion,
    RepairToken, Request as LinkRequest, Response, ScanEntry, Sequence, ShardIndex, ShardKey,
    ShardState, SnapshotId, StoreReply, StoreRequest, StoreResponse, Tag, View, VolumeId,
};
use pipevol_store::StoreTuning;
use pipevol_store::disk::{FileId, FileKind};

use super::acknowledgement::{StorageClaim, check_stored_data};
use super::completion::check_error;
use super::erasure::{LostMark, check_departure, check_lost_mark};
use super::identity::check_reported_damage;
use super::loss_model::Loss;
use super::progress::{check_reads_from_full_disks, forget_lost_objects};
use super::{
    CheckResult, CheckerKind, Checkers, DiskFault, InspectedHost, Inspector, Invocation, LinkKey,
};
use crate::{
    AdminRequest, ClusterConfig, CommitFaults, Damage, DiskImage, NodeId, Simulation, VolumeConfig,
    WorkloadConfig,
};

const VOLUME: VolumeId = VolumeId(1);
const KEY: ShardKey = ShardKey { volume: VOLUME, shard: ShardIndex(0) };
const REPLICAS: [NodeId; 3] = [NodeId::Replica(0), NodeId::Replica(1), NodeId::Replica(2)];
const CONTROLLER: NodeId = NodeId::Controller(0);
const OTHER_CONTROLLER: NodeId = NodeId::Controller(1);
const SECOND: Duration = Duration::from_secs(1);

/// Block 0 is synced in the files of each store.
fn start_volume() -> CheckResult<Simulation> {
    let mut simulation = Simulation::start(ClusterConfig::default(), WorkloadConfig::default());
    simulation.run_for(SECOND)?;
    simulation.create_volume(VOLUME, VolumeConfig { shard_count: 1, ..Default::default() })?;
    write_block(&mut simulation)?;
    Ok(simulation)
}

fn write_block(simulation: &mut Simulation) -> CheckResult {
    let write = Request::Write { offset: 0, length: BLOCK_SIZE as u64, is_durable: true };
    assert!(simulation.execute_requests(VOLUME, View::Head, &[write])?[0].is_ok());
    simulation.run_for(2 * SECOND)
}

fn save_images(simulation: &Simulation) -> [DiskImage; 3] {
    REPLICAS.map(|node| simulation.cluster.save_disk_image(node))
}

/// Calls `inspect` for `images`, of whose changes the checkers know nothing.
fn inspect_images<T>(images: &[DiskImage], inspect: impl FnOnce(&Inspector) -> T) -> T {
    let witnesses = &BTreeMap::new();
    let hosts = images.iter().map(|image| {
        (image.id, InspectedHost { files: &image.files, staging_ring: None, witnesses })
    });
    inspect(&Inspector { disks: hosts.collect(), tuning: &StoreTuning::default() })
}

fn get_failed_checker(result: CheckResult) -> Option<CheckerKind> {
    result.err().map(|violation| violation.checker)
}

/// Records a scan's reply from `disk`, and returns its link.
fn observe_scan(
    simulation: &mut Simulation,
    disk: DiskId,
    entries: Vec<ScanEntry>,
    lost_ranges: Vec<LostRange>,
) -> CheckResult<LinkKey> {
    let epoch = simulation.cluster.get_membership(VOLUME).epoch;
    let link = LinkKey { disk, key: KEY, epoch, connection: 0 };
    let reply = StoreReply::Entries { entries, lost_ranges, token: None, end: 1 };
    let response = Response::Store(StoreResponse::Reply { tag: Tag(0), reply });
    simulation.cluster.get_checkers().observe_received_response(link, &response).map(|()| link)
}

#[test]
fn damaged_data_excuses_an_unreadable_block_and_no_lost_write() -> CheckResult {
    let mut simulation = start_volume()?;
    let old_images = save_images(&simulation);
    write_block(&mut simulation)?;
    let mut images = save_images(&simulation);
    images[0].files.delete_file(KEY, FileId { kind: FileKind::Segment, number: 0 });
    let (checkers, disk) = (simulation.cluster.get_checkers(), images[0].id);
    checkers.observe_fault(disk, DiskFault::DamagedData);
    let position = checkers.observations.get_progress(disk, KEY).durable;
    for is_durable in [false, true] {
        let claim = StorageClaim { id: OperationId(0), disk, key: KEY, position, is_durable };
        let check_claim = |inspector: &Inspector| check_stored_data(checkers, inspector, claim);
        inspect_images(&images, check_claim)?;
        let result = inspect_images(&old_images, check_claim);
        assert_eq!(get_failed_checker(result), Some(CheckerKind::Acknowledgement));
    }
    Ok(())
}

#[test]
fn damaged_metadata_excuses_a_loss_only_with_its_other_copy() -> CheckResult {
    for (kind, numbers) in [(FileKind::Manifest, [0, 1, 3]), (FileKind::Log, [0, 1, 2])] {
        let mut simulation = start_volume()?;
        let losses = numbers.map(|number| {
            let (cluster, file) = (&mut simulation.cluster, FileId { kind, number });
            cluster.damage_file(REPLICAS[0], KEY, file, Damage::Delete);
            let disk = cluster.get_disk(REPLICAS[0]).id;
            cluster.get_checkers().losses.get_loss(disk, KEY)
        });
        assert_eq!(losses, [Loss::None, Loss::None, Loss::Flushed]);
    }
    Ok(())
}

#[test]
fn erasure_beside_an_unusable_store_is_reported_also_after_a_planned_retirement() -> CheckResult {
    let mut simulation = start_volume()?;
    let images = save_images(&simulation);
    for image in &images {
        simulation.cluster.get_checkers().observe_fault(image.id, DiskFault::DamagedCopy);
    }
    let (started_at, mut departed_disk) = (simulation.cluster.get_time(), None);
    for replica_count in [2, 1] {
        let update =
            UpdateVolumeRequest { replica_count: Some(replica_count), ..Default::default() };
        simulation
            .retry_admin_request(AdminRequest::Volume(VOLUME, VolumeAction::Update(update)))?;
        simulation.run_for(10 * SECOND)?;
        let members = simulation.cluster.get_membership(VOLUME).healthy_set;
        assert_eq!(members.len(), usize::from(replica_count));
        let mut disks = images.iter().map(|image| image.id);
        departed_disk = departed_disk.or(disks.find(|disk| !members.contains(disk)));
    }
    let member = simulation.cluster.get_membership(VOLUME).healthy_set[0];
    let check_erasure = |simulation: &mut Simulation, kind, numbers: &[u64]| {
        let mut images = images.clone();
        let image = images.iter_mut().find(|image| image.id == member).unwrap();
        for &number in numbers {
            image.files.truncate_file(KEY, FileId { kind, number }, 20);
        }
        let (checkers, replica) =
            (simulation.cluster.get_checkers(), (VOLUME, departed_disk.unwrap()));
        get_failed_checker(inspect_images(&images, |inspector| {
            check_departure(checkers, inspector, replica, started_at, false)
        }))
    };
    // Without its superblock the store does not open. Without its log it opens as stale.
    let file_pairs = [(FileKind::Manifest, [0, 3]), (FileKind::Log, [0, 2])];
    for (kind, numbers) in file_pairs {
        assert_eq!(check_erasure(&mut simulation, kind, &numbers[..1]), None);
        assert_eq!(check_erasure(&mut simulation, kind, &numbers), Some(CheckerKind::Erasure));
    }
    simulation.cluster.get_checkers().observe_fault(member, DiskFault::DamagedMetadata);
    for (kind, numbers) in file_pairs {
        assert_eq!(check_erasure(&mut simulation, kind, &numbers), None);
    }
    Ok(())
}

#[test]
fn lost_mark_on_an_intact_version_is_excused_only_by_damage_to_its_slot() -> CheckResult {
    let mut simulation = start_volume()?;
    let images = save_images(&simulation);
    let (images, disk) = (&images[..1], images[0].id);
    let scan = inspect_images(images, |inspector| inspector.scan_store(disk, KEY)).unwrap();
    let entry = scan.entries.into_values().next().unwrap();
    let mark = LostMark::Versions(vec![entry.key]);
    let corrupt_entry = ScanEntry { is_corrupt: true, has_read_error: false, ..entry };
    let link = observe_scan(&mut simulation, disk, vec![corrupt_entry], Vec::new())?;
    let segment = FileId { kind: FileKind::Segment, number: 0 };
    for (slot, expected) in [(1, Some(CheckerKind::Erasure)), (0, None)] {
        let damage = Damage::FlipBit { bit_offset: 8 * slot * BLOCK_SIZE as u64 };
        simulation.cluster.damage_file(REPLICAS[0], KEY, segment, damage);
        let checkers = simulation.cluster.get_checkers();
        let result =
            inspect_images(images, |inspector| check_lost_mark(checkers, inspector, link, &mark));
        assert_eq!(get_failed_checker(result), expected);
    }
    Ok(())
}

#[test]
fn damaged_index_excuses_only_the_range_that_its_store_has_reported() -> CheckResult {
    let mut simulation = start_volume()?;
    let disks = save_images(&simulation).map(|image| image.id);
    simulation.cluster.get_checkers().observe_fault(disks[0], DiskFault::DamagedIndex);
    for (disk, blocks) in [(disks[0], 0..1), (disks[1], 1..2)] {
        let range = LostRange { blocks, ..LostRange::default() };
        observe_scan(&mut simulation, disk, Vec::new(), vec![range])?;
    }
    let unreadable = &simulation.cluster.get_checkers().unreadable;
    assert_eq!(
        [0, 1, 2].map(|block| unreadable.has_lost_index_page(KEY, block)),
        [true, false, false]
    );
    assert!(!unreadable.has_lost_index_page(ShardKey { shard: ShardIndex(1), ..KEY }, 0));
    Ok(())
}

#[test]
fn mark_of_a_base_excuses_only_its_own_seed_of_a_clone_that_has_lost_the_block() -> CheckResult {
    let base = ShardKey { volume: VolumeId(2), ..KEY };
    // Block 0 is marked before the seed is created, and block 1 afterwards.
    for (block, read_index, has_own_loss, expected) in
        [(0, 0, true, true), (1, 0, true, false), (0, 1, true, false), (0, 0, false, false)]
    {
        let mut simulation = start_volume()?;
        let disks = REPLICAS.map(|node| simulation.cluster.get_disk(node).id);
        let epoch = simulation.cluster.get_membership(VOLUME).epoch;
        let Checkers { now, observations, losses, unreadable, .. } =
            simulation.cluster.get_checkers();
        let build_mark = |block| {
            let range = LostRange { blocks: block..block + 1, ..Default::default() };
            StoreRequest::SetLostRange { tag: Tag(0), token: RepairToken(0), range, is_lost: true }
        };
        let seed_lineage = Some(Box::default());
        let seed = StoreRequest::CloneHead { tag: Tag(0), volume: VOLUME, seed_lineage };
        for request in [build_mark(0), seed, build_mark(1)] {
            let link = LinkKey { disk: disks[0], key: base, epoch, connection: 0 };
            unreadable.record_request(*now, observations, link, &LinkRequest::Store(request));
        }
        let own_loss = has_own_loss.then_some((disks[2], BlockRun::Absent(1)));
        for (disk, run) in own_loss.into_iter().chain([(disks[read_index], BlockRun::Lost(1))]) {
            let (link, tag) = (LinkKey { disk, key: KEY, epoch, connection: 0 }, Tag(0));
            let view = View::Snapshot(SnapshotId(1));
            let read = StoreRequest::Read { tag, view, range: block..block + 1 };
            unreadable.record_request(*now, observations, link, &LinkRequest::Store(read));
            let reply = StoreResponse::Reply { tag, reply: StoreReply::Blocks([run].into()) };
            unreadable.record_response(*now, observations, losses, link, &Response::Store(reply));
        }
        let is_excused = unreadable.has_failed(KEY, block, disks[read_index], *now);
        assert_eq!(is_excused, expected, "{:?}", (block, read_index, has_own_loss));
    }
    Ok(())
}

#[test]
fn accepted_loss_excuses_an_absent_volume_only_if_the_plan_removes_it() -> CheckResult {
    let mut simulation = start_volume()?;
    let inventory = simulation.inventory.clone();
    REPLICAS.into_iter().try_for_each(|node| simulation.cluster.kill_node(node))?;
    for action in [VolumeAction::Detach, VolumeAction::Delete] {
        simulation.execute_admin_request(AdminRequest::Volume(VOLUME, action))?.unwrap();
    }
    simulation.inventory = inventory;
    simulation.cluster.get_checkers().losses.record_salvage(VOLUME);
    forget_lost_objects(&mut simulation)?;
    assert_eq!(simulation.list_volumes(), [VOLUME]);
    simulation.cluster.get_checkers().metadata.removed_volumes.insert(VOLUME);
    forget_lost_objects(&mut simulation)?;
    assert_eq!(simulation.list_volumes(), []);
    Ok(())
}

/// The operator would salvage the volume if the progress checker allowed it.
#[test]
fn member_with_the_witness_of_an_abandoned_history_needs_no_salvage() -> CheckResult {
    let mut simulation = start_volume()?;
    let (images, records) = (save_images(&simulation), simulation.cluster.get_metadata().clone());
    simulation.cluster.kill_node(CONTROLLER)?;
    simulation.run_for(10 * SECOND)?;
    simulation.retry_admin_request(AdminRequest::for_attach(VOLUME, Some(OTHER_CONTROLLER)))?;
    for _ in 0..4 {
        simulation.cluster.kill_node(OTHER_CONTROLLER)?;
        simulation.cluster.start_node(OTHER_CONTROLLER);
        write_block(&mut simulation)?;
    }
    let abandoned_epoch = simulation.cluster.get_membership(VOLUME).epoch;
    // That node knows the abandoned history, so it stays down.
    simulation.cluster.kill_node(OTHER_CONTROLLER)?;
    for (node, image) in REPLICAS.into_iter().zip(images) {
        simulation.cluster.restore_disk(node, image)?;
    }
    REPLICAS[..2].iter().try_for_each(|node| simulation.cluster.cut_power(*node))?;
    simulation.cluster.restore_metadata(records)?;
    for node in REPLICAS.into_iter().chain([NodeId::Manager, CONTROLLER]) {
        simulation.cluster.start_node(node);
    }
    simulation.run_for(20 * SECOND)?;
    simulation.restore_export(VOLUME)?;
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME), REPLICAS);

    REPLICAS[..2].iter().try_for_each(|node| simulation.cluster.kill_node(*node))?;
    write_block(&mut simulation)?;
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME), REPLICAS[2..]);
    simulation.cluster.kill_node(CONTROLLER)?;
    simulation.cluster.start_node(CONTROLLER);
    simulation.may_salvage = true;
    write_block(&mut simulation)?;
    let membership = simulation.cluster.get_membership(VOLUME);
    assert!(membership.epoch < abandoned_epoch && membership.salvage_count == 0, "{membership:?}");
    Ok(())
}

#[test]
fn withdrawn_salvage_excuses_a_revocation_only_in_the_next_commit() -> CheckResult {
    let mut simulation = start_volume()?;
    let membership = simulation.cluster.get_membership(VOLUME);
    let revocation = &mut simulation.cluster.get_checkers().revocation;
    revocation.record_salvage_count(CONTROLLER, VOLUME, 1);
    revocation.record_salvage_count(OTHER_CONTROLLER, VOLUME, 0);
    assert_eq!([(); 2].map(|()| revocation.take_pending_salvage(VOLUME, &membership)), [true; 2]);
    revocation.record_salvage_count(CONTROLLER, VOLUME, 0);
    let results = [(); 2].map(|()| revocation.take_pending_salvage(VOLUME, &membership));
    assert_eq!(results, [true, false]);
    Ok(())
}

#[test]
fn repaired_copy_of_metadata_excuses_no_loss_unless_an_image_restores_its_damage() -> CheckResult {
    let [first, second] = [0, 3].map(|number| FileId { kind: FileKind::Manifest, number });
    for restores_image in [false, true] {
        let (mut simulation, damage) = (start_volume()?, Damage::FlipBit { bit_offset: 0 });
        simulation.cluster.damage_file(REPLICAS[0], KEY, first, damage);
        let image = simulation.cluster.save_disk_image(REPLICAS[0]);
        write_block(&mut simulation)?;
        let (cluster, disk) = (&mut simulation.cluster, image.id);
        if restores_image {
            cluster.restore_disk(REPLICAS[0], image)?;
        }
        cluster.damage_file(REPLICAS[0], KEY, second, damage);
        assert_eq!(
            cluster.get_checkers().losses.get_disk(disk).has_damaged_metadata,
            restores_image
        );
    }
    Ok(())
}

#[test]
fn unwritten_block_excuses_no_other_damage() -> CheckResult {
    let mut simulation = start_volume()?;
    let disk = simulation.cluster.get_disk(REPLICAS[0]).id;
    let link = observe_scan(&mut simulation, disk, Vec::new(), Vec::new())?;
    let checkers = simulation.cluster.get_checkers();
    checkers.losses.record_unwritten_block(checkers.now, (disk, KEY), 0, Checksum(1));
    for (checksum, expected) in [(1, None), (2, Some(CheckerKind::Identity))] {
        let mut data = BlockData::new(vec![0; BLOCK_SIZE].into());
        data.checksums[0] = Checksum(checksum);
        let reply = StoreReply::Blocks([BlockRun::Data(data)].into());
        let response = Response::Store(StoreResponse::Reply { tag: Tag(0), reply });
        assert_eq!(get_failed_checker(check_reported_damage(checkers, link, &response)), expected);
    }
    assert_eq!(
        [0, 1].map(|block| checkers.losses.may_have_damaged_block(disk, KEY, block)),
        [true, false]
    );
    Ok(())
}

#[test]
fn lost_flush_is_not_excused_by_damage_and_a_power_loss() -> CheckResult {
    for (delay_ms, is_damaged, lost_write_count) in
        [(0, true, 1), (11, true, 1), (0, false, 1), (0, true, 2)]
    {
        let mut simulation = start_volume()?;
        let write = Request::Write { offset: 0, length: BLOCK_SIZE as u64, is_durable: true };
        simulation.execute_requests(VOLUME, View::Head, &[write])?;
        simulation.run_for(Duration::from_millis(delay_ms))?;
        simulation.cluster.cut_power(REPLICAS[0])?;
        if is_damaged {
            let segment = FileId { kind: FileKind::Segment, number: 0 };
            simulation.cluster.damage_file(REPLICAS[0], KEY, segment, Damage::Delete);
        }
        let disk = simulation.cluster.get_disk(REPLICAS[0]).id;
        let link = observe_scan(&mut simulation, disk, Vec::new(), Vec::new())?;
        let checkers = simulation.cluster.get_checkers();
        let durable = checkers.observations.get_progress(disk, KEY).durable;
        let position =
            Position { sequence: Sequence(durable.sequence.0 - lost_write_count), ..durable };
        let (state, continuity) =
            (ShardState { position, ..Default::default() }, Continuity::Unproven);
        let (space, damage_count, known_stamps) = Default::default();
        let opened = OpenedShard {
            state,
            continuity,
            is_proven_target: false,
            has_removal_barrier: false,
            space,
            damage_count,
            known_stamps,
            version: ProtocolVersion::LATEST,
        };
        checkers.observe_sent_response(link, &Response::Opened(opened.into()));
        assert_eq!(checkers.losses.get_loss(disk, KEY), Loss::Unflushed);
    }
    Ok(())
}

#[test]
fn old_zeros_do_not_prove_that_a_concurrent_trim_has_taken_effect() {
    let (offset, length, is_durable) = (0, BLOCK_SIZE as u64, false);
    let (read, write) =
        (Request::Read { offset, length }, Request::Write { offset, length, is_durable });
    for may_be_old in [false, true] {
        let mut model = Checker::default();
        let (lost_write, _) = model.invoke(VOLUME, View::Head, write);
        model.complete(lost_write, &Ok(Output::Done)).unwrap();
        let (old_read, _) = model.invoke(VOLUME, View::Head, read);
        let (id, Operation::Write { data, .. }) = model.invoke(VOLUME, View::Head, write) else {
            unreachable!()
        };
        model.complete(id, &Ok(Output::Done)).unwrap();
        model.invoke(VOLUME, View::Head, Request::Zero { offset, length, is_durable });
        let zeros = Ok(Output::Data([vec![0; BLOCK_SIZE].into()].into()));
        model.complete_with_old_zeros(old_read, &zeros, |_| may_be_old).unwrap();
        let (id, _) = model.invoke(VOLUME, View::Head, read);
        assert_eq!(model.complete(id, &Ok(Output::Data([data].into()))).is_ok(), may_be_old);
    }
}

/// Whether the checker accepts `error` for a write that starts and fails now.
fn is_error_explained(simulation: &mut Simulation, error: OperationError) -> bool {
    let invocation = build_invocation(simulation);
    check_error(simulation.cluster.get_checkers(), &invocation, error).is_ok()
}

/// A write that starts now.
fn build_invocation(simulation: &Simulation) -> Invocation {
    let client = simulation.find_client(VOLUME, View::Head).unwrap();
    Invocation {
        id: OperationId(0),
        owner: client.owner,
        volume: VOLUME,
        view: View::Head,
        export: client.export,
        request: Request::Write { offset: 0, length: BLOCK_SIZE as u64, is_durable: false },
        invoked_at: simulation.cluster.get_time(),
    }
}

#[test]
fn ended_fault_excuses_a_timeout_only_until_the_volume_has_settled() -> CheckResult {
    let mut simulation = start_volume()?;
    simulation.run_for(5 * SECOND)?;
    simulation.cluster.get_checkers().faults_end_at = simulation.cluster.get_time();
    assert!(is_error_explained(&mut simulation, OperationError::TimedOut));
    simulation.run_for(5 * SECOND)?;
    assert!(!is_error_explained(&mut simulation, OperationError::TimedOut));
    Ok(())
}

#[test]
fn delayed_assignment_excuses_a_timeout_only_until_it_has_arrived_and_settled() -> CheckResult {
    // The last value is the last of the seconds 4, 10 and 12 after the fault that is excused.
    for (assignment_delay, expected) in [(8 * SECOND, Some(10)), (Duration::ZERO, None)] {
        let mut simulation = start_volume()?;
        simulation.run_for(5 * SECOND)?;
        simulation
            .cluster
            .set_commit_faults(CommitFaults { assignment_delay, ..Default::default() });
        let request = UpdateVolumeRequest { min_replica_count: Some(2), ..Default::default() };
        simulation.start_admin_request(AdminRequest::Volume(VOLUME, VolumeAction::Update(request)));
        simulation.run_for(SECOND / 10)?;
        simulation.cluster.set_commit_faults(CommitFaults::default());
        simulation.cluster.get_checkers().faults_end_at = simulation.cluster.get_time();
        let mut last_excused = None;
        for (step_seconds, seconds) in [(4, 4), (6, 10), (2, 12)] {
            simulation.run_for(step_seconds * SECOND)?;
            if is_error_explained(&mut simulation, OperationError::TimedOut) {
                last_excused = Some(seconds);
            }
        }
        assert_eq!(last_excused, expected, "{assignment_delay:?}");
    }
    Ok(())
}

#[test]
fn full_disk_excuses_no_space_only_until_its_space_is_free_again() -> CheckResult {
    let mut simulation = start_volume()?;
    simulation.cluster.limit_free_space(REPLICAS[0], Some(0));
    simulation.run_for(20 * SECOND)?;
    assert!(is_error_explained(&mut simulation, OperationError::NoSpace));
    simulation.cluster.limit_free_space(REPLICAS[0], None);
    simulation.run_for(20 * SECOND)?;
    assert!(!is_error_explained(&mut simulation, OperationError::NoSpace));
    Ok(())
}

#[test]
fn lossy_plan_excuses_only_a_revocation_in_the_commit_of_its_recovery() -> CheckResult {
    // Each owner begins an epoch, and the last one revokes. A recovery has the owner 0.
    for (owners, is_excused) in [(&[0][..], true), (&[7], false), (&[0, 0], false)] {
        let mut simulation = start_volume()?;
        let mut membership = simulation.cluster.get_membership(VOLUME);
        let checkers = simulation.cluster.get_checkers();
        checkers.revocation.lossy_recoveries.insert(VOLUME);
        for owner in owners {
            checkers.observe_membership(VOLUME, membership.clone())?;
            membership.begin_epoch(membership.epoch.successor(0), OwnerId(*owner));
        }
        membership.min_export = membership.min_export.successor();
        assert_eq!(checkers.observe_membership(VOLUME, membership).is_ok(), is_excused);
    }
    Ok(())
}

#[test]
fn awaited_replicas_excuse_a_possible_loss_only_if_some_member_is_unproven() -> CheckResult {
    for (proven_count, expected) in [(2, None), (3, Some(CheckerKind::Revocation))] {
        let mut simulation = start_volume()?;
        let mut membership = simulation.cluster.get_membership(VOLUME);
        membership.begin_epoch(membership.epoch.successor(0), OwnerId(7));
        membership.awaited_replicas = membership.healthy_set.clone();
        let checkers = simulation.cluster.get_checkers();
        checkers.observe_membership(VOLUME, membership.clone())?;
        membership.may_lack_writes = true;
        checkers.observe_membership(VOLUME, membership.clone())?;
        for &disk in &membership.healthy_set[..proven_count] {
            let position = checkers.observations.get_progress(disk, KEY).held;
            let (state, continuity) =
                (ShardState { position, ..Default::default() }, Continuity::ProcessCrash);
            let (space, damage_count, known_stamps) = Default::default();
            let opened = OpenedShard {
                state,
                continuity,
                is_proven_target: false,
                has_removal_barrier: false,
                space,
                damage_count,
                known_stamps,
                version: ProtocolVersion::LATEST,
            };
            let link = LinkKey { disk, key: KEY, epoch: membership.epoch, connection: 0 };
            checkers.observe_sent_response(link, &Response::Opened(opened.into()));
        }
        membership.watermarks[0].epoch = membership.epoch;
        (membership.may_lack_writes, membership.awaited_replicas) = (false, Vec::new());
        assert_eq!(get_failed_checker(checkers.observe_membership(VOLUME, membership)), expected);
    }
    Ok(())
}

#[test]
fn awaited_non_member_excuses_a_possible_loss_only_if_it_is_complete_and_unproven() -> CheckResult {
    let violation = Some(CheckerKind::Revocation);
    for (other_continuity, is_complete, expected) in [
        (Continuity::Unproven, true, None),
        (Continuity::RolledBack, false, None),
        (Continuity::Unproven, false, violation),
        (Continuity::ProcessCrash, true, violation),
    ] {
        let mut simulation = start_volume()?;
        let mut membership = simulation.cluster.get_membership(VOLUME);
        membership.begin_epoch(membership.epoch.successor(0), OwnerId(7));
        membership.awaited_replicas = membership.healthy_set.clone();
        let other = membership.healthy_set.pop().unwrap();
        let checkers = simulation.cluster.get_checkers();
        checkers.observe_membership(VOLUME, membership.clone())?;
        for &disk in &membership.awaited_replicas {
            let (mut state, mut continuity) = (ShardState::default(), Continuity::ProcessCrash);
            if disk == other {
                continuity = other_continuity;
                state.lineage.rebuild = (!is_complete).then(Default::default);
            } else {
                state.position = checkers.observations.get_progress(disk, KEY).held;
            }
            let (space, damage_count, known_stamps) = Default::default();
            let opened = OpenedShard {
                state,
                continuity,
                is_proven_target: !is_complete,
                has_removal_barrier: false,
                space,
                damage_count,
                known_stamps,
                version: ProtocolVersion::LATEST,
            };
            let link = LinkKey { disk, key: KEY, epoch: membership.epoch, connection: 0 };
            checkers.observe_sent_response(link, &Response::Opened(opened.into()));
        }
        membership.may_lack_writes = true;
        let failed_checker = get_failed_checker(checkers.observe_membership(VOLUME, membership));
        assert_eq!(failed_checker, expected, "{other_continuity:?}, is_complete: {is_complete}");
    }
    Ok(())
}

#[test]
fn replaced_disk_excuses_a_possible_loss_only_if_an_earlier_open_was_unproven() -> CheckResult {
    for (first_continuity, expected) in
        [(Continuity::Unproven, None), (Continuity::ProcessCrash, Some(CheckerKind::Revocation))]
    {
        let mut simulation = start_volume()?;
        let mut membership = simulation.cluster.get_membership(VOLUME);
        membership.begin_epoch(membership.epoch.successor(0), OwnerId(7));
        let checkers = simulation.cluster.get_checkers();
        checkers.observe_membership(VOLUME, membership.clone())?;
        membership.may_lack_writes = true;
        checkers.observe_membership(VOLUME, membership.clone())?;
        let disk = membership.healthy_set[0];
        let position = checkers.observations.get_progress(disk, KEY).held;
        for continuity in [first_continuity, Continuity::ProcessCrash] {
            checkers.revocation.record_wiped_disk(disk);
            let state = ShardState { position, ..Default::default() };
            let (space, damage_count, known_stamps) = Default::default();
            let opened = OpenedShard {
                state,
                continuity,
                is_proven_target: false,
                has_removal_barrier: false,
                space,
                damage_count,
                known_stamps,
                version: ProtocolVersion::LATEST,
            };
            let link = LinkKey { disk, key: KEY, epoch: membership.epoch, connection: 0 };
            checkers.observe_sent_response(link, &Response::Opened(opened.into()));
        }
        membership.watermarks[0].epoch = membership.epoch;
        membership.may_lack_writes = false;
        assert_eq!(get_failed_checker(checkers.observe_membership(VOLUME, membership)), expected);
    }
    Ok(())
}

/// A later write creates the missing segment, whose hole matches the checksum of the block.
#[test]
fn unwritten_block_of_zeros_may_reappear_until_the_next_verification() -> CheckResult {
    let mut simulation = Simulation::start(ClusterConfig::default(), WorkloadConfig::default());
    simulation.run_for(SECOND)?;
    let config = VolumeConfig { shard_count: 1, replica_count: 1, ..Default::default() };
    simulation.create_volume(VOLUME, config)?;
    let (client, zeros) = (simulation.find_client(VOLUME, View::Head).unwrap(), [0; BLOCK_SIZE]);
    let write = Operation::Write {
        offset: 255 * BLOCK_SIZE as u64,
        data: zeros.to_vec().into(),
        is_durable: true,
    };
    simulation.cluster.submit_unchecked_operation(&client, write);
    simulation.run_for(60 * SECOND)?;
    let node = simulation.cluster.list_member_nodes(VOLUME)[0];
    let mut image = simulation.cluster.save_disk_image(node);
    image.files.delete_file(KEY, FileId { kind: FileKind::Segment, number: 0 });
    let checkers = simulation.cluster.get_checkers();
    checkers.losses.record_unwritten_block(
        checkers.now,
        (image.id, KEY),
        255,
        Checksum::compute(&zeros),
    );
    simulation.cluster.restore_disk(node, image)?;
    simulation.cluster.start_node(node);
    let update = UpdateVolumeRequest { replica_count: Some(2), ..Default::default() };
    simulation.retry_admin_request(AdminRequest::Volume(VOLUME, VolumeAction::Update(update)))?;
    simulation.run_for(120 * SECOND)?;
    assert_eq!(simulation.cluster.get_checkers().unreadable.marked_replicas.len(), 1);
    simulation.check_recovery()
}

#[test]
fn neither_a_watermark_commit_nor_an_ended_recovery_excuses_a_timeout() -> CheckResult {
    let mut simulation = start_volume()?;
    let checkers = simulation.cluster.get_checkers();
    (checkers.faults_end_at, checkers.metadata.was_replaced) = (checkers.now, true);
    simulation.run_for(5 * SECOND)?;
    let mut membership = simulation.cluster.get_membership(VOLUME);
    membership.revision = membership.revision.successor();
    simulation.cluster.get_checkers().observe_membership(VOLUME, membership)?;
    assert!(!is_error_explained(&mut simulation, OperationError::TimedOut));
    Ok(())
}

/// Replica 0 has an acknowledged write only in its staging ring, and its segment is deleted.
#[test]
fn deallocated_space_excuses_a_stall_only_if_the_volume_needs_that_member() -> CheckResult {
    for replica_count in [1, 3] {
        let mut simulation = Simulation::start(ClusterConfig::default(), WorkloadConfig::default());
        simulation.run_for(SECOND)?;
        simulation.create_volume(
            VOLUME,
            VolumeConfig { shard_count: 1, replica_count, ..Default::default() },
        )?;
        write_block(&mut simulation)?;
        let node = simulation.cluster.list_member_nodes(VOLUME)[0];
        let write = Request::Write { offset: 0, length: BLOCK_SIZE as u64, is_durable: false };
        simulation.execute_requests(VOLUME, View::Head, &[write])?;
        simulation.cluster.kill_node(node)?;
        let segment = FileId { kind: FileKind::Segment, number: 0 };
        simulation.cluster.damage_file(node, KEY, segment, Damage::Delete);
        check_reads_from_full_disks(&mut simulation, &[node, CONTROLLER])?;
        // The checker has freed no space beside two other members.
        assert_eq!(simulation.cluster.get_disk(node).lacks_deallocated_space, replica_count == 3);
    }
    Ok(())
}

#[test]
fn queue_excuses_a_short_timeout_only_while_other_requests_succeed() -> CheckResult {
    let mut simulation = start_volume()?;
    simulation.cluster.get_checkers().faults_end_at = simulation.cluster.get_time();
    simulation.run_for(5 * SECOND)?;
    simulation.execute_requests(VOLUME, View::Head, &[Request::Flush])?;
    assert!(is_error_explained(&mut simulation, OperationError::TimedOut));
    simulation.run_for(SECOND / 10)?;
    assert!(!is_error_explained(&mut simulation, OperationError::TimedOut));
    Ok(())
}

#[test]
fn requests_that_have_overtaken_another_do_not_excuse_its_timeout() -> CheckResult {
    let mut simulation = start_volume()?;
    simulation.cluster.get_checkers().faults_end_at = simulation.cluster.get_time();
    simulation.run_for(5 * SECOND)?;
    let dropped = build_invocation(&simulation);
    for _ in 0..20 {
        simulation.run_for(SECOND / 100)?;
        simulation.execute_requests(VOLUME, View::Head, &[Request::Flush])?;
    }
    let result = check_error(simulation.cluster.get_checkers(), &dropped, OperationError::TimedOut);
    assert_eq!(get_failed_checker(result), Some(CheckerKind::Completion));
    Ok(())
}

#[test]
fn power_loss_excuses_a_timeout_only_while_the_volume_needs_a_silent_member() -> CheckResult {
    let open = Some(LinkRequest::Open(OpenRequest {
        disk: DiskId(0),
        key: KEY,
        owner: OwnerId(0),
        link_number: 0,
        discards_damaged: false,
        accepts_loss: false,
        version: ProtocolVersion::LATEST,
    }));
    let ping = Some(LinkRequest::Ping);
    // The last value is the last of the seconds 4, 7, 9, 12 and 14 after the power loss that is excused.
    for (rebooted_count, pending_request, expected) in
        [(3, &open, Some(7)), (3, &ping, Some(12)), (3, &None, None), (2, &ping, None)]
    {
        let mut simulation = start_volume()?;
        simulation.run_for(5 * SECOND)?;
        let (invocation, membership) =
            (build_invocation(&simulation), simulation.cluster.get_membership(VOLUME));
        let checkers = simulation.cluster.get_checkers();
        for &disk in &membership.healthy_set[..rebooted_count] {
            let link = LinkKey { disk, key: KEY, epoch: membership.epoch, connection: 0 };
            checkers.observe_received_response(link, &Response::Pong)?;
            if let Some(request) = pending_request {
                checkers.observe_request(link, request)?;
            }
            checkers.observe_fault(disk, DiskFault::PowerLoss);
        }
        checkers.faults_end_at = checkers.now;
        let last_excused = [4, 7, 9, 12, 14].into_iter().rfind(|seconds| {
            checkers.now = checkers.faults_end_at + *seconds * SECOND;
            check_error(checkers, &invocation, OperationError::TimedOut).is_ok()
        });
        assert_eq!(last_excused, expected, "{rebooted_count} {pending_request:?}");
    }
    Ok(())
}
