//! Registration, heartbeats and failure detection. The cost of a heartbeat depends only on its
//! own size, and it causes a write only when it carries an event or changes a record.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use pipevol_api::{
    ApiError, DiskAddition, DiskFault, DiskReport, DuplicateDisk, ErrorCode, EventKind, Evidence,
    EvidenceKind, ExportNames, FaultSettings, Heartbeat, MAX_EXPORT_NAMES_PER_NODE,
    MAX_HEARTBEAT_EVENTS, NameOwners, NodeEvent, NodeIdentity, NodeReport, NodeRole, Registration,
    StoreLimit, VolumeReport, validate_name,
};
use pipevol_protocol::{DiskId, StageReport, VolumeId, define_counter};

use super::Manager;
use super::observation::Observation;
use super::records::{NodeMode, NodeRecord};
use super::state::Node;

pub(super) const MAX_DISKS_PER_NODE: usize = 64;
const MAX_EVIDENCE_COUNT: usize = 1 << 17;
const MAX_CONTROLLER_COUNT: usize = 1 << 16;
/// `VOLUME@SNAPSHOT` fits.
const MAX_EXPORT_NAME_LENGTH: usize = 256;
const MAX_STAGE_COUNT: usize = 1 << 17;
const MAX_REPLACED_INCARNATIONS: usize = 8;
pub(super) const MAX_PATH_LENGTH: usize = 4096;
const MAX_EVENT_MESSAGE_LENGTH: usize = 1024;

define_counter! {
    /// Distinguishes the registrations of one node within a term.
    SessionId(u64);
}

/// Lasts from a registration until the node is down or registers again.
pub(super) struct Session {
    heard_at: Instant,
    sequence: u64,
    pub has_reported: bool,
    pub has_inspected_stores: bool,
    /// Absent until the node has applied assignments of this term.
    pub applied_counter: Option<u64>,
    pub allows_fault_injection: bool,
    pub lacks_staging_ring: bool,
    /// See [`NodeReport::has_outdated_cache`].
    pub has_outdated_cache: bool,
    pub store_limit: Option<StoreLimit>,
    /// The node reports a disk for each entry of its `data_dirs`.
    pub reports_all_disks: bool,
    /// The latest disk reports, kept while one of the disks belongs to another node.
    pub conflicting_disks: Option<Vec<DiskReport>>,
    pub duplicate_disks: Vec<DuplicateDisk>,
    /// See [`NodeReport::permitted_disks`].
    pub permitted_disks: BTreeSet<DiskId>,
    /// See [`NodeReport::duplicate_owners`].
    pub duplicate_owners: BTreeMap<DiskId, String>,
    unopened_disks: Vec<(PathBuf, String)>,
    pub supports_disk_changes: bool,
    pub disk_additions: Vec<DiskAddition>,
    pub failed_disk_additions: Vec<(DiskAddition, String)>,
    pub stages: Vec<StageReport>,
    pub receives_node_requests: bool,
}

impl Node {
    /// Why the node could not open the disk at `path`.
    pub fn find_open_error(&self, path: &Path) -> Option<&str> {
        let mut disks = self.session.as_ref()?.unopened_disks.iter();
        disks.find(|(unopened, _)| unopened == path).map(|(_, error)| error.as_str())
    }
}

impl Manager {
    pub fn handle_registration(
        &mut self,
        now: Instant,
        identity: &NodeIdentity,
        registration: Registration,
    ) -> Result<(), ApiError> {
        self.validate_registration(identity, &registration)?;
        let name = &identity.name;
        if let Some(node) = self.nodes.get_mut(name) {
            node.refusal
                .take_if(|_| node.record.registration.incarnation != registration.incarnation);
            if let Some(refusal) = &mut node.refusal {
                refusal.heard_at = now;
                return Err(refusal.error.clone());
            }
        }
        self.write_queue.start_group();
        if self.nodes.get(name).is_some_and(|Node { record, .. }| {
            record.replacement_serial.is_some() && identity.serial > record.serial
        }) {
            self.revoke_credentials(now, name, identity.serial);
        }
        self.store_registration(now, identity, registration);
        self.end_session(now, name);
        let node = self.get_node_mut(name);
        node.session_count += 1;
        node.session = Some(Session {
            heard_at: now,
            sequence: 0,
            has_reported: false,
            has_inspected_stores: false,
            applied_counter: None,
            allows_fault_injection: false,
            lacks_staging_ring: false,
            has_outdated_cache: false,
            receives_node_requests: false,
            store_limit: None,
            reports_all_disks: false,
            conflicting_disks: None,
            duplicate_disks: Vec::new(),
            permitted_disks: BTreeSet::new(),
            duplicate_owners: BTreeMap::new(),
            unopened_disks: Vec::new(),
            supports_disk_changes: false,
            disk_additions: Vec::new(),
            failed_disk_additions: Vec::new(),
            stages: Vec::new(),
        });
        Ok(())
    }

