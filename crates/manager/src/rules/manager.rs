//! The entry points of the rules. They contain no rule themselves.

use std::net::SocketAddr;
use std::path::Path;
use std::time::{Duration, Instant};

use pipevol_api::{
    ApiError, Assignments, AssignmentsVersion, ClusterStatus, DiffPage, DiffQuery, DrainProgress,
    Event, EventKind, EventQuery, Heartbeat, ImageInfo, JoinClaims, JoinRequest, NodeAttachments,
    NodeIdentity, NodeInfo, PageQuery, RecoveryPlan, Registration, ReplicaDeletion, SlowResource,
    SnapshotInfo, SnapshotQuery, StageInfo, StopCheck, StopQuery, VolumeInfo, VolumeSnapshot,
    VolumeStatistics,
};
use pipevol_protocol::{CommitOutcome, CommitRequest, VerifyReport};

use super::backups::Backups;
use super::cluster::Cluster;
use super::commands::{Command, Operation};
use super::descriptions::{self, Page};
use super::migration::migrate_records;
use super::nodes::{self, SessionId};
use super::queries::Queries;
use super::records::{DecodeError, Record, Records, decode_records};
use super::schedules::Schedules;
use super::snapshot_groups::SnapshotGroups;
use super::term::{ManagerOptions, SWEEP_INTERVAL};
use super::write_queue::WriteBatch;
use super::{
    assignments, command_results, event_log, feature_gate, images, placement, recovery, repair,
    slowness, stages, stop_check, tombstones, volumes, warm_up,
};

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
    pub(super) cluster: Cluster,
    queries: Queries,
    pub(super) trends: super::overview::Trends,
    pub(super) backups: Backups,
    pub(super) schedules: Schedules,
    pub(super) snapshot_groups: SnapshotGroups,
}

impl Manager {
    /// Starts a term from the contents of the metadata store.
    pub fn new(
        options: ManagerOptions,
        records: &Records,
        now: Instant,
    ) -> Result<Self, DecodeError> {
        let mut manager = Self {
            cluster: Cluster::new(options, now),
            queries: Queries::default(),
            trends: Default::default(),
            backups: Backups::default(),
            schedules: Schedules::default(),
            snapshot_groups: SnapshotGroups::default(),
        };
        let records = migrate_records(records, &mut manager.cluster.write_queue)?;
        for record in decode_records(&records)? {
            manager.cluster.write_queue.start_group();
            manager.load_record(now, record);
        }
        let cluster = &mut manager.cluster;
        let name = cluster.term.get_options().name.clone();
        let message = format!("manager {name} is the leader");
        cluster.record_event(now, EventKind::LeaderElected, None, Some(&name), message);
        if let volume_count @ 1.. = cluster.recovery.count_volumes() {
            let message = format!(
                "volumes in recovery mode: {volume_count}; start every node, then see `pipevol metadata recover`"
            );
            cluster.record_event(now, EventKind::RecoveryStarted, None, None, message);
        }
        Ok(manager)
    }

    fn load_record(&mut self, now: Instant, record: Record) {
        let cluster = &mut self.cluster;
        match record {
            Record::Node(record) => {
                if !record.is_removed() {
                    cluster.warm_up.expect_report(&record.name, record.role);
                }
                cluster.nodes.load_node(now, record);
            }
            Record::Revocation(record) => cluster.nodes.load_revocation(&cluster.term, record),
            Record::ExportPort(record) => cluster.volumes.load_export_port(record),
            Record::Disk(record) => {
                let id = record.id;
                cluster.disks.insert_record(&mut cluster.nodes, record);
                placement::rank_disk(cluster, id);
            }
            Record::Volume(record) => {
                self.snapshot_groups.load_volume(&record);
                volumes::insert_volume(cluster, now, *record)
            }
            Record::Recovery(record) => cluster.recovery.load_record(record),
            Record::Tombstone(record) => cluster.tombstones.load_record(record),
            Record::FeatureLevel(record) => cluster.feature_gate.load_record(record),
            Record::BackupTarget(record) => self.backups.load_target(record),
            Record::BackupJob(record) => self.backups.load_job(*record),
            Record::Schedule(record) => self.schedules.load_record(*record),
            Record::Project(record) => cluster.projects.load_project(record),
            Record::Token(record) => cluster.projects.load_token(record),
            Record::Event(event) => cluster.event_log.insert_event(event),
        }
    }

