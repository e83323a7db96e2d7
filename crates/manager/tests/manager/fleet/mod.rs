//! The rules on virtual time, with nodes that follow their assignments and hold no data.

mod copy_model;
mod fake_nodes;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use pipevol_api::*;
use pipevol_manager::rules::{Operation, *};
use pipevol_protocol::*;

pub use self::copy_model::CopyRates;

const STEP_DURATION: Duration = Duration::from_millis(250);
const STEPS_PER_HEARTBEAT: u64 = 4;
pub const DISK_BYTES: u64 = 40 << 40;

pub struct FakeNode {
    pub identity: NodeIdentity,
    pub registration: Registration,
    pub report: NodeReport,
    pub assignments: Assignments,
    pub is_running: bool,
    has_changed: bool,
    encoder: ReportEncoder,
    /// The step at which each running rebuild ends.
    pub rebuilds: BTreeMap<(VolumeId, DiskId), u64>,
}

pub struct Fleet {
    pub manager: Manager,
    pub records: Records,
    pub now: Instant,
    pub nodes: BTreeMap<String, FakeNode>,
    pub written_bytes: usize,
    pub options: ManagerOptions,
    step_count: u64,
    last_id: u64,
    /// The node of each disk whose node is running.
    running_disks: BTreeMap<DiskId, String>,
    /// The controller nodes that may have work to do.
    active_controllers: BTreeSet<String>,
    /// Whether nodes keep and report record copies, which is slow in a large fleet.
    pub has_record_copies: bool,
    /// Whether a controller node still reports a volume in recovery mode, as it does until it restarts.
    pub keeps_frozen_volumes: bool,
    /// Whether controllers leave their intents unfinished, as while a sync is slow.
    pub are_intents_stalled: bool,
    /// Whether controllers refuse each revert, as when the replicas lack its snapshot.
    pub are_reverts_refused: bool,
    /// The usage that each member of a volume reports.
    pub data_bytes: BTreeMap<VolumeId, u64>,
    /// The part of that which each store shares with others.
    pub shared_bytes: BTreeMap<(VolumeId, DiskId), u64>,
    /// Without them, each rebuild takes a fixed time.
    pub copy_rates: Option<CopyRates>,
    /// What each unfinished rebuild has copied at those rates.
    pub copied_bytes: BTreeMap<(VolumeId, DiskId), u64>,
    /// Controllers report these disks as slow, evict them, and do not rebuild them unless they must.
    pub slow_disks: BTreeMap<DiskId, SlownessCause>,
    /// The pairs of a controller node and a replica node that cannot reach each other.
    pub cut_links: BTreeSet<(String, String)>,
    /// The write latency of each controller node that has clients.
    pub write_latencies: BTreeMap<String, Duration>,
    pub io_counters: BTreeMap<VolumeId, IoCounters>,
    /// The fence that the stores of each disk report.
    pub fences: BTreeMap<DiskId, Epoch>,
    /// What each store holds.
    pub record_copies: BTreeMap<(DiskId, VolumeId), Arc<RecordCopy>>,
}

impl Fleet {
    /// Nodes `c0`, `c1`, ... are controllers, and `r0`, `r1`, ... are replica nodes in turn in each rack.
    pub fn new(controller_count: usize, replica_count: usize, rack_count: usize) -> Self {
        let policy = ManagerPolicy { replacement_grace_ms: 10_000, ..ManagerPolicy::default() };
        Self::with_policy(controller_count, replica_count, rack_count, policy)
    }

    pub fn with_policy(
        controller_count: usize,
        replica_count: usize,
        rack_count: usize,
        policy: ManagerPolicy,
    ) -> Self {
        let options = ManagerOptions {
            cluster_id: ClusterId(1),
            name: "m0".into(),
            term: 1,
            policy,
            unix_time_ms: 0,
            record_key: RecordKey::new(b"fleet"),
            master_keys: MasterKeys::new(&[Secret::new("first")], [0; 32]),
            are_records_checked: false,
        };
        let (now, records) = (Instant::now(), Records::new());
        let mut fleet = Self {
            manager: Manager::new(options.clone(), &records, now).unwrap(),
            records,
            now,
            nodes: BTreeMap::new(),
            written_bytes: 0,
            options,
            step_count: 0,
            last_id: 0,
            running_disks: BTreeMap::new(),
            active_controllers: BTreeSet::new(),
            has_record_copies: true,
            keeps_frozen_volumes: false,
            are_intents_stalled: false,
            are_reverts_refused: false,
            data_bytes: BTreeMap::new(),
            shared_bytes: BTreeMap::new(),
            copy_rates: None,
            copied_bytes: BTreeMap::new(),
            slow_disks: BTreeMap::new(),
            cut_links: BTreeSet::new(),
            write_latencies: BTreeMap::new(),
            io_counters: BTreeMap::new(),
            fences: BTreeMap::new(),
            record_copies: BTreeMap::new(),
        };
        (0..controller_count)
            .for_each(|index| fleet.add_node(&format!("c{index}"), NodeRole::Controller, 0));
        (0..replica_count).for_each(|index| {
            fleet.add_node(&format!("r{index}"), NodeRole::Replica, index % rack_count)
        });
        fleet.run_seconds(3);
        fleet
    }

