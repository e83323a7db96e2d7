//! The rules on virtual time, with nodes that follow their assignments and hold no data.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use pipevol_api::*;
use pipevol_manager::rules::{Operation, *};
use pipevol_protocol::*;

const STEP_DURATION: Duration = Duration::from_millis(250);
const STEPS_PER_HEARTBEAT: u64 = 4;
const REBUILD_STEP_COUNT: u64 = 6;
pub const DISK_BYTES: u64 = 40 << 40;

pub struct FakeNode {
    pub identity: NodeIdentity,
    pub registration: Registration,
    pub report: NodeReport,
    pub assignments: Assignments,
    pub is_running: bool,
    has_changed: bool,
    /// The step at which each running rebuild ends.
    pub rebuilds: BTreeMap<(VolumeId, DiskId), u64>,
}

pub struct Fleet {
    pub manager: Manager,
    pub records: Records,
    pub now: Instant,
    pub nodes: BTreeMap<String, FakeNode>,
    pub written_bytes: usize,
    options: ManagerOptions,
    step_count: u64,
    last_id: u64,
    /// The node of each disk whose node is running.
    running_disks: BTreeMap<DiskId, String>,
    /// The controller nodes that may have work to do.
    active_controllers: BTreeSet<String>,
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
            report: NodeReport::default(),
            assignments: Assignments::default(),
            is_running: false,
            has_changed: true,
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
            volumes: BTreeSet::new(),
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
        let previous = std::mem::replace(&mut self.get_node_mut(name).report.disks[0], disk);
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
            next_query = page.next_after.map(|name| PageQuery { after: Some(name), limit: None });
        }
    }

    fn activate_controllers(&mut self) {
        let controllers =
            self.nodes.iter().filter(|(_, node)| !node.assignments.volumes.is_empty());
        if self.step_count > 0 {
            self.active_controllers.extend(controllers.map(|(name, _)| name.clone()));
        }
    }

    fn send_heartbeats(&mut self) {
        let is_due = self.step_count.is_multiple_of(STEPS_PER_HEARTBEAT);
        let mut registered_names = Vec::new();
        for node in
            self.nodes.values_mut().filter(|node| node.is_running && (is_due || node.has_changed))
        {
            let heartbeat = Heartbeat {
                incarnation: node.registration.incarnation,
                sequence: self.step_count,
                report: node.has_changed.then(|| node.report.clone()),
                first_event_index: 0,
                events: Vec::new(),
            };
            node.has_changed =
                self.manager.handle_heartbeat(self.now, &node.identity, heartbeat).is_err();
            if node.has_changed
                && self
                    .manager
                    .handle_registration(self.now, &node.identity, node.registration.clone())
                    .is_ok()
            {
                registered_names.push(node.identity.name.clone());
            }
        }
        registered_names.iter().for_each(|name| self.deliver_assignments(name));
    }

    fn deliver_assignments(&mut self, name: &str) {
        let node = &self.nodes[name];
        let assignments = self.manager.get_assignments(&node.identity, node.assignments.version);
        let Some(assignments) = assignments.ok().flatten().filter(|_| node.is_running) else {
            return;
        };
        for deletion in &assignments.deletions {
            self.store_writes();
            let record = self.records.get(&format!("volumes/{}", deletion.volume));
            assert!(
                record.is_none_or(|json| !json.contains(&format!("\"disk\":\"{}", deletion.disk))),
                "{deletion:?} names a placed replica"
            );
        }
        let node = self.get_node_mut(name);
        for disk in &mut node.report.disks {
            disk.volumes.retain(|volume| {
                !assignments.deletions.contains(&ReplicaDeletion { disk: disk.id, volume: *volume })
            });
        }
        node.report
            .volumes
            .retain(|id, _| assignments.volumes.iter().any(|volume| volume.spec.id == *id));
        node.rebuilds.retain(|(id, _), _| node.report.volumes.contains_key(id));
        node.report.applied_version = assignments.version;
        node.assignments = assignments;
        self.active_controllers.insert(name.into());
    }

    fn run_controller(&mut self, name: &str) {
        let mut node = self.nodes.remove(name).unwrap();
        let mut volumes = std::mem::take(&mut node.assignments.volumes);
        for volume in &mut volumes {
            let mut membership = self.advance_membership(&mut node, volume);
            if membership != volume.membership {
                membership.revision = membership.revision.successor();
                let request = CommitRequest {
                    volume: volume.spec.id,
                    expected_revision: volume.membership.revision,
                    membership,
                };
                if let Ok(CommitOutcome::Current(stored)) =
                    self.manager.handle_commit(self.now, &node.identity, request)
                {
                    volume.membership = stored;
                }
            }
            let report = self.build_volume_report(&node, volume);
            node.has_changed |= node.report.volumes.get(&volume.spec.id) != Some(&report);
            node.report.volumes.insert(volume.spec.id, report);
        }
        self.active_controllers.extend((!node.rebuilds.is_empty()).then(|| name.into()));
        node.assignments.volumes = volumes;
        self.nodes.insert(name.into(), node);
    }

    /// Takes over, evicts, retires, rebuilds and completes the intent, as a controller would.
    fn advance_membership(&mut self, node: &mut FakeNode, volume: &VolumeAssignment) -> Membership {
        let (spec, mut membership) = (&volume.spec, volume.membership.clone());
        if !node.report.volumes.contains_key(&spec.id) {
            membership.epoch = membership.epoch.successor();
        }
        let is_usable = |replica: &&ReplicaSpec| {
            replica.directive != ReplicaDirective::Lost
                && self.running_disks.contains_key(&replica.disk)
        };
        let usable = BTreeMap::from_iter(
            spec.replicas.iter().filter(is_usable).map(|replica| (replica.disk, replica.directive)),
        );
        node.rebuilds.retain(|(id, disk), _| *id != spec.id || usable.contains_key(disk));
        if !membership.healthy_set.iter().any(|disk| usable.contains_key(disk)) {
            return membership;
        }
        let members = &mut membership.healthy_set;
        members.retain(|disk| usable.contains_key(disk));
        for (disk, directive) in usable {
            let key = (spec.id, disk);
            if directive == ReplicaDirective::Retiring && members.len() > spec.replica_count.into()
            {
                members.retain(|member| *member != disk);
            } else if directive == ReplicaDirective::Active {
                self.create_store(disk, spec.id);
                if !members.contains(&disk) {
                    node.rebuilds.entry(key).or_insert(self.step_count + REBUILD_STEP_COUNT);
                }
            }
            if node.rebuilds.get(&key).is_some_and(|end| *end <= self.step_count) {
                node.rebuilds.remove(&key);
                members.push(disk);
            }
        }
        if let Some(intent) = spec.intent.filter(|intent| intent.id > membership.completed_intent) {
            membership.completed_intent = intent.id;
            if let IntentAction::Clone { volume, .. } = intent.action {
                membership.healthy_set.iter().for_each(|disk| self.create_store(*disk, volume));
            }
        }
        membership
    }

    fn create_store(&mut self, id: DiskId, volume: VolumeId) {
        let node = self.nodes.get_mut(&self.running_disks[&id]).unwrap();
        let disk = node.report.disks.iter_mut().find(|disk| disk.id == id).unwrap();
        node.has_changed |= disk.volumes.insert(volume);
    }

    fn build_volume_report(&self, node: &FakeNode, volume: &VolumeAssignment) -> VolumeReport {
        let is_healthy = |disk: &DiskId| {
            volume.membership.healthy_set.contains(disk) && self.running_disks.contains_key(disk)
        };
        let disks = volume.spec.replicas.iter().map(|replica| replica.disk);
        let replica_count = disks.clone().filter(is_healthy).count();
        let replicas = disks.map(|disk| {
            let state = match node.rebuilds.contains_key(&(volume.spec.id, disk)) {
                true => ReplicaState::Rebuilding,
                false if is_healthy(&disk) => ReplicaState::Healthy,
                false => ReplicaState::Stale,
            };
            ReplicaStatus { disk, state, rebuild_percent: None, statistics: Default::default() }
        });
        let state = match replica_count {
            0 => VolumeState::Unavailable,
            count if count < volume.spec.replica_count.into() => VolumeState::Degraded,
            _ => VolumeState::Healthy,
        };
        let exports = volume.exports.iter().map(|export| {
            let state = match export.frontend {
                Frontend::Nbd => ExportState::Listening {
                    uri: format!("{}/{}", node.identity.name, export.name),
                },
                Frontend::VhostUserBlk => ExportState::Failed { reason: "cannot bind".into() },
            };
            ExportReport { id: export.id, state }
        });
        let query_results = volume.queries.iter().map(|query| match query.kind {
            QueryKind::Verify => (
                query.id,
                QueryResult::Verified(VerifyReport { replica_count, ..Default::default() }),
            ),
            QueryKind::Usage => (query.id, QueryResult::Usage(vec![(SnapshotId(1), 4096)])),
        });
        VolumeReport {
            status: VolumeStatus {
                state,
                reason: None,
                revision: volume.membership.revision,
                replicas: replicas.collect(),
            },
            counters: IoCounters::default(),
            exports: exports.collect(),
            query_results: query_results.collect(),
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
