//! What every phase of a volume's controller shares: its records, its view of the replicas and
//! shards, and its outputs.

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use pipevol_protocol::{
    BlockIndex, DiskId, Position, RecordStamp, ReplicaSpec, ShardIndex, VolumeEvent,
    VolumeEventKind, VolumeSpec,
};

use super::attempt::ReplicaTracker;
use super::committer::Committer;
use super::{HostEvidence, VolumeAction};
use crate::exchange::{AttemptId, Command, ShardCommand, ShardStatus};
use crate::striping::{BLOCK_BYTES, Striping};

pub(super) struct VolumeContext {
    pub spec: VolumeSpec,
    pub committer: Committer,
    pub host: HostEvidence,
    pub trackers: BTreeMap<DiskId, ReplicaTracker>,
    pub last_attempt: AttemptId,
    pub shard_statuses: Vec<ShardStatus>,
    /// A conflict can replace the membership that the controller started with by an older one.
    initial_stamp: RecordStamp,
    pub wake_time: Option<Instant>,
    pub actions: VecDeque<VolumeAction>,
}

impl VolumeContext {
    pub fn new(spec: VolumeSpec, committer: Committer, host: HostEvidence) -> Self {
        Self {
            initial_stamp: committer.membership.get_stamp(),
            shard_statuses: vec![ShardStatus::default(); spec.shard_count.into()],
            spec,
            committer,
            host,
            trackers: BTreeMap::new(),
            last_attempt: AttemptId(0),
            wake_time: None,
            actions: VecDeque::new(),
        }
    }

    /// A commit that this node or a replica knows of, and that the membership lacks.
    pub fn find_unrecorded_stamp(&self) -> Option<RecordStamp> {
        let replicas = self.spec.replicas.iter().filter(|replica| !replica.directive.is_lost());
        let trackers = replicas.filter_map(|replica| self.trackers.get(&replica.disk));
        let stamps =
            trackers.filter_map(|tracker| tracker.unrecorded_stamp).chain([self.initial_stamp]);
        stamps.filter(|stamp| !self.committer.membership.supersedes(*stamp)).max()
    }

    pub fn has_unrecorded_stamp(&self, disk: DiskId) -> bool {
        let stamp = self.trackers.get(&disk).and_then(|tracker| tracker.unrecorded_stamp);
        stamp.is_some_and(|stamp| !self.committer.membership.supersedes(stamp))
    }

    /// Returns whether `deadline` has passed, and otherwise sets a timer for it.
    pub fn check_deadline(&mut self, now: Instant, deadline: Instant) -> bool {
        if now < deadline {
            self.wake_time = Some(self.wake_time.map_or(deadline, |time| time.min(deadline)));
        }
        deadline <= now
    }

    /// Whether a commit that needs the current specification may be proposed. Otherwise a timer is set.
    pub fn check_spec_is_current(&mut self, now: Instant) -> bool {
        self.committer.outdated_until.is_none_or(|deadline| self.check_deadline(now, deadline))
    }

    pub fn list_watermarks(&self) -> Vec<Position> {
        self.shard_statuses.iter().map(|status| status.durable).collect()
    }

    pub fn list_scrub_cursors(&self) -> Vec<BlockIndex> {
        self.shard_statuses.iter().map(|status| status.scrub_cursor).collect()
    }

    pub fn find_replica(&self, disk: DiskId) -> Option<&ReplicaSpec> {
        self.spec.replicas.iter().find(|replica| replica.disk == disk)
    }

    pub fn get_node_name(&self, disk: DiskId) -> String {
        self.find_replica(disk)
            .map_or_else(|| format!("disk {disk}"), |replica| replica.node.clone())
    }

    pub fn join_node_names(&self, disks: &[DiskId]) -> String {
        disks.iter().map(|disk| self.get_node_name(*disk)).collect::<Vec<_>>().join(", ")
    }

    pub fn get_striping(&self) -> Striping {
        Striping { shard_count: self.spec.shard_count }
    }

    pub fn count_shard_blocks(&self, shard: ShardIndex) -> u64 {
        self.get_striping().to_shard_offset(shard, self.spec.size_bytes) / BLOCK_BYTES
    }

    pub fn send_command(&mut self, shard: ShardIndex, command: Command) {
        self.actions.push_back(VolumeAction::Command { shard, command: ShardCommand(command) });
    }

    pub fn broadcast_command(&mut self, command: Command) {
        self.get_striping()
            .iter_shards()
            .for_each(|shard| self.send_command(shard, command.clone()));
    }

    pub fn emit_event(&mut self, kind: VolumeEventKind, message: String) {
        self.actions.push_back(VolumeAction::Event(VolumeEvent { kind, message }));
    }
}
