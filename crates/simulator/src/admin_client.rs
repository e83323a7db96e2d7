//! Sends administrators' requests to the manager, one at a time, and tells the checkers their effect.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use pipevol_api::{
    ApiError, AttachRequest, CreateGroupRequest, CreateVolumeRequest, ErrorCode, GroupMember,
    RecoverRequest,
};
use pipevol_checker::OperationId;
use pipevol_manager::rules::{
    Command, DiskAction, Manager, NodeAction, Operation, SnapshotAction, VolumeAction,
};
use pipevol_protocol::{SnapshotId, VerifyReport, VolumeId};

use crate::checkers::{CheckResult, identity};
use crate::cluster::Cluster;
use crate::environment::Time;
use crate::message::NodeId;
use crate::simulation::VolumeConfig;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(2);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Debug)]
pub enum AdminRequest {
    CreateVolume(VolumeId, VolumeConfig),
    Volume(VolumeId, VolumeAction),
    /// Names the snapshot.
    Snapshot(VolumeId, String, SnapshotAction),
    /// Creates one snapshot of this name for each volume, at one instant.
    SnapshotGroup(Vec<VolumeId>, String),
    Node(NodeId, NodeAction),
    /// Confirms the use of a disk that the metadata lacks.
    AddDisk(NodeId),
    Verify(VolumeId),
    ListSnapshots(VolumeId),
    /// `metadata recover`, which skips the volumes with a loss unless `accepts_losses`.
    RecoverMetadata {
        accepts_losses: bool,
    },
}

/// Only [`AdminRequest::Verify`] returns a report.
pub type AdminResult = Result<Option<VerifyReport>, ApiError>;

/// The volumes that exist, each with its snapshots by name.
pub(crate) type Inventory = BTreeMap<VolumeId, BTreeMap<String, SnapshotId>>;

/// Only the manager chooses ids that large.
pub(crate) fn is_base_volume(volume: VolumeId) -> bool {
    volume.0 > u64::MAX.into()
}

fn get_volume_name(volume: VolumeId) -> String {
    if is_base_volume(volume) { format!("base-{volume}") } else { format!("volume-{}", volume.0) }
}

impl AdminRequest {
    /// Takes the volume from its controller node if `node` is another one.
    pub fn for_attach(volume: VolumeId, node: Option<NodeId>) -> Self {
        let (force, node) = (node.is_some(), node.map(|node| node.to_string()));
        Self::Volume(
            volume,
            VolumeAction::Attach(AttachRequest { node, force, ..Default::default() }),
        )
    }

    pub fn for_clone(source: VolumeId, snapshot: &str, id: VolumeId) -> Self {
        Self::Snapshot(
            source,
            snapshot.into(),
            SnapshotAction::Clone { id, name: get_volume_name(id) },
        )
    }

    /// Repeating the call with the same `id` executes the request once.
    fn poll_result(&self, manager: &mut Manager, now: Instant, id: u64) -> AdminResult {
        manager.require_warmed_up()?;
        let operation = match self.clone() {
            Self::Verify(volume) => {
                return manager.poll_verify(now, &get_volume_name(volume), id).map(Some);
            }
            Self::ListSnapshots(volume) => {
                return manager.poll_snapshot_list(now, &get_volume_name(volume), id).map(|_| None);
            }
            Self::RecoverMetadata { accepts_losses } => {
                let accepted_loss_digest =
                    manager.get_recovery_plan(now, None)?.loss_digest.filter(|_| accepts_losses);
                Operation::RecoverMetadata(RecoverRequest {
                    accepted_loss_digest,
                    preferred_node: None,
                })
            }
            Self::CreateVolume(id, config) => {
                let request = CreateVolumeRequest {
                    name: get_volume_name(id),
                    size_bytes: config.size_bytes,
                    replica_count: Some(config.replica_count),
                    shard_count: Some(config.shard_count),
                    encrypt: config.is_encrypted,
                    io_timeout_ms: Some(config.io_timeout.as_millis() as u64),
                    ..Default::default()
                };
                Operation::CreateVolume { id, request }
            }
            Self::Volume(volume, action) => {
                Operation::Volume { volume: get_volume_name(volume), action }
            }
            Self::Snapshot(volume, snapshot, action) => {
                Operation::Snapshot { volume: get_volume_name(volume), snapshot, action }
            }
            Self::SnapshotGroup(volumes, snapshot) => {
                let members = volumes.into_iter().map(|volume| GroupMember {
                    volume: get_volume_name(volume),
                    snapshot: snapshot.clone(),
                });
                Operation::CreateSnapshotGroup(CreateGroupRequest { members: members.collect() })
            }
            Self::AddDisk(node) => Operation::Disk {
                node: node.to_string(),
                path: "data".into(),
                action: DiskAction::Add,
            },
            Self::Node(node, action) => Operation::Node { node: node.to_string(), action },
        };
        let command = Command {
            request_id: Some(format!("{id} {operation}")),
            actor: "admin".into(),
            operation,
        };
        manager.handle_command(now, &command)?;
        manager.get_outcome(now, &command.operation).map(|_| None)
    }
}

