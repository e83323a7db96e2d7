//! The decisions of the leading manager, without I/O.

mod assignments;
mod attachment;
mod command_results;
mod commands;
mod controller_placement;
mod copies;
mod descriptions;
mod disk_commands;
mod disk_states;
mod disks;
mod enforcement;
mod event_log;
mod export_addresses;
mod export_ports;
mod isolation;
mod joins;
mod maintenance;
mod migration;
mod node_commands;
mod observation;
mod outages;
mod placement;
mod queries;
mod rebalance;
mod rebuilds;
mod records;
mod recovery;
mod repair;
mod replica_placement;
mod reservations;
mod retention;
mod salvage;
mod sessions;
mod snapshots;
mod stages;
mod state;
mod tombstones;
mod validation;
mod versions;
mod volume_commands;
mod warm_up;
mod write_queue;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use pipevol_api::{Event, EventKind, ManagerPolicy, RecordKey, Revocations};
use pipevol_protocol::{ClusterId, DiskId, VolumeId};

pub use self::commands::{
    Command, DiskAction, NodeAction, Operation, Outcome, SnapshotAction, VolumeAction,
};
pub use self::descriptions::Page;
use self::event_log::EventLog;
use self::placement::Placement;
use self::rebuilds::Rebuild;
use self::records::Record;
pub use self::records::{
    DecodeError, Records, build_recovery_writes, contains_volumes, prepare_restored_records,
};
use self::recovery::Recovery;
pub use self::sessions::SessionId;
use self::state::{Disk, Node, Volume};
use self::tombstones::Tombstone;
use self::warm_up::WarmUp;
use self::write_queue::WriteQueue;
pub use self::write_queue::{MAX_BATCH_BYTES, MAX_BATCH_WRITES, WriteBatch, Writes, split_writes};

/// The period of the checks that depend only on time.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
/// A refused placement is repeated this often, because a disk can gain capacity without any event.
const PLACEMENT_RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// Changes within an interval share one pass of repair and rebuild admission. A pass visits every
/// waiting rebuild, so the interval grows with their count.
const MIN_SCHEDULING_INTERVAL: Duration = Duration::from_millis(5);
const MAX_SCHEDULING_INTERVAL: Duration = Duration::from_millis(50);
const SCHEDULING_INTERVAL_PER_REBUILD: Duration = Duration::from_micros(10);

#[derive(Clone, Debug)]
pub struct ManagerOptions {
    pub cluster_id: ClusterId,
    /// The name of this manager's node.
    pub name: String,
    /// Not 0, and different for each `Manager` of a cluster.
    pub term: u64,
    pub policy: ManagerPolicy,
    /// The wall clock at creation. It is used for timestamps and the age of tombstones.
    pub unix_time_ms: u64,
    pub record_key: RecordKey,
    /// The previous leader had [checked](Manager::are_records_checked) the records, and the store cannot
    /// have been replaced since.
    pub are_records_checked: bool,
}

/// The state of the cluster during one term of leadership.
///
/// A call changes the state in memory at once, and queues the matching writes. The driver must:
///
/// - store each [`Self::poll_write_batch`] atomically and in order, and discard the `Manager` if
///   another one has written to the store;
/// - hold each result, those of reads included, until the stored batches reach the
///   [`Self::get_write_count`] that followed the call, except that of a heartbeat without events;
/// - call [`Self::handle_timeout`] at [`Self::poll_timeout`];
/// - send [`Self::get_assignments`] to each node that [`Self::poll_changed_node`] names.
pub struct Manager {
    options: ManagerOptions,
    swept_at: Instant,
    scheduled_at: Instant,
    placement_retried_at: Instant,
    needs_scheduling: bool,
    /// An instant, and the Unix time in milliseconds at that instant.
    wall_clock: (Instant, u64),
    write_queue: WriteQueue,
    event_log: EventLog,