    /// The first heartbeat after a registration must carry a report.
    pub fn handle_heartbeat(
        &mut self,
        now: Instant,
        identity: &NodeIdentity,
        mut heartbeat: Heartbeat,
    ) -> Result<(), ApiError> {
        if let Some(report) = &mut heartbeat.report {
            self.restore_revocations(now, std::mem::take(&mut report.revocations));
        }
        self.get_session_id(identity)?;
        validate_heartbeat(&heartbeat, identity.role)?;
        let name = &identity.name;
        let node = self.get_node_mut(name);
        let is_current = node.record.registration.incarnation == heartbeat.incarnation;
        let session = node
            .session
            .as_mut()
            .filter(|session| is_current && (session.has_reported || heartbeat.report.is_some()));
        let session = session.ok_or_else(|| create_unregistered_error(name))?;
        if session.has_reported && heartbeat.sequence <= session.sequence {
            return Ok(());
        }
        (session.heard_at, session.sequence) = (now, heartbeat.sequence);
        match (heartbeat.report, session.conflicting_disks.clone()) {
            (Some(report), _) if !session.has_reported => {
                self.check_version(now, name, &report)?;
                self.apply_report(now, identity, report);
            }
            (Some(report), _) => self.apply_report(now, identity, report),
            (None, Some(disks)) => self.reapply_disk_reports(now, name, disks),
            (None, None) => {}
        }
        self.record_node_events(now, name, heartbeat.first_event_index, heartbeat.events);
        Ok(())
    }

    /// The connection of the session's poll for assignments has closed. This detects a killed
    /// process long before its heartbeats time out.
    pub fn handle_disconnect(&mut self, now: Instant, identity: &NodeIdentity, session: SessionId) {
        if self.get_session_id(identity) == Ok(session) {
            self.mark_node_down(now, &identity.name, "it closed its connection");
        }
    }

    pub fn get_session_id(&self, identity: &NodeIdentity) -> Result<SessionId, ApiError> {
        let node = self.authorize_node(identity)?.filter(|node| node.session.is_some());
        let node = node.ok_or_else(|| create_unregistered_error(&identity.name))?;
        Ok(SessionId(node.session_count))
    }

    /// Checks the credential against the node's record, if it has one.
    pub(super) fn authorize_node(
        &self,
        identity: &NodeIdentity,
    ) -> Result<Option<&Node>, ApiError> {
        let name = &identity.name;
        match self.nodes.get(name) {
            Some(node) if identity.role != node.record.role => Err(ErrorCode::PermissionDenied
                .with_message(format!(
                    "the name {name} belongs to a {} node; choose another name",
                    node.record.role
                ))),
            // A manager takes the serial of its own certificate from its clock, which can go back.
            Some(node)
                if identity.role != NodeRole::Manager && identity.serial < node.record.serial =>
            {
                Err(ErrorCode::Unauthenticated
                    .with_message(format!("node {name} has registered with a newer credential")))
            }
            _ if identity.serial < self.get_min_serial(name) => Err(ErrorCode::Unauthenticated
                .with_message(format!(
                    "node {name} was removed from the cluster; it needs a new credential to join"
                ))),
            node => Ok(node),
        }
    }

    /// `delay` is how late this sweep runs. A manager that was paused has received no heartbeat
    /// meanwhile, so that time does not count against the nodes.
    pub(super) fn expire_sessions(&mut self, now: Instant, delay: Duration) {
        let timeout = self.get_node_timeout();
        let mut expired_nodes = Vec::new();
        let mut abandoned_volumes = Vec::new();
        for (name, node) in &mut self.nodes {
            if let Some(session) = &mut node.session {
                session.heard_at = now.min(session.heard_at + delay);
                if now - session.heard_at >= timeout {
                    expired_nodes.push(name.clone());
                }
            } else if now - node.state_changed_at >= timeout {
                abandoned_volumes.extend(&node.volumes);
            }
        }
        for name in expired_nodes {
            self.mark_node_down(now, &name, &format!("it sent no heartbeat for {timeout:?}"));
        }
        for id in abandoned_volumes {
            self.write_queue.start_group();
            self.relocate_detached_volume(now, id);
        }
        self.clear_untracked_hosts();
    }

