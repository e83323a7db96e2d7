//! Steps that several scenarios share.

use std::time::Duration;

use pipevol_api::AttachRequest;
use pipevol_checker::Request;
use pipevol_manager::rules::SnapshotAction;
use pipevol_protocol::{
    BLOCK_SIZE, OperationError, OperationResult, Output, ReplicaStatus, ShardIndex, ShardKey,
    SnapshotId, View, VolumeEventKind, VolumeId, VolumeState,
};
use pipevol_replication::{STRIPE_BYTES, ShardLimits};
pub use pipevol_simulator::*;
use pipevol_store::StoreTuning;
use pipevol_store::disk::{FileId, FileKind};
use pipevol_store::journal::JOURNAL_KEY;

pub const VOLUME: VolumeId = VolumeId(1);
pub const CLONE: VolumeId = VolumeId(2);
pub const FIRST_SHARD: ShardKey = ShardKey { volume: VOLUME, shard: ShardIndex(0) };
pub const REPLICAS: [NodeId; 3] = [NodeId::Replica(0), NodeId::Replica(1), NodeId::Replica(2)];
pub const CONTROLLER: NodeId = NodeId::Controller(0);
pub const OTHER_CONTROLLER: NodeId = NodeId::Controller(1);
pub const BLOCK_BYTES: u64 = BLOCK_SIZE as u64;
pub const MICROSECOND: Duration = Duration::from_micros(1);
pub const MILLISECOND: Duration = Duration::from_millis(1);
pub const SECOND: Duration = Duration::from_secs(1);
/// Staged writes start their writeback within this time.
pub const WRITEBACK_TIME: Duration = Duration::from_millis(40);
pub const RESTORATION_PATH: &str =
    "takeover restores an acknowledged mutation that every member lost";

pub fn build_write(block: u64) -> Request {
    Request::Write { offset: block * BLOCK_BYTES, length: BLOCK_BYTES, is_durable: false }
}

pub fn build_read(block: u64) -> Request {
    Request::Read { offset: block * BLOCK_BYTES, length: BLOCK_BYTES }
}

/// Makes checkpoints frequent, and divides a rebuild into many steps.
pub fn build_small_config(seed: u64) -> ClusterConfig {
    let shard_limits =
        ShardLimits { scan_entry_count: 8, copy_version_count: 4, ..Default::default() };
    ClusterConfig { seed, shard_limits, store_tuning: StoreTuning::tiny(), ..Default::default() }
}

/// For scenarios that damage or sync the store's own files, which a journal would restore or replace.
pub fn build_in_place_config(seed: u64) -> ClusterConfig {
    ClusterConfig {
        store_tuning: StoreTuning::tiny().with_journal(false),
        ..build_small_config(seed)
    }
}

/// The small configuration with and without the journal.
pub fn list_small_configs(seed: u64) -> [ClusterConfig; 2] {
    [build_small_config(seed), build_in_place_config(seed)]
}

/// Starts a cluster with an empty [`VOLUME`] that is attached on [`CONTROLLER`].
pub fn start_empty_volume(config: ClusterConfig, volume: VolumeConfig) -> CheckResult<Simulation> {
    let mut simulation = Simulation::start(config, WorkloadConfig::default());
    simulation.run_for(10 * MILLISECOND)?;
    simulation.create_volume(VOLUME, volume)?;
    assert_eq!(simulation.get_client().node, CONTROLLER);
    simulation.cluster.set_errors_forbidden(true);
    Ok(simulation)
}

/// As [`start_empty_volume`], followed by random requests and a flush.
pub fn start_used_volume(config: ClusterConfig) -> CheckResult<Simulation> {
    let mut simulation = start_empty_volume(config, VolumeConfig::default())?;
    simulation.run_requests(100)?;
    simulation.execute_request(Request::Flush)?.expect("the flush succeeds");
    Ok(simulation)
}

pub fn start_single_copy(config: ClusterConfig) -> CheckResult<Simulation> {
    let config = ClusterConfig { replica_node_count: 1, controller_node_count: 1, ..config };
    start_empty_volume(
        config,
        VolumeConfig { replica_count: 1, shard_count: 1, ..Default::default() },
    )
}

/// Overwrites the first stripe on stable storage, and returns the new content of block 0.
pub fn write_durable_block(simulation: &mut Simulation) -> CheckResult<Vec<u8>> {
    simulation.write_stripes(1)?;
    simulation.read_block(0)
}

/// Asserts that the export fails for a possible loss of unflushed writes, and replaces it.
pub fn replace_revoked_export(simulation: &mut Simulation) -> CheckResult {
    simulation.cluster.set_errors_forbidden(false);
    assert_eq!(simulation.execute_request(Request::Flush)?, Err(OperationError::Revoked));
    simulation.cluster.set_errors_forbidden(true);
    simulation.restore_export(VOLUME)
}

