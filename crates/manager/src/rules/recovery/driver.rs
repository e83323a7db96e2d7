//! Applies the results of [`Recovery`](super::Recovery) to the manager's records, nodes and events.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use pipevol_api::{
    ApiError, ErrorCode, Event, EventKind, RecoverRequest, RecoveryAction, RecoveryPlan,
};
use pipevol_protocol::{CommitOutcome, CommitRequest, VolumeId};

use super::controllers::require_reporting_controllers;
use super::names::Renamings;
use super::rewrite::{Rewrite, RewriteOptions};
use super::{Diagnosis, ReportedEvidence};
use crate::rules::cluster::Cluster;
use crate::rules::{feature_gate, nodes, volumes};

/// How long a plan waits for a node that has registered to complete its report.
const REPORT_TIMEOUT: Duration = Duration::from_secs(30);

pub fn get_recovery_plan(
    cluster: &Cluster,
    now: Instant,
    preferred_node: Option<&str>,
) -> Result<RecoveryPlan, ApiError> {
    require_reports(cluster, now)?;
    preferred_node.map(|name| cluster.nodes.find_node(name)).transpose()?;
    Ok(cluster.recovery.build_plan(cluster, preferred_node))
}

pub fn recover_metadata(
    cluster: &mut Cluster,
    now: Instant,
    request: &RecoverRequest,
) -> Result<(), ApiError> {
    let RecoverRequest { preferred_node, accepted_loss_digest } = request;
    let plan = get_recovery_plan(cluster, now, preferred_node.as_deref())?;
    if accepted_loss_digest
        .as_ref()
        .zip(plan.loss_digest)
        .is_some_and(|(accepted, digest)| *accepted != digest)
    {
        return Err(ErrorCode::FailedPrecondition.with_message(
            "the losses differ from the accepted ones, so nothing was changed; run `pipevol metadata recover` again"));
    }
    for volume in
        plan.volumes.iter().filter(|volume| volume.loss.is_some() && accepted_loss_digest.is_some())
    {
        let assessment =
            cluster.recovery.assess_volume(cluster, volume.id, preferred_node.as_deref());
        let missing_members = assessment.list_missing_members();
        if volume.action == RecoveryAction::Remove || missing_members.is_empty() {
            continue;
        }
        require_reporting_controllers(
            &cluster.warm_up,
            &cluster.nodes,
            &assessment,
            "give up members of",
        )?;
        if assessment.membership.healthy_set.iter().all(|disk| missing_members.contains(disk))
            && let Some(advice) =
                cluster.disks.advise_on_unrecorded_store(&cluster.nodes, volume.id)
        {
            return Err(ErrorCode::FailedPrecondition.with_message(format!(
                "cannot recover volume {} from stale replicas: that would ignore a replica that \
                 still exists; {advice}",
                volume.name
            )));
        }
    }
    let names = cluster.recovery.resolve_names(cluster, preferred_node.as_deref());
    cluster.recovery.deferred_volumes.clear();
    for name in &plan.unrecorded_nodes {
        cluster.write_queue.start_group();
        cluster.nodes.clear_metadata_loss(&mut cluster.write_queue, name);
    }
    for volume in &plan.volumes {
        if volume.action == RecoveryAction::Wait
            || (volume.loss.is_some() && accepted_loss_digest.is_none())
        {
            cluster.recovery.deferred_volumes.insert(volume.id);
            continue;
        }
        end_recovery(
            cluster,
            now,
            volume.id,
            Some(request),
            volume.loss.as_deref(),
            &names[&volume.name],
        );
    }
    // Lost metadata has lost the level too, and the takeovers that now start need it.
    feature_gate::raise_level_if_due(cluster, now);
    Ok(())
}

pub fn commit_during_recovery(
    cluster: &mut Cluster,
    name: &str,
    request: &CommitRequest,
) -> CommitOutcome {
    if !cluster.recovery.is_recovering(request.volume) {
        return CommitOutcome::Recovering;
    }
    let mut outcome = cluster.recovery.plan_commit(cluster, name, request);
    if let CommitOutcome::Current(membership) = &mut outcome {
        membership.tag =
            cluster.term.get_record_key().compute_membership_tag(request.volume, membership);
        tracing::debug!("serving controller commits during a recovery");
        cluster.recovery.adopt_membership(request.volume, membership, &mut cluster.write_queue);
    }
    outcome
}

/// `markers` is absent if they have not changed.
pub fn apply_evidence(cluster: &mut Cluster, now: Instant, name: &str, evidence: ReportedEvidence) {
    let changed_volumes = cluster.recovery.evidence.update_node(
        cluster.term.get_record_key(),
        &cluster.volumes,
        name,
        evidence,
    );
    cluster.recovery.changed_volumes.extend(changed_volumes);
    advance_recovery(cluster, now, false);
}

/// Starts and ends the recovery of the volumes with new evidence, and with `includes_all`, of each
/// that could end by itself.
pub fn advance_recovery(cluster: &mut Cluster, now: Instant, includes_all: bool) {
    let mut volumes = std::mem::take(&mut cluster.recovery.changed_volumes);
    if includes_all {
        let records = cluster.recovery.records.values().filter(|record| !record.is_restored);
        volumes.extend(
            records.map(|record| record.volume).filter(|id| cluster.volumes.contains_key(id)),
        );
    }
    for id in volumes {
        cluster.write_queue.start_group();
        set_diagnosis(cluster, now, id, cluster.recovery.diagnose_volume(cluster, id));
        if cluster.recovery.is_recovering(id)
            && cluster.recovery.assess_volume(cluster, id, None).is_conclusive()
        {
            end_recovery(cluster, now, id, None, None, &Renamings::new());
        }
    }
}