    nodes: BTreeMap<String, Node>,
    disks: BTreeMap<DiskId, Disk>,
    volumes: BTreeMap<VolumeId, Box<Volume>>,
    volume_ids: BTreeMap<String, VolumeId>,
    tombstones: BTreeMap<(DiskId, VolumeId), Tombstone>,
    /// One for each placed replica outside its volume's healthy set.
    rebuilds: BTreeMap<(VolumeId, DiskId), Rebuild>,
    /// Rebuilds that have lost their admission. Each counts toward the limits until its controller
    /// has applied this assignments counter and reports that it is not running.
    ending_rebuilds: BTreeMap<(VolumeId, DiskId), u64>,

    revocations: Revocations,
    export_ports: BTreeMap<String, export_ports::ExportPortRecord>,
    standby_addresses: BTreeMap<String, SocketAddr>,
    placement: Placement,
    /// The volumes whose placement must be checked again, by the size of their healthy set.
    repair_queue: BTreeSet<(usize, VolumeId)>,
    /// The volumes that wait for a disk or a controller node to become eligible.
    blocked_volumes: BTreeSet<VolumeId>,
    warm_up: WarmUp,
    recovery: Recovery,
    changed_nodes: BTreeSet<String>,
}

impl Manager {
    /// Starts a term from the contents of the metadata store.
    pub fn new(
        options: ManagerOptions,
        records: &Records,
        now: Instant,
    ) -> Result<Self, DecodeError> {
        let mut manager = Self {
            swept_at: now,
            scheduled_at: now,
            placement_retried_at: now,
            ending_rebuilds: BTreeMap::new(),
            needs_scheduling: false,
            wall_clock: (now, options.unix_time_ms),
            options,
            write_queue: WriteQueue::default(),
            event_log: EventLog::new(),
            nodes: BTreeMap::new(),
            disks: BTreeMap::new(),
            volumes: BTreeMap::new(),
            volume_ids: BTreeMap::new(),
            tombstones: BTreeMap::new(),
            rebuilds: BTreeMap::new(),
            revocations: Revocations::new(),
            export_ports: BTreeMap::new(),
            standby_addresses: BTreeMap::new(),
            placement: Placement::default(),
            repair_queue: BTreeSet::new(),
            blocked_volumes: BTreeSet::new(),
            warm_up: WarmUp::default(),
            recovery: Recovery::default(),
            changed_nodes: BTreeSet::new(),
        };
        let records = migration::migrate_records(records, &mut manager.write_queue)?;
        for record in records::decode_records(&records)? {
            manager.write_queue.start_group();
            manager.load_record(now, record);
        }
        let name = manager.options.name.clone();
        let message = format!("manager {name} is the leader");
        manager.record_event(now, EventKind::LeaderElected, None, Some(&name), message);
        if let volume_count @ 1.. = manager.recovery.count_volumes() {
            let message = format!(
                "volumes in recovery mode: {volume_count}; start every node, then see `pipevol metadata recover`"
            );
            manager.record_event(now, EventKind::RecoveryStarted, None, None, message);
        }
        Ok(manager)
    }

    fn load_record(&mut self, now: Instant, record: Record) {
        match record {
            Record::Node(record) => {
                if !record.is_removed() {
                    self.warm_up.expect_report(&record.name, record.role);
                }
                let name = record.name.clone();
                self.nodes.insert(name.clone(), Node::new(record, now));
                self.index_node(&name);
            }
            Record::Revocation(record) => self.load_revocation(record),
            Record::ExportPort(record) => {
                _ = self.export_ports.insert(record.address.clone(), record)
            }
            Record::Disk(record) => {
                let id = record.id;
                self.get_node_mut(&record.node).disks.insert(id);
                self.disks.insert(id, Disk::new(record));
                self.rank_disk(id);
            }
            Record::Volume(record) => self.insert_volume(now, *record),
            Record::Recovery(record) => self.recovery.load_record(record),
            Record::Tombstone(record) => {
                self.tombstones.insert((record.disk, record.volume), Tombstone::new(record));
            }
            Record::Event(event) => self.event_log.insert_event(event),
        }
    }