/// The files of replica 0 in the first shard.
pub fn list_files(simulation: &Simulation, kind: FileKind) -> Vec<FileId> {
    let files = simulation.cluster.get_disk(REPLICAS[0]).files.list_files(FIRST_SHARD);
    files.into_iter().map(|info| info.file).filter(|file| file.kind == kind).collect()
}

pub fn get_journal_bytes(simulation: &Simulation, node: NodeId) -> u64 {
    let files = simulation.cluster.get_disk(node).files.list_files(JOURNAL_KEY);
    files.iter().map(|info| info.allocated_bytes).sum()
}

/// The used space of the disk of `node`, except for its journal.
pub fn get_store_bytes(simulation: &Simulation, node: NodeId) -> u64 {
    simulation.cluster.get_disk(node).files.get_used_bytes() - get_journal_bytes(simulation, node)
}

pub fn truncate_files(simulation: &mut Simulation, kind: FileKind) {
    for file in list_files(simulation, kind) {
        let damage = Damage::Truncate { size_bytes: 20 };
        simulation.cluster.damage_file(REPLICAS[0], FIRST_SHARD, file, damage);
    }
}

/// Returns once replica 0 has the catalog and a few of the blocks.
pub fn start_partial_rebuild(simulation: &mut Simulation) -> CheckResult {
    simulation.cluster.start_node(REPLICAS[0]);
    simulation.wait_for_event(VolumeEventKind::RebuildStarted)?;
    simulation.run_for(3 * MILLISECOND)
}

pub fn create_attached_snapshot(simulation: &mut Simulation, name: &str) -> CheckResult<View> {
    simulation.execute_snapshot_action(name, SnapshotAction::Create)?;
    let snapshot = SnapshotId(simulation.cluster.get_membership(VOLUME).completed_intent.0);
    simulation.execute_snapshot_action(name, SnapshotAction::Attach(AttachRequest::default()))?;
    Ok(View::Snapshot(snapshot))
}

/// Creates a snapshot, and returns the request that clones it to [`CLONE`].
pub fn prepare_clone(simulation: &mut Simulation) -> CheckResult<AdminRequest> {
    simulation.execute_snapshot_action("old", SnapshotAction::Create)?;
    let action = SnapshotAction::Clone { id: CLONE, name: "volume-2".into() };
    Ok(AdminRequest::Snapshot(VOLUME, "old".into(), action))
}

pub trait Scenario {
    fn get_client(&self) -> ClientInfo;
    fn get_state(&self) -> Option<VolumeState>;
    fn get_replica_status(&self, node: NodeId) -> ReplicaStatus;
    fn get_eviction_count(&self) -> u64;
    fn submit_request(&mut self, request: Request);
    fn execute_request(&mut self, request: Request) -> CheckResult<OperationResult>;
    fn read_block(&mut self, block: u64) -> CheckResult<Vec<u8>>;
    fn write_stripes(&mut self, stripe_count: u64) -> CheckResult;
    fn run_requests(&mut self, count: u64) -> CheckResult;
    /// Submits 40 requests per second.
    fn run_with_load(&mut self, duration: Duration) -> CheckResult;
    fn execute_command(&mut self, request: AdminRequest) -> CheckResult;
    fn execute_snapshot_action(&mut self, name: &str, action: SnapshotAction) -> CheckResult;
    fn start_nodes(&mut self, nodes: &[NodeId]);
    fn kill_all_nodes(&mut self) -> CheckResult;
    fn cut_all_power(&mut self) -> CheckResult;
    fn wait_for_members(&mut self, members: &[NodeId]) -> CheckResult;
    /// Returns within 50 µs of the next such event.
    fn wait_for_event(&mut self, kind: VolumeEventKind) -> CheckResult;
    /// Kills the other replica nodes, and reads all data from `members`.
    fn reduce_members(&mut self, members: &[NodeId]) -> CheckResult;
    /// Asserts that a read stalls for 10 s, and that the healthy set does not change meanwhile.
    fn assert_unavailable(&mut self) -> CheckResult;
}

impl Scenario for Simulation {
    fn get_client(&self) -> ClientInfo {
        self.find_client(VOLUME, View::Head).expect("the volume is attached")
    }

    fn get_state(&self) -> Option<VolumeState> {
        Some(self.cluster.get_volume_status(VOLUME)?.state)
    }

    fn get_replica_status(&self, node: NodeId) -> ReplicaStatus {
        let replicas = self.cluster.get_volume_status(VOLUME).unwrap().replicas;
        replicas.into_iter().find(|replica| replica.disk == self.cluster.get_disk(node).id).unwrap()
    }