pub(super) fn require_reports(cluster: &Cluster, now: Instant) -> Result<(), ApiError> {
    match is_collecting_reports(cluster, now) {
        true => {
            Err(ErrorCode::Pending.with_message("the manager is collecting the nodes' reports"))
        }
        false => Ok(()),
    }
}

pub(super) fn is_collecting_reports(cluster: &Cluster, now: Instant) -> bool {
    !cluster.warm_up.has_timed_out()
        || cluster.nodes.values().any(|node| nodes::is_disk_move_due(cluster, node))
        || cluster.nodes.iter().any(|(name, node)| {
            node.session.is_some()
                && !nodes::is_report_complete(&cluster.nodes, &cluster.recovery, name)
                && (!node.is_up() || now - node.state_changed_at < REPORT_TIMEOUT)
        })
}

fn set_diagnosis(cluster: &mut Cluster, now: Instant, id: VolumeId, diagnosis: Diagnosis) {
    let is_current = matches!(diagnosis, Diagnosis::Current);
    let claims = cluster
        .recovery
        .evidence
        .iter_claims(cluster, id)
        .chain(cluster.recovery.iter_newer_duplicates(cluster, id))
        .filter(|claim| !is_current && claim.lacks_copy(cluster.volumes.find_record(id)));
    let names = BTreeSet::from_iter(claims.map(|claim| claim.node.clone()));
    if matches!(diagnosis, Diagnosis::Old { .. }) {
        let stamps = cluster.recovery.list_store_stamps(cluster, id);
        cluster.recovery.store_stamps.entry(id).or_default().extend(stamps);
    }
    let mut changed_nodes = cluster.recovery.evidence.request_copies(id, &names);
    if cluster.recovery.apply_diagnosis(
        id,
        diagnosis,
        cluster.volumes.contains_key(&id),
        &mut cluster.write_queue,
    ) {
        changed_nodes.extend(
            cluster.recovery.evidence.iter_claims(cluster, id).map(|claim| claim.node.clone()),
        );
        changed_nodes
            .extend(cluster.volumes.find_record(id).map(|record| record.controller.clone()));
        if let Some(reason) = cluster.recovery.explain_state(cluster, id) {
            let name = cluster.recovery.assess_volume(cluster, id, None).get_name();
            cluster.record_event(
                now,
                EventKind::RecoveryStarted,
                Some(id),
                None,
                format!("volume {name}: {reason}"),
            );
        }
    }
    for name in changed_nodes {
        cluster.nodes.notify_node(&name);
    }
}

/// `request` is absent if the recovery ends by itself.
fn end_recovery(
    cluster: &mut Cluster,
    now: Instant,
    id: VolumeId,
    request: Option<&RecoverRequest>,
    loss: Option<&str>,
    renamings: &Renamings,
) {
    let preferred_node = request.and_then(|request| request.preferred_node.as_deref());
    let assessment = cluster.recovery.assess_volume(cluster, id, preferred_node);
    let (action, mut name) = (assessment.get_action(), assessment.get_name());
    let (unix_time_ms, term) =
        (cluster.term.get_unix_time_ms(now), cluster.term.get_options().term);
    let accepts_losses = request.is_some_and(|request| request.accepted_loss_digest.is_some());
    let options = RewriteOptions { accepts_losses, unix_time_ms, term };
    let rewrite = assessment.build_rewrite(options, cluster.placement.choose_controller().ok());
    cluster.write_queue.start_group();
    let mut message = match (action, rewrite) {
        (RecoveryAction::Remove, _) => {
            volumes::discard_old_record(cluster, now, id, None);
            cluster.recovery.abandoned_volumes.insert(id);
            format!("volume {name} no longer exists, so its record was removed")
        }
        (RecoveryAction::Wait, _) | (_, None) => return,
        (_, Some(mut rewrite)) => {
            let mut message = format!("volume {name} is recovered");
            for (renamed, renaming) in renamings {
                if *renamed == id {
                    renaming.apply_to(&mut rewrite.record);
                    name.clone_from(&renaming.new_name);
                    message += &format!(" as {name}, because another volume had its name");
                } else {
                    volumes::rename_volume(cluster, now, *renamed, renaming);
                }
            }
            install_record(cluster, now, rewrite);
            message
        }
    };
    message.extend(loss.map(|loss| format!("; this gave up {loss}")));
    set_diagnosis(cluster, now, id, Diagnosis::Current);
    cluster.recovery.changed_volumes.insert(id);
    let event = cluster.build_event(now, EventKind::RecoveryCompleted, None, None, message);
    cluster.event_log.append_event(Event { volume: Some(name), ..event }, &mut cluster.write_queue);
}

fn install_record(cluster: &mut Cluster, now: Instant, Rewrite { record, needs_salvage }: Rewrite) {
    let id = record.id;
    volumes::discard_old_record(cluster, now, id, Some(&record));
    cluster.recovery.abandoned_volumes.remove(&id);
    record.iter_disks().for_each(|disk| {
        cluster.tombstones.remove_tombstone(
            &mut cluster.nodes,
            &cluster.disks,
            &mut cluster.write_queue,
            disk,
            id,
        )
    });
    let epoch = record.membership.get_served_stamp().epoch;
    volumes::add_volume(cluster, now, record);
    nodes::verify_stores(cluster, id);
    if needs_salvage {
        // The rewrite has made every replica with data a member.
        volumes::start_salvage(
            cluster,
            now,
            id,
            cluster.volumes[&id].record.membership.healthy_set.clone(),
        );
    }
    volumes::complete_intents(cluster, now, id, epoch);
    cluster.repair.queue_repair(&cluster.volumes, id);
}

pub fn cancel_recovery(cluster: &mut Cluster, now: Instant, id: VolumeId) {
    set_diagnosis(cluster, now, id, Diagnosis::Current);
}