    pub fn poll_timeout(&self) -> Instant {
        let sweep_at = self.swept_at + SWEEP_INTERVAL;
        let interval = if !self.repair_queue.is_empty() {
            MAX_SCHEDULING_INTERVAL
        } else if self.needs_scheduling {
            (SCHEDULING_INTERVAL_PER_REBUILD * self.rebuilds.len() as u32)
                .clamp(MIN_SCHEDULING_INTERVAL, MAX_SCHEDULING_INTERVAL)
        } else {
            return sweep_at;
        };
        sweep_at.min(self.scheduled_at + interval)
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        if now < self.poll_timeout() {
            return;
        }
        if let Some(delay) = now.checked_duration_since(self.swept_at + SWEEP_INTERVAL) {
            self.swept_at = now;
            self.warm_up.record_sweep();
            self.end_warm_up_if_due(now);
            self.advance_recovery(now, true);
            self.expire_sessions(now, delay);
            self.expire_queries(now);
            self.expire_maintenance_periods(now);
            if now - self.placement_retried_at >= PLACEMENT_RETRY_INTERVAL {
                self.placement_retried_at = now;
                self.retry_blocked_volumes();
            }
            if !self.is_warming_up() {
                self.update_reservations();
                self.age_rebuilds();
                self.mark_unconfigured_disks_lost(now);
                self.sweep_tombstones(now);
                self.relieve_filling_disks(now);
                self.rebalance_replicas(now);
            }
        }
        if !self.is_warming_up() {
            self.drain_repair_queue(now);
            self.admit_rebuilds(now);
        }
        (self.scheduled_at, self.needs_scheduling) = (now, false);
    }

    pub fn poll_write_batch(&mut self) -> Option<WriteBatch> {
        self.write_queue.pop_batch()
    }

    /// The number of writes that this term has queued.
    pub fn get_write_count(&self) -> u64 {
        self.write_queue.get_write_count()
    }

    /// A node whose assignments have changed.
    pub fn poll_changed_node(&mut self) -> Option<String> {
        self.changed_nodes.pop_first()
    }

    /// Whether the term has just started, and running nodes may appear to be down.
    fn is_warming_up(&self) -> bool {
        self.warm_up.is_active()
    }

    fn end_warm_up_if_due(&mut self, now: Instant) {
        if self.warm_up.poll_end() {
            self.update_reservations();
            self.advance_recovery(now, true);
            Vec::from_iter(self.volumes.keys().copied())
                .into_iter()
                .for_each(|id| self.notify_controller(id));
            self.notify_all_nodes();
        }
    }

    /// Whether the running nodes have had time to report what the records lack.
    pub fn are_records_checked(&self) -> bool {
        self.options.are_records_checked || !self.is_warming_up()
    }

    /// Whether the volume's record may be old, so that nothing may be decided from it.
    fn is_record_suspect(&self, id: VolumeId) -> bool {
        self.recovery.is_recovering(id)
            || !(self.are_records_checked() || self.recovery.is_confirmed(self.get_view(), id))
    }

    pub fn set_wall_clock(&mut self, now: Instant, unix_time_ms: u64) {
        self.wall_clock = (now, unix_time_ms);
    }

    fn get_unix_time_ms(&self, now: Instant) -> u64 {
        self.wall_clock.1 + now.duration_since(self.wall_clock.0).as_millis() as u64
    }

    fn get_node_timeout(&self) -> Duration {
        Duration::from_millis(self.options.policy.node_timeout_ms)
    }

    fn get_replacement_grace(&self) -> Duration {
        Duration::from_millis(self.options.policy.replacement_grace_ms)
    }

    fn record_event(
        &mut self,
        now: Instant,
        kind: EventKind,
        volume: Option<VolumeId>,
        node: Option<&str>,
        message: String,
    ) {
        let event = self.build_event(now, kind, volume, node, message);
        self.event_log.append_event(event, &mut self.write_queue);
    }

    fn build_event(
        &self,
        now: Instant,
        kind: EventKind,
        volume: Option<VolumeId>,
        node: Option<&str>,
        message: String,
    ) -> Event {
        Event {
            id: self.event_log.get_next_id(),
            time_ms: self.get_unix_time_ms(now),
            kind,
            volume: volume.and_then(|id| Some(self.volumes.get(&id)?.record.name.clone())),
            node: node.map(String::from),
            message,
            actor: None,
            request_id: None,
            result_id: None,
        }
    }
}