    fn get_eviction_count(&self) -> u64 {
        self.cluster.get_membership(VOLUME).eviction_count
    }

    fn submit_request(&mut self, request: Request) {
        self.cluster.submit_request(&self.get_client(), request);
    }

    fn execute_request(&mut self, request: Request) -> CheckResult<OperationResult> {
        Ok(self
            .execute_requests(VOLUME, View::Head, &[request])?
            .pop()
            .expect("the connection stays open"))
    }

    fn read_block(&mut self, block: u64) -> CheckResult<Vec<u8>> {
        match self.execute_request(build_read(block))? {
            Ok(Output::Data(buffers)) => Ok(buffers.concat()),
            result => panic!("the read of block {block} returned {result:?}"),
        }
    }

    fn write_stripes(&mut self, stripe_count: u64) -> CheckResult {
        for offset in (0..stripe_count).map(|stripe| stripe * STRIPE_BYTES) {
            let request = Request::Write { offset, length: STRIPE_BYTES, is_durable: true };
            self.execute_request(request)?.expect("the write succeeds");
        }
        Ok(())
    }

    fn run_requests(&mut self, count: u64) -> CheckResult {
        self.workload.add_requests(count);
        self.wait_for_replies()
    }

    fn run_with_load(&mut self, duration: Duration) -> CheckResult {
        for _ in 0..duration.as_millis() / 100 {
            self.workload.add_requests(4);
            self.run_for(100 * MILLISECOND)?;
        }
        Ok(())
    }

    fn execute_command(&mut self, request: AdminRequest) -> CheckResult {
        self.execute_admin_request(request)?.expect("the command succeeds");
        Ok(())
    }

    fn execute_snapshot_action(&mut self, name: &str, action: SnapshotAction) -> CheckResult {
        self.execute_command(AdminRequest::Snapshot(VOLUME, name.into(), action))
    }

    fn start_nodes(&mut self, nodes: &[NodeId]) {
        nodes.iter().for_each(|node| self.cluster.start_node(*node));
    }

    fn kill_all_nodes(&mut self) -> CheckResult {
        self.cluster.list_nodes().into_iter().try_for_each(|node| self.cluster.kill_node(node))
    }

    fn cut_all_power(&mut self) -> CheckResult {
        self.cluster.list_nodes().into_iter().try_for_each(|node| self.cluster.cut_power(node))
    }

    fn wait_for_members(&mut self, members: &[NodeId]) -> CheckResult {
        self.wait_until(10 * SECOND, &format!("the members {members:?}"), |simulation| {
            simulation.cluster.list_member_nodes(VOLUME) == members
                && simulation.cluster.get_membership(VOLUME).healthy_set.len() == members.len()
        })
    }

    fn wait_for_event(&mut self, kind: VolumeEventKind) -> CheckResult {
        let (count, deadline) =
            (self.cluster.count_events(kind), self.cluster.get_time() + 10 * SECOND);
        while self.cluster.count_events(kind) == count {
            assert!(self.cluster.get_time() < deadline, "no {kind:?} event within 10 s");
            self.run_for(50 * MICROSECOND)?;
        }
        Ok(())
    }

    fn reduce_members(&mut self, members: &[NodeId]) -> CheckResult {
        for node in REPLICAS.into_iter().filter(|node| !members.contains(node)) {
            self.cluster.kill_node(node)?;
        }
        self.wait_for_members(members)?;
        assert!(self.read_regions(VOLUME, View::Head)?.iter().all(Result::is_ok));
        Ok(())
    }

    fn assert_unavailable(&mut self) -> CheckResult {
        let healthy_set = self.cluster.get_membership(VOLUME).healthy_set;
        self.wait_until(10 * SECOND, "an export", |simulation| {
            simulation.find_client(VOLUME, View::Head).is_some()
        })?;
        self.run_for(2 * SECOND)?;
        let completion_count = self.cluster.list_completions().len();
        self.submit_request(build_read(0));
        self.run_for(10 * SECOND)?;
        assert_eq!(self.cluster.list_completions().len(), completion_count);
        assert_eq!(self.get_state(), Some(VolumeState::Unavailable));
        assert_eq!(self.cluster.get_membership(VOLUME).healthy_set, healthy_set);
        Ok(())
    }
}

/// Runs `scenario`, and asserts that it reaches the rare path with `message`.
pub fn assert_reaches_path(message: &str, scenario: impl FnOnce() -> CheckResult) -> CheckResult {
    let (result, path_counts) = record_events(None, scenario);
    result?;
    assert!(path_counts.contains_key(message), "{message:?} is not among {path_counts:#?}");
    Ok(())
}