    /// Forgets everything that the node has reported.
    pub(super) fn end_session(&mut self, now: Instant, name: &str) {
        let node = self.get_node_mut(name);
        if node.is_up() {
            node.state_changed_at = now;
        }
        node.session = None;
        self.apply_volume_reports(now, name, BTreeMap::new());
        self.apply_disk_reports(now, name, Vec::new());
        self.rank_controller(name);
    }

    fn mark_node_down(&mut self, now: Instant, name: &str, cause: &str) {
        self.write_queue.start_group();
        self.end_session(now, name);
        let message = format!("node {name} is down: {cause}; check its process and network");
        self.record_event(now, EventKind::NodeDown, None, Some(name), message);
    }

    fn validate_registration(
        &self,
        identity: &NodeIdentity,
        registration: &Registration,
    ) -> Result<(), ApiError> {
        // Two hosts can join under one name while neither has registered.
        if let Some(Node { record, .. }) = self.authorize_node(identity)?
            && identity.role != NodeRole::Manager
            && identity.serial > record.serial
            && record.replacement_serial != Some(identity.serial)
            && !self.is_revoked(record)
            && registration.address != record.registration.address
        {
            return Err(ErrorCode::PermissionDenied.with_message(format!(
                "the name {0} belongs to the node at {1}; join this host again with another --name, \
                 or replace that node with a token from `pipevol cluster token --node {0}`",
                record.name, record.registration.address
            )));
        }
        // The delayed report of a dead process would mark its successor's new disks as lost.
        if self.nodes.get(&identity.name).is_some_and(|node| {
            node.is_up()
                && node.record.registration.incarnation != registration.incarnation
                && node.replaced_incarnations.contains(&registration.incarnation)
        }) {
            let message = format!("a later process of node {} is running", identity.name);
            return Err(ErrorCode::FailedPrecondition.with_message(message));
        }
        if registration.cluster_id != self.options.cluster_id {
            return Err(ErrorCode::PermissionDenied.with_message(format!(
                "the node's cluster id is {}, and this manager's is {}; check the node's config",
                registration.cluster_id, self.options.cluster_id
            )));
        }
        require_at_most(
            "bytes in data_dir",
            registration.data_dir.as_os_str().len(),
            MAX_PATH_LENGTH,
        )?;
        validate_name("node", &identity.name)?;
        validate_name("host", &registration.host)?;
        registration.rack.iter().try_for_each(|rack| validate_name("rack", rack))
    }

    fn store_registration(
        &mut self,
        now: Instant,
        identity: &NodeIdentity,
        mut registration: Registration,
    ) {
        let name = &identity.name;
        let is_returning = std::mem::take(&mut registration.is_returning);
        let unfenced_volumes = self.list_unfenced_volumes(identity, &registration);
        let has_untracked_host = self.has_untracked_host(identity, &registration);
        let mut record = NodeRecord {
            name: name.clone(),
            role: identity.role,
            mode: NodeMode::Active,
            serial: identity.serial,
            replacement_serial: None,
            registration,
            faults: FaultSettings::default(),
            proves_metadata_loss: match self.nodes.get(name) {
                Some(node) => node.record.proves_metadata_loss,
                None => is_returning && self.volumes.is_empty(),
            },
            maintenance_ends_at_ms: None,
            former_volumes: BTreeSet::new(),
            unfenced_volumes,
            has_untracked_host,
        };
        let is_new = !self.nodes.contains_key(name);
        let node = self.nodes.entry(name.clone()).or_insert_with(|| Node::new(record.clone(), now));
        record.serial = record.serial.max(node.record.serial);
        record.former_volumes.clone_from(&node.record.former_volumes);
        record.replacement_serial =
            node.record.replacement_serial.filter(|serial| *serial > record.serial);

        if !node.record.is_removed() {
            record.mode = node.record.mode;
            record.maintenance_ends_at_ms = node.record.maintenance_ends_at_ms;
        }
        if node.record.registration.incarnation == record.registration.incarnation {
            record.faults = node.record.faults;
        } else {
            node.event_count = 0;
            node.replaced_incarnations.insert(0, node.record.registration.incarnation);
            node.replaced_incarnations.truncate(MAX_REPLACED_INCARNATIONS);
        }
        let was_down = node.session.is_none() && node.session_count > 0;
        let has_changed = is_new || node.record != record;
        let has_new_credential = is_new || node.record.serial != record.serial;
        let [old_location, new_location] =
            [&node.record, &record].map(|NodeRecord { registration, .. }| {
                (registration.address, &registration.host, &registration.rack)
            });
        let has_moved = old_location != new_location;
        let message =
            format!("{} node {name} is up at {}", record.role, record.registration.address);
        if has_changed {
            self.update_node(name, |stored| *stored = record);
            self.notify_node(name);
        }
        if has_new_credential && identity.role == NodeRole::Controller {
            self.announce_controllers();
        }
        if has_moved {
            self.nodes[name].disks.clone().into_iter().for_each(|disk| self.rank_disk(disk));
            self.list_node_volumes(&self.nodes[name])
                .into_iter()
                .for_each(|id| self.notify_controller(id));
        }
        if has_changed || was_down {
            self.record_event(now, EventKind::NodeUp, None, Some(name), message);
        }
    }