#[derive(Clone)]
struct Attempt {
    /// Unique among equal requests, so the request id derives from it.
    started_at: Time,
    snapshot_creations: Vec<(VolumeId, OperationId)>,
}

#[derive(Default)]
pub(crate) struct AdminClient {
    requests: VecDeque<AdminRequest>,
    /// The state of the first request, once it has been sent.
    attempt: Option<Attempt>,
    next_poll_at: Time,
    pub last_result: Option<AdminResult>,
}

impl AdminClient {
    pub fn queue_request(&mut self, request: AdminRequest) {
        self.requests.push_back(request);
    }

    /// A migration's commit waits for the end of recovery mode, so `request` precedes it. It is then repeated.
    pub fn queue_recovery(&mut self, request: AdminRequest) {
        if let Some(AdminRequest::Volume(_, VolumeAction::CommitMigration)) = self.requests.front()
        {
            self.attempt = None;
            self.requests.push_front(request);
        } else {
            self.queue_request(request);
        }
    }

    pub fn iter_requests(&self) -> impl Iterator<Item = &AdminRequest> {
        self.requests.iter()
    }

    pub fn is_idle(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn poll_timeout(&self) -> Time {
        if self.is_idle() { Time::MAX } else { self.next_poll_at }
    }

    pub fn handle_timeout(
        &mut self,
        cluster: &mut Cluster,
        inventory: &mut Inventory,
    ) -> CheckResult {
        let now = cluster.get_time();
        let Some(request) = self.requests.front_mut().filter(|_| self.next_poll_at <= now) else {
            return Ok(());
        };
        // This option marks the client as remote, and a forced attach keeps it.
        if let AdminRequest::Volume(_, VolumeAction::Attach(attach)) = request {
            attach.single_connection |= cluster.has_remote_clients();
        }
        let request = &*request;
        let attempt = self.attempt.get_or_insert_with(|| begin_request(cluster, request)).clone();
        let id = attempt.started_at.as_nanos() as u64;
        self.next_poll_at =
            now + ((now - attempt.started_at) / 2).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
        let mut accepted_plan = None;
        let result = cluster.call_manager(|manager, now| {
            if matches!(request, AdminRequest::RecoverMetadata { accepts_losses: true }) {
                accepted_plan = manager.get_recovery_plan(now, None).ok();
            }
            request.poll_result(manager, now, id)
        });
        if let Some(plan) = accepted_plan {
            let nodes = cluster.list_replica_nodes().into_iter();
            let disks = nodes.map(|node| (node.to_string(), cluster.get_disk(node).id)).collect();
            cluster.get_checkers().observe_accepted_plan(&plan, &disks);
        }
        let result = match result {
            None | Some(Err(ApiError { code: ErrorCode::Pending, .. })) => return Ok(()),
            Some(result) => result,
        };
        tracing::trace!("admin: {request:?} returned {result:?}");
        // No fault copies a host, so each earlier one has ended with its reboot.
        if let Err(error) = &result
            && let Some((_, advice)) = error.message.split_once("`pipevol node confirm-host ")
        {
            tracing::debug!("operator confirms the host of a rebooted controller node");
            let names = Vec::from_iter(advice.split([' ', '`']));
            for node in cluster.list_controller_nodes() {
                if names.contains(&node.to_string().as_str()) {
                    self.requests.push_front(AdminRequest::Node(node, NodeAction::ConfirmHost));
                }
            }
            self.attempt = None;
            return Ok(());
        }
        if let (AdminRequest::Verify(volume), Ok(Some(report))) = (&request, &result) {
            identity::check_verify_report(
                cluster.get_checkers(),
                *volume,
                attempt.started_at,
                report,
            )?;
        }
        if let AdminRequest::Snapshot(_, name, SnapshotAction::Create)
        | AdminRequest::SnapshotGroup(_, name) = request
        {
            let mut members = Vec::new();
            for (volume, creation) in attempt.snapshot_creations {
                let snapshot = result.is_ok().then(|| get_snapshot_id(cluster, volume, name));
                cluster.get_checkers().history.model.end_snapshot(volume, creation, snapshot);
                inventory.entry(volume).or_default().extend(snapshot.map(|id| (name.clone(), id)));
                members.extend(snapshot.map(|id| (volume, id)));
            }
            cluster.get_checkers().history.model.record_snapshot_group(&members);
        } else if result.is_ok() {
            record_success(cluster, inventory, request);
        }
        self.requests.pop_front();
        (self.attempt, self.last_result) = (None, Some(result));
        Ok(())
    }
}

/// The API omits the id, and the last completed intent may be the deletion of a failed group's snapshot.
fn get_snapshot_id(cluster: &Cluster, volume: VolumeId, name: &str) -> SnapshotId {
    let recorded_id =
        cluster.get_metadata().get(&format!("snapshots/{volume}")).and_then(|record| {
            let (prefix, _) = record.split_once(&format!(",\"name\":\"{name}\""))?;
            prefix.rsplit_once("\"id\":")?.1.parse().ok()
        });
    SnapshotId(recorded_id.expect("the metadata lists a snapshot whose creation has succeeded"))
}

fn begin_request(cluster: &mut Cluster, request: &AdminRequest) -> Attempt {
    tracing::trace!("admin: {request:?} starts");
    let mut attempt = Attempt { started_at: cluster.get_time(), snapshot_creations: Vec::new() };
    let checkers = cluster.get_checkers();
    match *request {
        AdminRequest::CreateVolume(id, config) => checkers.register_volume(id, config.shard_count),
        AdminRequest::Volume(volume, VolumeAction::Salvage) => {
            checkers.losses.record_salvage(volume)
        }
        AdminRequest::Snapshot(volume, _, SnapshotAction::Create) => {
            attempt
                .snapshot_creations
                .push((volume, checkers.history.model.begin_snapshot(volume)));
        }
        AdminRequest::SnapshotGroup(ref volumes, _) => {
            let begin_snapshot = |&volume| (volume, checkers.history.model.begin_snapshot(volume));
            attempt.snapshot_creations.extend(volumes.iter().map(begin_snapshot));
        }
        AdminRequest::Snapshot(source, _, SnapshotAction::Clone { id, .. }) => {
            cluster.register_clone(source, id)
        }
        _ => {}
    }
    attempt
}

impl Cluster {
    /// Tells the checkers of a clone. Call it before requesting one through [`Self::call_manager`].
    pub fn register_clone(&mut self, source: VolumeId, id: VolumeId) {
        let checkers = self.get_checkers();
        checkers.register_clone(source, id);
        let min_replica_count = checkers.observations.get_min_replica_count(source);
        checkers.observations.set_min_replica_count(id, min_replica_count);
    }
}

fn record_success(cluster: &mut Cluster, inventory: &mut Inventory, request: &AdminRequest) {
    let checkers = cluster.get_checkers();
    match request {
        AdminRequest::CreateVolume(id, _) => drop(inventory.insert(*id, BTreeMap::new())),
        AdminRequest::Volume(id, VolumeAction::Delete) => drop(inventory.remove(id)),
        AdminRequest::Snapshot(volume, name, SnapshotAction::Delete) => {
            inventory.entry(*volume).or_default().remove(name);
        }
        AdminRequest::Snapshot(volume, name, SnapshotAction::Revert) => {
            checkers.history.model.record_revert(*volume, inventory[volume][name]);
        }
        AdminRequest::Snapshot(source, name, SnapshotAction::Clone { id, .. }) => {
            checkers.history.model.record_clone(*source, inventory[source][name], *id);
            checkers.losses.inherit_allowances(*id);
            inventory.insert(*id, BTreeMap::new());
        }
        _ => {}
    }
}
