//! Registration, heartbeats and failure detection. The cost of a heartbeat depends only on its
//! own size, and it causes a write only when it carries an event or changes a record.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use pipevol_api::{
    ApiError, ChangedStatistics, DiskAddition, DiskFault, DiskReport, DuplicateDisk, ErrorCode,
    EventKind, Evidence, EvidenceKind, ExportNames, FaultSettings, Heartbeat,
    MAX_EXPORT_NAMES_PER_NODE, MAX_HEARTBEAT_EVENTS, NameOwners, NodeEvent, NodeIdentity,
    NodeReport, NodeRole, PartialReport, Registration, RestartOrder, StoreLimit, validate_name,
};
use pipevol_protocol::{DiskId, StageReport, VolumeEventKind, VolumeId, define_counter};

use super::disk_reports::{apply_disk_reports, reapply_disk_reports, track_disk_changes};
use super::hosts::{confirm_fenced_host, sweep_hosts};
use super::joins::{restore_revocations, revoke_credentials};
use super::node::Node;
use super::versions::check_version;
use super::{Nodes, list_node_volumes};
use crate::rules::cluster::Cluster;
use crate::rules::records::{NodeMode, NodeRecord};
use crate::rules::recovery::{self, Recovery, ReportedEvidence};
use crate::rules::term::Term;
use crate::rules::{placement, volumes, warm_up};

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
pub struct Session {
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
    /// See [`NodeReport::unverified_stores`].
    pub unverified_stores: BTreeMap<DiskId, BTreeSet<VolumeId>>,
    /// See [`NodeReport::unlinked_replicas`].
    pub unlinked_replicas: BTreeSet<(DiskId, VolumeId)>,
    unopened_disks: Vec<(PathBuf, String)>,
    pub supports_disk_changes: bool,
    pub disk_additions: Vec<DiskAddition>,
    pub failed_disk_additions: Vec<(DiskAddition, String)>,
    pub stages: Vec<StageReport>,
    pub receives_node_requests: bool,
    pub restart_refusal: Option<(RestartOrder, String)>,
}

impl Node {
    pub fn is_heard_within(&self, now: Instant, period: Duration) -> bool {
        self.session.as_ref().is_some_and(|session| now < session.heard_at + period)
    }

    /// Why the node could not open the disk at `path`.
    pub fn find_open_error(&self, path: &Path) -> Option<&str> {
        let mut disks = self.session.as_ref()?.unopened_disks.iter();
        disks.find(|(unopened, _)| unopened == path).map(|(_, error)| error.as_str())
    }
}

impl Nodes {
    pub fn get_session_id(&self, identity: &NodeIdentity) -> Result<SessionId, ApiError> {
        let node = self.authorize_node(identity)?.filter(|node| node.session.is_some());
        let node = node.ok_or_else(|| create_unregistered_error(&identity.name))?;
        Ok(SessionId(node.session_count))
    }

    /// Checks the credential against the node's record, if it has one.
    pub fn authorize_node(&self, identity: &NodeIdentity) -> Result<Option<&Node>, ApiError> {
        let name = &identity.name;
        match self.by_name.get(name) {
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
}

pub fn handle_registration(
    cluster: &mut Cluster,
    now: Instant,
    identity: &NodeIdentity,
    registration: Registration,
) -> Result<(), ApiError> {
    validate_registration(&cluster.term, &cluster.nodes, identity, &registration)?;
    let name = &identity.name;
    if let Some(node) = cluster.nodes.by_name.get_mut(name) {
        node.refusal.take_if(|_| node.record.registration.incarnation != registration.incarnation);
        if let Some(refusal) = &mut node.refusal {
            refusal.heard_at = now;
            return Err(refusal.error.clone());
        }
    }
    cluster.write_queue.start_group();
    if cluster.nodes.get(name).is_some_and(|Node { record, .. }| {
        record.replacement_serial.is_some() && identity.serial > record.serial
    }) {
        revoke_credentials(cluster, now, name, identity.serial);
    }
    store_registration(cluster, now, identity, registration);
    end_session(cluster, now, name);
    let node = cluster.nodes.get_node_mut(name);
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
        restart_refusal: None,
        store_limit: None,
        reports_all_disks: false,
        conflicting_disks: None,
        duplicate_disks: Vec::new(),
        permitted_disks: BTreeSet::new(),
        duplicate_owners: BTreeMap::new(),
        unverified_stores: BTreeMap::new(),
        unlinked_replicas: BTreeSet::new(),
        unopened_disks: Vec::new(),
        supports_disk_changes: false,
        disk_additions: Vec::new(),
        failed_disk_additions: Vec::new(),
        stages: Vec::new(),
    });
    Ok(())
}