    pub fn poll_timeout(&self) -> Instant {
        let sweep_at = self.cluster.term.get_sweep_time() + SWEEP_INTERVAL;
        self.cluster
            .repair
            .poll_timeout()
            .map_or(sweep_at, |scheduled_at| scheduled_at.min(sweep_at))
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        if now < self.poll_timeout() {
            return;
        }
        if let Some(delay) = self.cluster.term.poll_sweep(now) {
            self.run_sweep(now, delay);
        }
        repair::run_scheduling_pass(&mut self.cluster, now);
        if !self.cluster.warm_up.is_active() {
            images::advance_seeds(&mut self.cluster, now);
        }
    }

    /// Runs the checks that depend only on time. `delay` is how late they run.
    fn run_sweep(&mut self, now: Instant, delay: Duration) {
        self.cluster.warm_up.record_sweep();
        warm_up::end_warm_up_if_due(&mut self.cluster, now);
        recovery::advance_recovery(&mut self.cluster, now, true);
        feature_gate::raise_level_if_due(&mut self.cluster, now);
        nodes::expire_sessions(&mut self.cluster, now, delay);
        self.queries.expire_queries(&mut self.cluster, now);
        nodes::expire_maintenance_periods(&mut self.cluster, now);
        repair::check_progress(&mut self.cluster, now);
        if !self.cluster.warm_up.is_active() {
            slowness::update_marks(&mut self.cluster, now);
            nodes::mark_unconfigured_disks_lost(&mut self.cluster, now);
            repair::sweep_tombstones(&mut self.cluster, now);
            images::sweep_bases(&mut self.cluster, now);
            repair::relieve_filling_disks(&mut self.cluster, now);
            repair::rebalance_replicas(&mut self.cluster, now);
            super::growth::sample_disks(&mut self.cluster, now);
            self.trends.sample_volumes(&self.cluster, now);
            self.backups.sweep_jobs(&mut self.cluster, now);
            self.snapshot_groups.sweep_groups(&mut self.cluster, now);
        }
    }

    pub fn poll_write_batch(&mut self) -> Option<WriteBatch> {
        self.cluster.write_queue.pop_batch()
    }

    /// The number of writes that this term has queued.
    pub fn get_write_count(&self) -> u64 {
        self.cluster.write_queue.get_write_count()
    }

    /// A node whose assignments have changed.
    pub fn poll_changed_node(&mut self) -> Option<String> {
        self.cluster.nodes.pop_changed_node()
    }

    pub fn set_wall_clock(&mut self, now: Instant, unix_time_ms: u64) {
        self.cluster.term.set_wall_clock(now, unix_time_ms);
    }

    /// The node's assignments, unless they still have `known_version`.
    pub fn get_assignments(
        &self,
        identity: &NodeIdentity,
        known_version: AssignmentsVersion,
    ) -> Result<Option<Assignments>, ApiError> {
        assignments::get_assignments(
            &self.cluster,
            &self.queries,
            &self.backups,
            &self.snapshot_groups,
            identity,
            known_version,
        )
    }

    /// Call directly after [`Self::handle_command`] has accepted `command`.
    pub fn get_accepted_result_id(&self, command: &Command) -> Option<String> {
        command_results::get_accepted_result_id(&self.cluster, command)
    }

    /// Call before each [`Self::get_outcome`], with the value of [`Self::get_accepted_result_id`].
    pub fn require_same_result(
        &self,
        operation: &Operation,
        accepted_id: Option<&str>,
    ) -> Result<(), ApiError> {
        command_results::require_same_result(&self.cluster, operation, accepted_id)
    }

    pub fn get_volume(&self, name: &str) -> Result<VolumeInfo, ApiError> {
        descriptions::get_volume(&self.cluster, name)
    }

    pub fn list_volumes(&self, query: &PageQuery) -> Page<VolumeInfo> {
        descriptions::list_volumes(&self.cluster, query)
    }

    /// The internal volumes, which [`Self::list_volumes`] omits.
    pub fn list_base_volumes(&self, query: &PageQuery) -> Page<VolumeInfo> {
        descriptions::list_base_volumes(&self.cluster, query)
    }

    pub fn list_snapshots(&self, query: &SnapshotQuery) -> Page<VolumeSnapshot> {
        descriptions::list_snapshots(&self.cluster, query)
    }

    pub fn list_node_attachments(&self, name: &str) -> Result<NodeAttachments, ApiError> {
        descriptions::list_node_attachments(&self.cluster, name)
    }