    fn apply_report(&mut self, now: Instant, identity: &NodeIdentity, mut report: NodeReport) {
        let name = &identity.name;
        sanitize_disk_errors(&mut report);
        let applied = report.applied_version;
        let applied_counter = (applied.term == self.options.term).then_some(applied.counter);
        let node = self.get_node_mut(name);
        node.certificate_expires_at_ms = report.certificate_expires_at_ms;
        let session = node.session.as_mut().expect("a heartbeat has a session");
        session.applied_counter = applied_counter;
        session.stages = report.stages;
        session.has_inspected_stores = !report.is_inspecting_stores;
        session.allows_fault_injection = report.allows_fault_injection;
        session.lacks_staging_ring = report.lacks_staging_ring;
        session.receives_node_requests = report.receives_node_requests;
        session.has_outdated_cache = report.has_outdated_cache;
        session.store_limit = report.store_limit;
        session.permitted_disks = report.permitted_disks;
        session.duplicate_owners = report.duplicate_owners;
        session.unopened_disks = report.unopened_disks;
        session.supports_disk_changes = report.supports_disk_changes;
        session.failed_disk_additions = report.failed_disk_additions;
        session.reports_all_disks = report.configured_disk_count == Some(report.disks.len());
        if !std::mem::replace(&mut session.has_reported, true) {
            node.state_changed_at = now;
            self.notify_node(name);
            self.update_node_eligibility(name);
        }
        match identity.role {
            NodeRole::Controller => {
                self.merge_export_names(name, report.export_names);
                let evidence =
                    report.volumes.values_mut().filter_map(|volume| volume.evidence.take());
                self.apply_evidence(now, name, evidence.collect(), report.markers);
                self.apply_volume_reports(now, name, report.volumes);
                self.confirm_closed_exports(name);
                self.confirm_fenced_host(name);
                self.forget_former_volumes(name);
            }
            NodeRole::Replica => {
                self.track_unlisted_controllers(name, report.controller_serials);
                self.track_disk_changes(name, &mut report.disks);
                self.apply_disk_reports(now, name, report.disks);
                self.apply_evidence(now, name, report.stores, report.markers);
            }
            NodeRole::Manager => {}
        }
        if !self.warm_up.has_reported(name) && self.is_report_complete(name) {
            self.warm_up.record_report(name);
            self.end_warm_up_if_due(now);
            if !self.are_records_checked() {
                let mut volumes = self.list_node_volumes(&self.nodes[name]);
                volumes.retain(|id| !self.is_record_suspect(*id));
                volumes.into_iter().for_each(|id| self.notify_controller(id));
            }
        }
    }

    pub(super) fn is_report_complete(&self, name: &str) -> bool {
        self.nodes[name].has_inspected_stores()
            && self.recovery.list_requested_copies(name).is_empty()
    }

    /// Reports about volumes that are not assigned to the node are ignored.
    fn apply_volume_reports(
        &mut self,
        now: Instant,
        name: &str,
        mut reports: BTreeMap<VolumeId, VolumeReport>,
    ) {
        self.needs_scheduling |= !self.ending_rebuilds.is_empty();
        for id in Vec::from_iter(self.nodes[name].volumes.iter().copied()) {
            let volume = self.get_volume_mut(id);
            let was_available = volume.is_available();
            volume.record_last_available_time(now);
            let previous = volume.observation.take();
            let previous_stamp =
                previous.as_ref().and_then(|previous| previous.report.status.unrecorded_stamp);
            let stamp = reports.get(&id).and_then(|report| report.status.unrecorded_stamp);
            let is_first_report = previous.is_none() && reports.contains_key(&id);
            volume.observation =
                reports.remove(&id).map(|report| Observation::new(now, previous, report));
            volume.update_data_bytes();
            if is_first_report {
                volume.last_available_at = now;
            }
            self.needs_scheduling |= was_available != volume.is_available();
            if stamp != previous_stamp
                && stamp.is_some_and(|stamp| self.volumes[&id].record.membership.supersedes(stamp))
            {
                // The controller waits for the current membership.
                self.notify_controller(id);
            }
            if self.is_record_suspect(id) {
                continue;
            }
            self.write_queue.start_group();
            self.record_export_states(id);
            self.clear_ended_salvage(id);
            self.name_unlisted_snapshots(now, id);
            self.clear_accepted_loss(id);
            if !self.list_removable_replicas(&self.volumes[&id]).is_empty() {
                self.repair_volume(now, id);
            }
        }
    }