pub fn handle_heartbeat(
    cluster: &mut Cluster,
    now: Instant,
    identity: &NodeIdentity,
    mut heartbeat: Heartbeat,
) -> Result<(), ApiError> {
    if let Some(report) = heartbeat.get_report_mut() {
        restore_revocations(cluster, now, std::mem::take(&mut report.revocations));
    }
    cluster.nodes.get_session_id(identity)?;
    validate_heartbeat(&heartbeat, identity.role)?;
    let name = &identity.name;
    let node = cluster.nodes.get_node_mut(name);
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
    if let Some(report) = heartbeat.report {
        if !session.has_reported {
            check_version(cluster, now, name, &report)?;
        }
        apply_report(cluster, now, identity, report, None);
    } else if let Some(PartialReport { report, statistics }) = heartbeat.partial_report {
        apply_report(cluster, now, identity, *report, Some(statistics));
    } else if let Some(disks) = session.conflicting_disks.clone() {
        reapply_disk_reports(cluster, now, name, disks);
    }
    record_node_events(cluster, now, name, heartbeat.first_event_index, heartbeat.events);
    Ok(())
}

pub fn handle_disconnect(
    cluster: &mut Cluster,
    now: Instant,
    identity: &NodeIdentity,
    session: SessionId,
) {
    if cluster.nodes.get_session_id(identity) == Ok(session) {
        mark_node_down(cluster, now, &identity.name, "it closed its connection");
    }
}

/// `delay` is how late this sweep runs. A manager that was paused has received no heartbeat
/// meanwhile, so that time does not count against the nodes.
pub fn expire_sessions(cluster: &mut Cluster, now: Instant, delay: Duration) {
    let timeout = cluster.term.get_node_timeout();
    let mut expired_nodes = Vec::new();
    let mut abandoned_volumes = Vec::new();
    for (name, node) in &mut cluster.nodes.by_name {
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
        mark_node_down(cluster, now, &name, &format!("it sent no heartbeat for {timeout:?}"));
    }
    for &id in &abandoned_volumes {
        cluster.write_queue.start_group();
        volumes::relocate_detached_volume(cluster, now, id);
    }
    volumes::move_committed_volumes(cluster, now);
    volumes::assign_repair_owners(cluster, now, abandoned_volumes);
    sweep_hosts(cluster, now);
}

/// Forgets everything that the node has reported.
pub(super) fn end_session(cluster: &mut Cluster, now: Instant, name: &str) {
    let node = cluster.nodes.get_node_mut(name);
    if node.is_up() {
        node.state_changed_at = now;
    }
    node.session = None;
    volumes::apply_volume_reports(cluster, now, name, BTreeMap::new());
    apply_disk_reports(cluster, now, name, Vec::new());
    placement::rank_controller(cluster, name);
}

fn mark_node_down(cluster: &mut Cluster, now: Instant, name: &str, cause: &str) {
    cluster.write_queue.start_group();
    end_session(cluster, now, name);
    let message = format!("node {name} is down: {cause}; check its process and network");
    cluster.record_event(now, EventKind::NodeDown, None, Some(name), message);
    volumes::move_committed_volumes(cluster, now);
}

fn validate_registration(
    term: &Term,
    nodes: &Nodes,
    identity: &NodeIdentity,
    registration: &Registration,
) -> Result<(), ApiError> {
    // Two hosts can join under one name while neither has registered.
    if let Some(Node { record, .. }) = nodes.authorize_node(identity)?
        && identity.role != NodeRole::Manager
        && identity.serial > record.serial
        && record.replacement_serial != Some(identity.serial)
        && !nodes.is_revoked(record)
        && registration.address != record.registration.address
    {
        return Err(ErrorCode::PermissionDenied.with_message(format!(
            "the name {0} belongs to the node at {1}; join this host again with another --name, \
             or replace that node with a token from `pipevol cluster token --node {0}`",
            record.name, record.registration.address
        )));
    }
    // The delayed report of a dead process would mark its successor's new disks as lost.
    if nodes.get(&identity.name).is_some_and(|node| {
        node.is_up()
            && node.record.registration.incarnation != registration.incarnation
            && node.replaced_incarnations.contains(&registration.incarnation)
    }) {
        let message = format!("a later process of node {} is running", identity.name);
        return Err(ErrorCode::FailedPrecondition.with_message(message));
    }
    if registration.cluster_id != term.get_options().cluster_id {
        return Err(ErrorCode::PermissionDenied.with_message(format!(
            "the node's cluster id is {}, and this manager's is {}; check the node's config",
            registration.cluster_id,
            term.get_options().cluster_id
        )));
    }
    require_at_most("bytes in data_dir", registration.data_dir.as_os_str().len(), MAX_PATH_LENGTH)?;
    validate_name("node", &identity.name)?;
    validate_name("host", &registration.host)?;
    registration.rack.iter().try_for_each(|rack| validate_name("rack", rack))
}