    pub fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub fn get_node_mut(&mut self, name: &str) -> &mut FakeNode {
        let node = self.nodes.get_mut(name).unwrap();
        node.has_changed = true;
        node
    }

    pub fn add_node(&mut self, name: &str, role: NodeRole, rack_index: usize) {
        let mut config = NodeConfig::new(name, "127.0.0.1:1".parse().unwrap());
        config.rack = Some(format!("rack{rack_index}"));
        let node = FakeNode {
            identity: NodeIdentity { role, name: name.into(), serial: 1 },
            registration: Registration::for_current_process(ClusterId(1), &config, "data".as_ref()),
            report: NodeReport { protocol_versions: Some(PROTOCOL_VERSIONS), ..Default::default() },
            assignments: Assignments::default(),
            is_running: false,
            has_changed: true,
            encoder: ReportEncoder::default(),
            rebuilds: BTreeMap::new(),
        };
        self.nodes.insert(name.into(), node);
        if role == NodeRole::Replica {
            let disk = self.create_disk("data");
            self.get_node_mut(name).report.disks.push(disk);
        }
        self.start_node(name);
    }

    pub fn create_disk(&mut self, path: &str) -> DiskReport {
        let id = DiskId(self.allocate_id().into());
        DiskReport {
            id,
            path: path.into(),
            capacity_bytes: DISK_BYTES,
            available_bytes: DISK_BYTES,
            ..DiskReport::default()
        }
    }

    pub fn start_node(&mut self, name: &str) {
        let incarnation = self.allocate_id();
        let node = self.get_node_mut(name);
        (node.is_running, node.registration.incarnation) = (true, incarnation);
        self.running_disks
            .extend(self.nodes[name].report.disks.iter().map(|disk| (disk.id, name.into())));
        self.activate_controllers();
    }

    /// The manager learns of this only by the missing heartbeats.
    pub fn stop_node(&mut self, name: &str) {
        let node = self.get_node_mut(name);
        node.is_running = false;
        (node.assignments, node.rebuilds) = Default::default();
        (node.report.volumes, node.report.applied_version) = Default::default();
        self.running_disks.retain(|_, node| node != name);
        self.activate_controllers();
    }

    /// Restarts the node with `disk` in place of its first disk, and returns that one.
    pub fn swap_disk(&mut self, name: &str, disk: DiskReport) -> DiskReport {
        self.stop_node(name);
        let report = &mut self.get_node_mut(name).report;
        let previous = std::mem::replace(&mut report.disks[0], disk);
        report.permitted_disks.retain(|id| report.disks.iter().any(|disk| disk.id == *id));
        self.start_node(name);
        previous
    }

    /// Loses the writes that are not stored yet.
    pub fn restart_manager(&mut self) {
        self.options.term += 1;
        self.options.unix_time_ms = self.step_count * STEP_DURATION.as_millis() as u64;
        self.manager = Manager::new(self.options.clone(), &self.records, self.now).unwrap();
    }

    pub fn run_seconds(&mut self, seconds: u64) {
        (0..seconds * STEPS_PER_HEARTBEAT).for_each(|_| self.run_step());
    }

    pub fn run_step(&mut self) {
        self.now += STEP_DURATION;
        self.step_count += 1;
        self.send_heartbeats();
        self.manager.handle_timeout(self.now);
        while let Some(name) = self.manager.poll_changed_node() {
            self.deliver_assignments(&name);
        }
        if self.step_count.is_multiple_of(STEPS_PER_HEARTBEAT) {
            self.advance_copies();
            let busy = self.write_latencies.keys().filter(|name| self.nodes[*name].is_running);
            self.active_controllers.extend(busy.cloned());
        }
        let finishing = self.nodes.iter().filter(|(_, node)| {
            node.rebuilds
                .iter()
                .any(|(key, end)| *end <= self.step_count && self.has_copied_all_data(*key))
        });
        let finishing = Vec::from_iter(finishing.map(|(name, _)| name.clone()));
        self.active_controllers.extend(finishing);
        for name in std::mem::take(&mut self.active_controllers) {
            self.run_controller(&name);
        }
        self.store_writes();
    }