    /// The identity of the controller node `name`, for the credential of its plugin.
    pub fn get_controller_identity(&self, name: &str) -> Result<NodeIdentity, ApiError> {
        let record = &self.cluster.nodes.find_node(name)?.record;
        if record.role != pipevol_api::NodeRole::Controller {
            let message = format!("node {name} is not a controller node; see `pipevol node list`");
            return Err(pipevol_api::ErrorCode::InvalidArgument.with_message(message));
        }
        Ok(NodeIdentity { role: record.role, name: name.into(), serial: record.serial })
    }

    pub fn get_image(&self, name: &str, project: Option<&str>) -> Result<ImageInfo, ApiError> {
        images::get_image(&self.cluster, name, project)
    }

    pub fn list_images(&self, query: &PageQuery) -> Page<ImageInfo> {
        images::list_images(&self.cluster, query)
    }

    pub fn get_volume_statistics(
        &self,
        now: Instant,
        name: &str,
    ) -> Result<VolumeStatistics, ApiError> {
        descriptions::get_volume_statistics(&self.cluster, now, name)
    }

    pub fn list_volume_statistics(
        &self,
        now: Instant,
        query: &PageQuery,
    ) -> Page<VolumeStatistics> {
        descriptions::list_volume_statistics(&self.cluster, now, query)
    }

    pub fn get_node(&self, name: &str) -> Result<NodeInfo, ApiError> {
        descriptions::get_node(&self.cluster, name)
    }

    pub fn list_nodes(&self, query: &PageQuery) -> Page<NodeInfo> {
        descriptions::list_nodes(&self.cluster, query)
    }

    pub fn get_status(&self) -> ClusterStatus {
        descriptions::get_status(&self.cluster)
    }

    pub fn list_slow_resources(&self) -> Vec<SlowResource> {
        slowness::list_slow_resources(&self.cluster)
    }

    pub fn get_disk_drain_progress(
        &self,
        node: &str,
        path: &Path,
    ) -> Result<DrainProgress, ApiError> {
        nodes::get_disk_drain_progress(&self.cluster, node, path)
    }

    /// Fewer than half of the controller nodes, or of the replica nodes, have a session, and a standby may
    /// reach the others: either no standby has a session, or nodes are sending their requests to one.
    pub fn may_be_isolated(&self) -> bool {
        self.cluster.nodes.may_be_isolated()
    }

    pub fn record_join_token(
        &mut self,
        now: Instant,
        actor: String,
        claims: &JoinClaims,
        lifetime_ms: u64,
    ) {
        nodes::record_join_token(&mut self.cluster, now, actor, claims, lifetime_ms);
    }

    /// Returns the identity for the node's certificate. The node gets a record when it registers.
    pub fn admit_node(
        &mut self,
        now: Instant,
        actor: String,
        claims: &JoinClaims,
        request: &JoinRequest,
    ) -> Result<NodeIdentity, ApiError> {
        nodes::admit_node(&mut self.cluster, now, actor, claims, request)
    }

    pub fn check_credential(&self, identity: &NodeIdentity) -> Result<(), ApiError> {
        self.cluster.nodes.check_credential(identity)
    }

    pub fn check_stop(&self, query: &StopQuery) -> Result<StopCheck, ApiError> {
        stop_check::check_stop(&self.cluster, &query.nodes.split(',').collect())
    }

    pub fn get_drain_progress(&self, name: &str) -> Result<DrainProgress, ApiError> {
        nodes::get_drain_progress(&self.cluster, name)
    }

    /// Gives [`pipevol_api::ErrorCode::Pending`] while running nodes may be about to report.
    pub fn get_recovery_plan(
        &self,
        now: Instant,
        preferred_node: Option<&str>,
    ) -> Result<RecoveryPlan, ApiError> {
        recovery::get_recovery_plan(&self.cluster, now, preferred_node)
    }

    /// A backup of incomplete metadata would replace a complete one in a rotation.
    pub fn validate_backup(&self, now: Instant) -> Result<(), ApiError> {
        recovery::validate_backup(&self.cluster, now)
    }

    pub fn handle_registration(
        &mut self,
        now: Instant,
        identity: &NodeIdentity,
        registration: Registration,
    ) -> Result<(), ApiError> {
        nodes::handle_registration(&mut self.cluster, now, identity, registration)
    }

