//! Applies the results of [`Recovery`](super::Recovery) to the manager's records, nodes and events.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use pipevol_api::{
    ApiError, ErrorCode, Event, EventKind, Evidence, RecoverRequest, RecoveryAction, RecoveryPlan,
};
use pipevol_protocol::{CommitOutcome, CommitRequest, IntentAction, VolumeId};

use super::names::{Renaming, Renamings};
use super::rewrite::{Rewrite, RewriteOptions};
use super::{ClusterView, Diagnosis};
use crate::rules::Manager;
use crate::rules::records::VolumeRecord;

/// How long a plan waits for a node that has registered to complete its report.
const REPORT_TIMEOUT: Duration = Duration::from_secs(30);

impl Manager {
    /// Gives [`ErrorCode::Pending`] while running nodes may be about to report.
    pub fn get_recovery_plan(
        &self,
        now: Instant,
        preferred_node: Option<&str>,
    ) -> Result<RecoveryPlan, ApiError> {
        self.require_reports(now)?;
        preferred_node.map(|name| self.find_node(name)).transpose()?;
        Ok(self.recovery.build_plan(self.get_view(), preferred_node))
    }

    /// See [`pipevol_api::ClusterStatus::recovering_volume_count`].
    pub fn count_recovering_volumes(&self) -> usize {
        self.recovery.count_volumes()
    }

    pub(in crate::rules) fn recover_metadata(
        &mut self,
        now: Instant,
        request: &RecoverRequest,
    ) -> Result<(), ApiError> {
        let RecoverRequest { preferred_node, accepted_loss_digest } = request;
        let plan = self.get_recovery_plan(now, preferred_node.as_deref())?;
        if accepted_loss_digest
            .as_ref()
            .zip(plan.loss_digest)
            .is_some_and(|(accepted, digest)| *accepted != digest)
        {
            return Err(ErrorCode::FailedPrecondition.with_message(
                "the losses differ from the accepted ones, so nothing was changed; run `pipevol metadata recover` again",
            ));
        }
        for volume in plan
            .volumes
            .iter()
            .filter(|volume| volume.loss.is_some() && accepted_loss_digest.is_some())
        {
            let assessment =
                self.recovery.assess_volume(self.get_view(), volume.id, preferred_node.as_deref());
            let missing_members = assessment.list_missing_members();
            if volume.action == RecoveryAction::Remove || missing_members.is_empty() {
                continue;
            }
            self.require_reporting_controllers(&assessment, "give up members of")?;
            if assessment.membership.healthy_set.iter().all(|disk| missing_members.contains(disk))
                && let Some(advice) = self.advise_on_unrecorded_store(volume.id)
            {
                return Err(ErrorCode::FailedPrecondition.with_message(format!(
                    "cannot recover volume {} from stale replicas: that would ignore a replica that \
                     still exists; {advice}",
                    volume.name
                )));
            }
        }
        let names = self.recovery.resolve_names(self.get_view(), preferred_node.as_deref());
        self.recovery.deferred_volumes.clear();
        for name in &plan.unrecorded_nodes {
            self.write_queue.start_group();
            self.update_node(name, |record| record.proves_metadata_loss = false);
        }
        for volume in &plan.volumes {
            if volume.action == RecoveryAction::Wait
                || (volume.loss.is_some() && accepted_loss_digest.is_none())
            {
                self.recovery.deferred_volumes.insert(volume.id);
                continue;
            }
            self.end_recovery(
                now,
                volume.id,
                Some(request),
                volume.loss.as_deref(),
                &names[&volume.name],
            );
        }
        Ok(())
    }

    pub(in crate::rules) fn commit_during_recovery(
        &mut self,
        name: &str,
        request: &CommitRequest,
    ) -> CommitOutcome {
        if !self.recovery.is_recovering(request.volume) {
            return CommitOutcome::Recovering;
        }
        let mut outcome = self.recovery.plan_commit(self.get_view(), name, request);
        if let CommitOutcome::Current(membership) = &mut outcome {
            membership.tag =
                self.options.record_key.compute_membership_tag(request.volume, membership);
            tracing::debug!("serving controller commits during a recovery");
            self.recovery.adopt_membership(request.volume, membership, &mut self.write_queue);
        }
        outcome
    }