    fn record_node_events(
        &mut self,
        now: Instant,
        name: &str,
        first_index: u64,
        events: Vec<NodeEvent>,
    ) {
        let node = self.get_node_mut(name);
        let recorded_count = node.event_count.saturating_sub(first_index);
        node.event_count = node.event_count.max(first_index.saturating_add(events.len() as u64));
        for mut event in events.into_iter().skip(recorded_count as usize) {
            // The other kinds state the decisions of managers and administrators.
            if matches!(event.kind, EventKind::Volume(_) | EventKind::DiskError) {
                sanitize_message(&mut event.message);
                self.write_queue.start_group();
                self.record_event(now, event.kind, event.volume, Some(name), event.message);
            }
        }
    }
}

/// A node's text reaches the metadata store and operators' terminals.
fn sanitize_message(message: &mut String) {
    message.truncate(message.floor_char_boundary(MAX_EVENT_MESSAGE_LENGTH));
    *message = message.replace(char::is_control, " ");
}

fn sanitize_disk_errors(report: &mut NodeReport) {
    report.unopened_disks.iter_mut().for_each(|(_, error)| sanitize_message(error));
    report.failed_disk_additions.iter_mut().for_each(|(_, error)| sanitize_message(error));
    for disk in &mut report.disks {
        if let Some(DiskFault::Failed { cause }) = &mut disk.fault {
            sanitize_message(cause);
        }
    }
}

fn validate_heartbeat(heartbeat: &Heartbeat, role: NodeRole) -> Result<(), ApiError> {
    require_at_most("events", heartbeat.events.len(), MAX_HEARTBEAT_EVENTS)?;
    let Some(report @ NodeReport { disks, stores, volumes, markers, stages, .. }) =
        &heartbeat.report
    else {
        return Ok(());
    };
    let controllers = volumes.values().filter_map(|volume| volume.evidence.as_ref());
    let evidence = stores.iter().chain(controllers).chain(markers.iter().flatten());
    require_at_most("evidence entries", evidence.clone().count(), MAX_EVIDENCE_COUNT)?;
    let fits_role = |Evidence { kind, disk, .. }: &Evidence| match (role, kind) {
        (
            NodeRole::Replica,
            EvidenceKind::Store | EvidenceKind::Departure | EvidenceKind::Deletion,
        ) => disk.is_some(),
        (
            NodeRole::Controller,
            EvidenceKind::Assignment | EvidenceKind::Controller | EvidenceKind::Departure,
        ) => disk.is_none(),
        _ => false,
    };
    require_at_most(
        "evidence entries of another role",
        evidence.filter(|entry| !fits_role(entry)).count(),
        0,
    )?;
    require_at_most("stages", stages.len(), MAX_STAGE_COUNT)?;
    let disk_count =
        disks.len().max(report.permitted_disks.len()).max(report.duplicate_owners.len());
    require_at_most("disks", disk_count, MAX_DISKS_PER_NODE)?;
    require_at_most("controller nodes", report.controller_serials.len(), MAX_CONTROLLER_COUNT)?;
    validate_export_names(&report.export_names)?;
    let mut names = report.duplicate_owners.values().chain(report.controller_serials.keys());
    names.try_for_each(|name| validate_name("node", name))?;
    disks.iter().try_for_each(|disk| {
        require_at_most("bytes in a disk path", disk.path.as_os_str().len(), MAX_PATH_LENGTH)
    })
}

fn validate_export_names(names: &ExportNames) -> Result<(), ApiError> {
    let count = names.count_names().max(names.0.len());
    require_at_most("export names", count, MAX_EXPORT_NAMES_PER_NODE)?;
    names.0.values().flat_map(NameOwners::iter_owners).try_for_each(|(name, _)| {
        require_at_most("bytes in an export name", name.len(), MAX_EXPORT_NAME_LENGTH)
    })
}

fn require_at_most(unit: &str, count: usize, limit: usize) -> Result<(), ApiError> {
    if count <= limit {
        return Ok(());
    }
    Err(ErrorCode::InvalidArgument
        .with_message(format!("the request has {count} {unit}, and the limit is {limit}")))
}

fn create_unregistered_error(name: &str) -> ApiError {
    ErrorCode::NotRegistered.with_message(format!("node {name} must register with this manager"))
}