fn store_registration(
    cluster: &mut Cluster,
    now: Instant,
    identity: &NodeIdentity,
    mut registration: Registration,
) {
    let name = &identity.name;
    let is_returning = std::mem::take(&mut registration.is_returning);
    let unfenced_volumes =
        cluster.nodes.list_unfenced_volumes(&cluster.volumes, identity, &registration);
    let has_untracked_host = cluster.nodes.has_untracked_host(identity, &registration);
    let mut record = NodeRecord {
        name: name.clone(),
        role: identity.role,
        mode: NodeMode::Active,
        serial: identity.serial,
        replacement_serial: None,
        registration,
        faults: FaultSettings::default(),
        restart: None,
        proves_metadata_loss: match cluster.nodes.get(name) {
            Some(node) => node.record.proves_metadata_loss,
            None => is_returning && cluster.volumes.is_empty(),
        },
        maintenance_ends_at_ms: None,
        former_volumes: BTreeSet::new(),
        unfenced_volumes,
        has_untracked_host,
        host_generation: 0,
    };
    let is_new = !cluster.nodes.contains_key(name);
    let node =
        cluster.nodes.by_name.entry(name.clone()).or_insert_with(|| Node::new(record.clone(), now));
    record.serial = record.serial.max(node.record.serial);
    record.former_volumes.clone_from(&node.record.former_volumes);
    record.host_generation = node.record.host_generation;
    node.has_unseen_hosts |= is_new;
    record.replacement_serial =
        node.record.replacement_serial.filter(|serial| *serial > record.serial);

    if !node.record.is_removed() {
        record.mode = node.record.mode;
        record.maintenance_ends_at_ms = node.record.maintenance_ends_at_ms;
    }
    if node.record.registration.incarnation == record.registration.incarnation {
        (record.faults, record.restart) = (node.record.faults, node.record.restart);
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
    let message = format!("{} node {name} is up at {}", record.role, record.registration.address);
    if has_changed {
        cluster.nodes.update_node(&mut cluster.write_queue, name, |stored| *stored = record);
        cluster.nodes.notify_node(name);
    }
    if is_new {
        cluster.nodes.compare_reported_hosts(&mut cluster.write_queue, name);
    }
    if has_new_credential && identity.role == NodeRole::Controller {
        cluster.nodes.announce_controllers();
    }
    if has_moved {
        cluster.nodes[name]
            .disks
            .clone()
            .into_iter()
            .for_each(|disk| placement::rank_disk(cluster, disk));
        list_node_volumes(&cluster.disks, &cluster.nodes[name])
            .into_iter()
            .for_each(|id| volumes::notify_controller(cluster, id));
    }
    if has_changed || was_down {
        cluster.record_event(now, EventKind::NodeUp, None, Some(name), message);
    }
}

/// With `statistics`, the report is that of a [`PartialReport`].
fn apply_report(
    cluster: &mut Cluster,
    now: Instant,
    identity: &NodeIdentity,
    mut report: NodeReport,
    mut statistics: Option<ChangedStatistics>,
) {
    let name = &identity.name;
    sanitize_disk_errors(&mut report);
    let applied = report.applied_version;
    let applied_counter =
        (applied.term == cluster.term.get_options().term).then_some(applied.counter);
    let node = cluster.nodes.get_node_mut(name);
    node.certificate_expires_at_ms = report.certificate_expires_at_ms;
    let session = node.session.as_mut().expect("a heartbeat has a session");
    session.applied_counter = applied_counter;
    let stages = statistics.as_mut().map_or(Some(report.stages), |changed| changed.stages.take());
    stages.into_iter().for_each(|stages| session.stages = stages);
    let is_partial = statistics.is_some();
    session.restart_refusal = report.restart_refusal;
    session.restart_refusal.iter_mut().for_each(|(_, cause)| sanitize_message(cause));
    session.has_inspected_stores = !report.is_inspecting_stores;
    session.allows_fault_injection = report.allows_fault_injection;
    session.lacks_staging_ring = report.lacks_staging_ring;
    session.receives_node_requests = report.receives_node_requests;
    session.has_outdated_cache = report.has_outdated_cache;
    session.store_limit = report.store_limit;
    session.permitted_disks = report.permitted_disks;
    session.duplicate_owners = report.duplicate_owners;
    session.unverified_stores = report.unverified_stores;
    session.unlinked_replicas = report.unlinked_replicas;
    session.unopened_disks = report.unopened_disks;
    session.supports_disk_changes = report.supports_disk_changes;
    session.failed_disk_additions = report.failed_disk_additions;
    session.reports_all_disks = report.configured_disk_count == Some(report.disks.len());
    if !std::mem::replace(&mut session.has_reported, true) {
        node.state_changed_at = now;
        cluster.nodes.notify_node(name);
        placement::update_node_eligibility(cluster, name);
    }
    match identity.role {
        NodeRole::Controller => {
            volumes::merge_export_names(cluster, name, report.export_names);
            let evidence = report.volumes.values_mut().filter_map(|volume| volume.evidence.take());
            let evidence = ReportedEvidence {
                current: evidence.collect(),
                is_partial,
                markers: report.markers,
            };
            recovery::apply_evidence(cluster, now, name, evidence);
            match statistics {
                Some(ChangedStatistics { volumes: counters, .. }) => {
                    volumes::amend_volume_reports(cluster, now, name, report.volumes, counters)
                }
                None => volumes::apply_volume_reports(cluster, now, name, report.volumes),
            }
            volumes::apply_migration_reports(cluster, now, name, report.migrations);
            volumes::return_to_export_node(cluster, now, name);
            volumes::confirm_closed_exports(cluster, name);
            confirm_fenced_host(cluster, name);
            cluster.nodes.forget_former_volumes(&cluster.warm_up, &mut cluster.write_queue, name);
        }
        NodeRole::Replica => {
            cluster.nodes.track_unlisted_controllers(
                &mut cluster.write_queue,
                name,
                report.controller_serials,
            );
            cluster.nodes.track_reported_hosts(
                &mut cluster.write_queue,
                name,
                report.controller_hosts,
            );
            track_disk_changes(cluster, name, &mut report.disks);
            apply_disk_reports(cluster, now, name, report.disks);
            let evidence =
                ReportedEvidence { current: report.stores, is_partial, markers: report.markers };
            recovery::apply_evidence(cluster, now, name, evidence);
        }
        NodeRole::Manager => {}
    }
    if !cluster.warm_up.has_reported(name)
        && is_report_complete(&cluster.nodes, &cluster.recovery, name)
    {
        cluster.warm_up.record_report(name);
        warm_up::end_warm_up_if_due(cluster, now);
        if !cluster.are_records_checked() {
            let mut volumes = list_node_volumes(&cluster.disks, &cluster.nodes[name]);
            volumes.retain(|id| !cluster.is_record_suspect(*id));
            volumes.into_iter().for_each(|id| volumes::notify_controller(cluster, id));
        }
    }
}

pub fn is_report_complete(nodes: &Nodes, recovery: &Recovery, name: &str) -> bool {
    nodes[name].has_inspected_stores() && recovery.list_requested_copies(name).is_empty()
}

fn record_node_events(
    cluster: &mut Cluster,
    now: Instant,
    name: &str,
    first_index: u64,
    events: Vec<NodeEvent>,
) {
    let node = cluster.nodes.get_node_mut(name);
    let recorded_count = node.event_count.saturating_sub(first_index);
    node.event_count = node.event_count.max(first_index.saturating_add(events.len() as u64));
    for mut event in events.into_iter().skip(recorded_count as usize) {
        // The other kinds state the decisions of managers and administrators.
        if matches!(event.kind, EventKind::Volume(_) | EventKind::DiskError) {
            if let (EventKind::Volume(VolumeEventKind::RebuildFailed), Some(id)) =
                (event.kind, event.volume)
            {
                cluster.repair.count_failed_attempt(id);
            }
            sanitize_message(&mut event.message);
            cluster.write_queue.start_group();
            cluster.record_event(now, event.kind, event.volume, Some(name), event.message);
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
    if let Some(PartialReport { statistics, .. }) = &heartbeat.partial_report {
        require_at_most("stages", statistics.stages.as_ref().map_or(0, Vec::len), MAX_STAGE_COUNT)?;
    }
    let Some(report @ NodeReport { disks, stores, volumes, markers, stages, .. }) =
        heartbeat.get_report()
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
    require_at_most("unlinked replicas", report.unlinked_replicas.len(), MAX_EVIDENCE_COUNT)?;
    require_at_most("stages", stages.len(), MAX_STAGE_COUNT)?;
    let disk_count =
        disks.len().max(report.permitted_disks.len()).max(report.duplicate_owners.len());
    require_at_most("disks", disk_count.max(report.unverified_stores.len()), MAX_DISKS_PER_NODE)?;
    let unverified_count = report.unverified_stores.values().map(BTreeSet::len).sum();
    require_at_most("unverified stores", unverified_count, MAX_EVIDENCE_COUNT)?;
    let controller_count = report.controller_serials.len().max(report.controller_hosts.len());
    require_at_most("controller nodes", controller_count, MAX_CONTROLLER_COUNT)?;
    validate_export_names(&report.export_names)?;
    let controller_names = report.controller_serials.keys().chain(report.controller_hosts.keys());
    let mut names = report.duplicate_owners.values().chain(controller_names);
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