    pub(in crate::rules) fn get_view(&self) -> ClusterView<'_> {
        let Self { nodes, disks, volumes, tombstones, warm_up, .. } = self;
        ClusterView { nodes, disks, volumes, tombstones, warm_up }
    }

    /// `markers` is absent if they have not changed.
    pub(in crate::rules) fn apply_evidence(
        &mut self,
        now: Instant,
        name: &str,
        current: Vec<Evidence>,
        markers: Option<Vec<Evidence>>,
    ) {
        let changed_volumes = self.recovery.evidence.update_node(
            &self.options.record_key,
            &self.volumes,
            name,
            current,
            markers,
        );
        self.recovery.changed_volumes.extend(changed_volumes);
        self.advance_recovery(now, false);
    }

    /// Starts and ends the recovery of the volumes with new evidence, and with `includes_all`, of each
    /// that could end by itself.
    pub(in crate::rules) fn advance_recovery(&mut self, now: Instant, includes_all: bool) {
        let mut volumes = std::mem::take(&mut self.recovery.changed_volumes);
        if includes_all {
            let records = self.recovery.records.values().filter(|record| !record.is_restored);
            volumes.extend(
                records.map(|record| record.volume).filter(|id| self.volumes.contains_key(id)),
            );
        }
        for id in volumes {
            self.write_queue.start_group();
            self.set_diagnosis(now, id, self.recovery.diagnose_volume(self.get_view(), id));
            if self.recovery.is_recovering(id)
                && self.recovery.assess_volume(self.get_view(), id, None).is_conclusive()
            {
                self.end_recovery(now, id, None, None, &Renamings::new());
            }
        }
    }

    pub(super) fn require_reports(&self, now: Instant) -> Result<(), ApiError> {
        match self.is_collecting_reports(now) {
            true => {
                Err(ErrorCode::Pending.with_message("the manager is collecting the nodes' reports"))
            }
            false => Ok(()),
        }
    }

    pub(super) fn is_collecting_reports(&self, now: Instant) -> bool {
        !self.warm_up.has_timed_out()
            || self.nodes.values().any(|node| self.is_disk_move_due(node))
            || self.nodes.iter().any(|(name, node)| {
                node.session.is_some()
                    && !self.is_report_complete(name)
                    && (!node.is_up() || now - node.state_changed_at < REPORT_TIMEOUT)
            })
    }

    fn set_diagnosis(&mut self, now: Instant, id: VolumeId, diagnosis: Diagnosis) {
        let (view, is_current) = (self.get_view(), matches!(diagnosis, Diagnosis::Current));
        let claims = self
            .recovery
            .evidence
            .iter_claims(view, id)
            .chain(self.recovery.iter_newer_duplicates(view, id))
            .filter(|claim| !is_current && claim.lacks_copy(view.find_record(id)));
        let names = BTreeSet::from_iter(claims.map(|claim| claim.node.clone()));
        if matches!(diagnosis, Diagnosis::Old { .. }) {
            let stamps = self.recovery.list_store_stamps(view, id);
            self.recovery.store_stamps.entry(id).or_default().extend(stamps);
        }
        let mut changed_nodes = self.recovery.evidence.request_copies(id, &names);
        if self.recovery.apply_diagnosis(
            id,
            diagnosis,
            self.volumes.contains_key(&id),
            &mut self.write_queue,
        ) {
            let view = self.get_view();
            changed_nodes.extend(
                self.recovery.evidence.iter_claims(view, id).map(|claim| claim.node.clone()),
            );
            changed_nodes.extend(view.find_record(id).map(|record| record.controller.clone()));
            if let Some(reason) = self.recovery.explain_state(view, id) {
                let name = self.recovery.assess_volume(view, id, None).get_name();
                self.record_event(
                    now,
                    EventKind::RecoveryStarted,
                    Some(id),
                    None,
                    format!("volume {name}: {reason}"),
                );
            }
        }
        for name in changed_nodes {
            self.notify_node(&name);
        }
    }

    /// `request` is absent if the recovery ends by itself.
    fn end_recovery(
        &mut self,
        now: Instant,
        id: VolumeId,
        request: Option<&RecoverRequest>,
        loss: Option<&str>,
        renamings: &Renamings,
    ) {
        let preferred_node = request.and_then(|request| request.preferred_node.as_deref());
        let assessment = self.recovery.assess_volume(self.get_view(), id, preferred_node);
        let (action, mut name) = (assessment.get_action(), assessment.get_name());
        let (unix_time_ms, term) = (self.get_unix_time_ms(now), self.options.term);
        let accepts_losses = request.is_some_and(|request| request.accepted_loss_digest.is_some());
        let options = RewriteOptions { accepts_losses, unix_time_ms, term };
        let rewrite = assessment.build_rewrite(options, self.placement.choose_controller().ok());
        self.write_queue.start_group();
        let mut message = match (action, rewrite) {
            (RecoveryAction::Remove, _) => {
                self.discard_old_record(now, id, None);
                self.recovery.abandoned_volumes.insert(id);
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
                        self.rename_volume(now, *renamed, renaming);
                    }
                }
                self.install_record(now, rewrite);
                message
            }
        };
        message.extend(loss.map(|loss| format!("; this gave up {loss}")));
        self.set_diagnosis(now, id, Diagnosis::Current);
        self.recovery.changed_volumes.insert(id);
        let event = self.build_event(now, EventKind::RecoveryCompleted, None, None, message);
        self.event_log.append_event(Event { volume: Some(name), ..event }, &mut self.write_queue);
    }

    fn rename_volume(&mut self, now: Instant, id: VolumeId, renaming: &Renaming) {
        let new_name = &renaming.new_name;
        let Some(volume) =
            self.volumes.get_mut(&id).filter(|volume| volume.record.name != *new_name)
        else {
            return;
        };
        let name = volume.record.name.clone();
        if self.recovery.is_recovering(id) {
            // A higher description version would hide the newer descriptions in its stores.
            renaming.apply_to(&mut volume.record);
            self.write_queue.put_record(&volume.record);
        } else {
            self.reconfigure_volume(now, id, |record| renaming.apply_to(record));
        }
        self.volume_ids.remove(&name);
        self.volume_ids.insert(new_name.clone(), id);
        let message =
            format!("volume {name} is now {new_name}, because another volume had its name");
        self.record_event(now, EventKind::RecoveryCompleted, Some(id), None, message);
    }

    fn install_record(&mut self, now: Instant, Rewrite { record, needs_salvage }: Rewrite) {
        let id = record.id;
        self.discard_old_record(now, id, Some(&record));
        self.recovery.abandoned_volumes.remove(&id);
        record.iter_disks().for_each(|disk| self.remove_tombstone(disk, id));
        let epoch = record.membership.get_served_stamp().epoch;
        self.write_queue.put_volume(&record);
        self.insert_volume(now, record);
        if needs_salvage {
            // The rewrite has made every replica with data a member.
            self.start_salvage(now, id, self.volumes[&id].record.membership.healthy_set.clone());
        }
        self.complete_intents(now, id, epoch);
        self.queue_repair(id);
    }

    /// The unfinished clones that `successor` lacks were completed under the lost metadata. They get
    /// the old record's epoch, which precedes all of their own, so that their stores can correct them.
    fn discard_old_record(&mut self, now: Instant, id: VolumeId, successor: Option<&VolumeRecord>) {
        let Some(record) = self.volumes.get(&id).map(|volume| volume.record.clone()) else {
            return;
        };
        for clone in record.iter_pending_clones() {
            // One without a record may have been in use since, so its stores get no tombstone.
            if self.volumes.contains_key(&clone)
                && successor.is_none_or(|successor| {
                    successor.iter_pending_clones().all(|other| other != clone)
                })
            {
                self.complete_clone(now, id, clone, record.membership.get_served_stamp().epoch);
            }
        }
        if let Some(source) = record.clone_source {
            self.reconfigure_volume(now, source, |source| {
                source.intents.retain(|intent| match intent.action {
                    IntentAction::Clone { volume, .. } => volume != id,
                    IntentAction::ChangeCatalog(_) => true,
                });
            });
        }
        self.remove_volume(id);
    }

    pub(in crate::rules) fn cancel_recovery(&mut self, now: Instant, id: VolumeId) {
        self.set_diagnosis(now, id, Diagnosis::Current);
    }
}