    /// The first heartbeat after a registration must carry a report.
    pub fn handle_heartbeat(
        &mut self,
        now: Instant,
        identity: &NodeIdentity,
        mut heartbeat: Heartbeat,
    ) -> Result<(), ApiError> {
        let job_reports =
            heartbeat.get_report_mut().map(|report| std::mem::take(&mut report.backup_jobs));
        nodes::handle_heartbeat(&mut self.cluster, now, identity, heartbeat)?;
        self.snapshot_groups.advance_groups(&mut self.cluster, now);
        self.backups.handle_reports(
            &mut self.cluster,
            now,
            &identity.name,
            job_reports.unwrap_or_default(),
        );
        Ok(())
    }

    /// The connection of the session's poll for assignments has closed. This detects a killed
    /// process long before its heartbeats time out.
    pub fn handle_disconnect(&mut self, now: Instant, identity: &NodeIdentity, session: SessionId) {
        nodes::handle_disconnect(&mut self.cluster, now, identity, session)
    }

    pub fn get_session_id(&self, identity: &NodeIdentity) -> Result<SessionId, ApiError> {
        self.cluster.nodes.get_session_id(identity)
    }

    /// Each item has the stages that one node measures.
    pub fn list_node_stages(&self, query: &PageQuery) -> Page<Vec<StageInfo>> {
        stages::list_node_stages(&self.cluster, query)
    }

    /// Whether the node may execute `order` now.
    pub fn confirm_deletion(
        &mut self,
        identity: &NodeIdentity,
        order: &ReplicaDeletion,
    ) -> Result<bool, ApiError> {
        tombstones::confirm_deletion(&mut self.cluster, identity, order)
    }

    /// The other managers of the cluster, running or not.
    pub fn list_standby_addresses(&self) -> Vec<SocketAddr> {
        self.cluster.nodes.list_standby_addresses()
    }

    /// After the warm-up, the assigned controller needs no session to commit.
    pub fn handle_commit(
        &mut self,
        now: Instant,
        identity: &NodeIdentity,
        request: CommitRequest,
    ) -> Result<CommitOutcome, ApiError> {
        let volume = request.volume;
        let outcome = volumes::handle_commit(&mut self.cluster, now, identity, request)?;
        self.snapshot_groups.handle_commit(&mut self.cluster, now, volume);
        Ok(outcome)
    }

    /// Whether the running nodes have had time to report what the records lack.
    pub fn are_records_checked(&self) -> bool {
        self.cluster.are_records_checked()
    }

    /// Gives [`pipevol_api::ErrorCode::Pending`] while running nodes may appear to be down.
    pub fn require_warmed_up(&self) -> Result<(), ApiError> {
        self.cluster.require_warmed_up()
    }

    /// Audits a request that changes no record.
    pub fn record_audit_event(&mut self, now: Instant, actor: String, message: String) {
        event_log::record_audit_event(&mut self.cluster, now, actor, None, message)
    }

    /// Starts a comparison of the replicas. Repeat the call with the same random `query_id` while
    /// it gives [`pipevol_api::ErrorCode::Pending`].
    pub fn poll_verify(
        &mut self,
        now: Instant,
        name: &str,
        query_id: u64,
    ) -> Result<VerifyReport, ApiError> {
        self.queries.poll_verify(&mut self.cluster, now, name, query_id)
    }

    /// Lists the snapshots with their space, and is repeated like [`Self::poll_verify`].
    pub fn poll_snapshot_list(
        &mut self,
        now: Instant,
        name: &str,
        query_id: u64,
    ) -> Result<Vec<SnapshotInfo>, ApiError> {
        self.queries.poll_snapshot_list(&mut self.cluster, now, name, query_id)
    }

    /// `names` are those of the volume and the snapshot. It is repeated like [`Self::poll_verify`].
    pub fn poll_diff(
        &mut self,
        now: Instant,
        names: [&str; 2],
        query: &DiffQuery,
        query_id: u64,
    ) -> Result<DiffPage, ApiError> {
        self.queries.poll_diff(&mut self.cluster, now, names, query, query_id)
    }

    /// See [`ClusterStatus::recovering_volume_count`].
    pub fn count_recovering_volumes(&self) -> usize {
        self.cluster.recovery.count_volumes()
    }

    pub fn list_events(&self, query: &EventQuery) -> Vec<Event> {
        self.cluster.event_log.list_events(query)
    }

    /// The number of events of each kind in this term.
    pub fn get_event_counts(&self) -> Vec<(EventKind, u64)> {
        self.cluster.event_log.get_counts().to_vec()
    }

    pub fn list_latest_event_times(&self) -> Vec<(EventKind, u64)> {
        self.cluster.event_log.list_latest_times()
    }
}