    pub fn store_writes(&mut self) {
        while let Some(batch) = self.manager.poll_write_batch() {
            assert!(
                batch.writes.len() <= MAX_BATCH_WRITES && batch.get_size_bytes() <= MAX_BATCH_BYTES
            );
            self.written_bytes += batch.get_size_bytes();
            batch.apply_to(&mut self.records);
        }
    }

    /// Runs the fleet while `call` gives `Pending`.
    pub fn poll_manager<T>(
        &mut self,
        call: impl Fn(&mut Manager, Instant) -> Result<T, ApiError>,
    ) -> Result<T, ApiError> {
        for _ in 0..60 * STEPS_PER_HEARTBEAT {
            match call(&mut self.manager, self.now) {
                Err(ApiError { code: ErrorCode::Pending, .. }) => self.run_step(),
                result => {
                    self.store_writes();
                    return result;
                }
            }
        }
        call(&mut self.manager, self.now)
    }

    /// Returns once the operation is accepted.
    pub fn submit_operation(&mut self, operation: Operation) -> Result<(), ApiError> {
        let command = Command { request_id: None, actor: "test".into(), operation };
        self.poll_manager(|manager, now| manager.handle_command(now, &command))
    }

    pub fn execute_operation(&mut self, operation: Operation) -> Result<Outcome, ApiError> {
        self.submit_operation(operation.clone())?;
        self.poll_manager(|manager, now| manager.get_outcome(now, &operation))
    }

    pub fn build_creation(
        &mut self,
        name: &str,
        configure: impl FnOnce(&mut CreateVolumeRequest),
    ) -> Operation {
        let mut request =
            CreateVolumeRequest { name: name.into(), size_bytes: 1 << 30, ..Default::default() };
        configure(&mut request);
        Operation::CreateVolume { id: VolumeId(self.allocate_id().into()), request }
    }

    pub fn create_volume(&mut self, name: &str, replica_count: u8) -> Result<Outcome, ApiError> {
        let operation =
            self.build_creation(name, |request| request.replica_count = Some(replica_count));
        self.execute_operation(operation)
    }

    pub fn change_volume(
        &mut self,
        volume: &str,
        action: VolumeAction,
    ) -> Result<Outcome, ApiError> {
        self.execute_operation(Operation::Volume { volume: volume.into(), action })
    }

    pub fn change_snapshot(
        &mut self,
        volume: &str,
        snapshot: &str,
        action: SnapshotAction,
    ) -> Result<Outcome, ApiError> {
        self.execute_operation(Operation::Snapshot {
            volume: volume.into(),
            snapshot: snapshot.into(),
            action,
        })
    }

    pub fn change_node(&mut self, node: &str, action: NodeAction) -> Result<Outcome, ApiError> {
        self.execute_operation(Operation::Node { node: node.into(), action })
    }

    pub fn get_volume(&self, name: &str) -> VolumeInfo {
        self.manager.get_volume(name).unwrap()
    }

    pub fn set_data_bytes(&mut self, volume: &str, data_bytes: u64) {
        self.data_bytes.insert(self.get_volume(volume).id, data_bytes);
        self.activate_controllers();
    }

    pub fn list_replica_nodes(&self, volume: &str) -> Vec<String> {
        self.get_volume(volume).replicas.into_iter().map(|replica| replica.node).collect()
    }

    pub fn count_stores(&self, node: &str) -> usize {
        self.nodes[node].report.disks.iter().map(|disk| disk.volumes.len()).sum()
    }

    /// Asserts that each volume is healthy with exactly its replica count, in separate racks.
    pub fn assert_converged(&self) {
        let mut next_query = Some(PageQuery::default());
        while let Some(query) = next_query {
            let page = self.manager.list_volumes(&query);
            for volume in page.items {
                let racks = volume
                    .replicas
                    .iter()
                    .map(|replica| &self.nodes[&replica.node].registration.rack);
                let found = (volume.state, volume.replicas.len(), BTreeSet::from_iter(racks).len());
                let count = usize::from(volume.replica_count);
                assert_eq!(found, (VolumeState::Healthy, count, count), "{volume:#?}");
            }
            next_query =
                page.next_after.map(|name| PageQuery { after: Some(name), ..Default::default() });
        }
    }
}

#[track_caller]
pub fn assert_refused<T: std::fmt::Debug>(
    result: Result<T, ApiError>,
    code: ErrorCode,
    expected_text: &str,
) {
    let error = result.unwrap_err();
    assert!(error.code == code && error.message.contains(expected_text), "{error:?}");
}
