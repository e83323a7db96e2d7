//! Takes one cut of several volumes, by the exchange that [`GroupStep`] describes.
//!
//! An attempt creates a *provisional* snapshot of each volume, which no request can see. If every controller confirms
//! its cut, one transaction publishes them all. Any other provisional snapshot is deleted. A group is not stored, so it
//! fails with its term.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use pipevol_api::{
    ApiError, ErrorCode, GroupMember, MAX_GROUP_SIZE, ProjectUsage, SnapshotInfo, get_project,
};
use pipevol_protocol::{
    CatalogChange, Epoch, FeatureLevel, GroupProgress, GroupStep, IntentId, SnapshotId, VolumeId,
};

use super::cluster::Cluster;
use super::feature_gate::require_feature_level;
use super::records::VolumeRecord;
use super::{recovery, volumes};

/// A group makes one attempt in each sweep for this long.
const GROUP_TIMEOUT: Duration = Duration::from_secs(30);
/// How long the cause of a failure waits for a repetition of its request.
const FAILURE_RETENTION: Duration = Duration::from_secs(120);
const MAX_GROUP_COUNT: usize = 256;
/// The transaction that publishes a group rewrites the snapshot list of each volume.
const MAX_TOTAL_SNAPSHOT_COUNT: usize = 2048;

enum Stage {
    Preparing,
    Holding,
    /// Has the epoch of each cut.
    Released(Vec<Epoch>),
}

struct Attempt {
    /// A snapshot has the id of its intent.
    intents: Vec<(VolumeId, IntentId)>,
    stage: Stage,
}

struct Group {
    schedule: Option<String>,
    deadline: Instant,
    attempt: Option<Attempt>,
    /// Why the latest attempt has failed, or cannot start.
    obstacle: String,
}

#[derive(Default)]
pub struct SnapshotGroups {
    groups: BTreeMap<Vec<GroupMember>, Group>,
    failures: BTreeMap<Vec<GroupMember>, (Instant, String)>,
    /// Includes every volume that has a provisional snapshot.
    provisional_volumes: BTreeSet<VolumeId>,
}

impl SnapshotGroups {
    pub(super) fn load_volume(&mut self, record: &VolumeRecord) {
        if record.snapshots.iter().any(|snapshot| snapshot.is_provisional) {
            self.provisional_volumes.insert(record.id);
        }
    }

    /// The order for the volume's oldest intent.
    pub(super) fn find_step(&self, record: &VolumeRecord) -> Option<GroupStep> {
        let key = (record.id, record.intents.front()?.id);
        self.iter_attempts().find_map(|attempt| {
            let index = attempt.intents.iter().position(|other| *other == key)?;
            Some(match &attempt.stage {
                Stage::Preparing => GroupStep::Prepare,
                Stage::Holding => GroupStep::Hold,
                Stage::Released(epochs) => GroupStep::Release(epochs[index]),
            })
        })
    }

    pub fn is_running(&self, members: &[GroupMember]) -> bool {
        self.groups.contains_key(members)
    }

    /// Starts a group, or changes nothing. One volume needs no hold, and gets an ordinary snapshot.
    pub fn create_group(
        &mut self,
        cluster: &mut Cluster,
        now: Instant,
        members: &[GroupMember],
        schedule: Option<&str>,
    ) -> Result<(), ApiError> {
        if let [member] = members {
            let id = validate_member(cluster, now, member)?;
            volumes::add_snapshot(cluster, id, &member.snapshot, schedule, false);
            return Ok(());
        }
        require_feature_level(cluster, FeatureLevel::V6, "take one snapshot of several volumes")?;
        if self.is_running(members) || self.groups.len() >= MAX_GROUP_COUNT {
            return Err(ErrorCode::Pending.with_message("other snapshot groups are unfinished"));
        }
        let attempt = start_attempt(cluster, now, members, schedule)?;
        self.provisional_volumes.extend(attempt.iter_volumes());
        let group = Group {
            schedule: schedule.map(String::from),
            deadline: now + GROUP_TIMEOUT,
            attempt: Some(attempt),
            obstacle: String::new(),
        };
        self.failures.remove(members);
        self.groups.insert(members.into(), group);
        Ok(())
    }

    pub fn get_outcome(
        &self,
        cluster: &Cluster,
        members: &[GroupMember],
    ) -> Result<Vec<SnapshotInfo>, ApiError> {
        if self.is_running(members) {
            return Err(ErrorCode::Pending.with_message("the volumes have no common cut yet"));
        }
        let describe_member = |GroupMember { volume, snapshot }: &GroupMember| {
            cluster
                .volumes
                .find_volume(&cluster.recovery, volume)?
                .record
                .describe_created_snapshot(snapshot)
        };
        let result = Result::<Vec<_>, _>::from_iter(members.iter().map(describe_member));
        let cause = match (&result, self.failures.get(members)) {
            _ if members.len() == 1 => return result,
            (_, Some((_, cause))) => cause,
            (Err(ApiError { code: ErrorCode::Pending, .. }), _)
                if is_published(cluster, members) =>
            {
                return result;
            }
            // Snapshots with other times are later ones of the same names.
            (Ok(snapshots), _)
                if snapshots
                    .iter()
                    .all(|other| other.created_at_ms == snapshots[0].created_at_ms) =>
            {
                return result;
            }
            _ => {
                return Err(ErrorCode::FailedPrecondition.with_message(
                    "the snapshot group does not exist: the leading manager changed before it was \
                     complete, or one of its snapshots was deleted since",
                ));
            }
        };
        Err(ErrorCode::FailedPrecondition
            .with_message(format!("no snapshot of the group was created, because {cause}")))
    }

    /// Call it after each report or commit of a controller.
    pub fn advance_groups(&mut self, cluster: &mut Cluster, now: Instant) {
        self.groups.retain(|_, group| {
            let Some(attempt) = &mut group.attempt else { return true };
            let result = attempt.advance_stage(cluster, now);
            if let Err(cause) = &result {
                tracing::debug!(cause, "attempt of a snapshot group has failed");
                attempt.notify_controllers(cluster);
                (group.attempt, group.obstacle) = (None, cause.clone());
            }
            result != Ok(true)
        });
    }

    pub fn sweep_groups(&mut self, cluster: &mut Cluster, now: Instant) {
        self.advance_groups(cluster, now);
        self.failures.retain(|_, (failed_at, _)| now < *failed_at + FAILURE_RETENTION);
        for (members, group) in self.groups.extract_if(.., |_, group| group.deadline <= now) {
            let delay = group.attempt.as_ref().and_then(|attempt| attempt.describe_delay(cluster));
            group.attempt.inspect(|attempt| attempt.notify_controllers(cluster));
            self.failures.insert(members, (now, delay.unwrap_or(group.obstacle)));
        }
        self.delete_abandoned_snapshots(cluster, now);
        for (members, group) in self.groups.iter_mut().filter(|(_, group)| group.attempt.is_none())
        {
            cluster.write_queue.start_group();
            match start_attempt(cluster, now, members, group.schedule.as_deref()) {
                Ok(attempt) => {
                    self.provisional_volumes.extend(attempt.iter_volumes());
                    group.attempt = Some(attempt);
                }
                // The snapshots of the previous attempt are still being deleted.
                Err(ApiError { code: ErrorCode::Pending, .. }) => {}
                Err(error) => group.obstacle = error.message,
            }
        }
    }

    /// Call it after each commit of the volume, so that the next attempt need not wait for another sweep.
    pub fn handle_commit(&mut self, cluster: &mut Cluster, now: Instant, id: VolumeId) {
        if self.provisional_volumes.contains(&id) {
            self.advance_groups(cluster, now);
            self.delete_abandoned_snapshots(cluster, now);
        }
    }

    fn delete_abandoned_snapshots(&mut self, cluster: &mut Cluster, now: Instant) {
        let used =
            BTreeSet::from_iter(self.iter_attempts().flat_map(|attempt| attempt.intents.clone()));
        self.provisional_volumes.retain(|&id| {
            let Some(record) = cluster.volumes.find_record(id) else { return false };
            let mut provisional =
                record.snapshots.iter().filter(|snapshot| snapshot.is_provisional).peekable();
            let has_provisional = provisional.peek().is_some();
            let abandoned = provisional.map(|snapshot| snapshot.id).find(|snapshot| {
                !used.contains(&(id, IntentId(snapshot.0)))
                    && !record.is_pending(CatalogChange::DeleteSnapshot(*snapshot))
            });
            if let Some(snapshot) = abandoned.filter(|_| !cluster.is_record_suspect(id)) {
                cluster.write_queue.start_group();
                // An unavailable volume refuses it, and a later sweep repeats it.
                let _ = volumes::delete_snapshot(cluster, now, id, snapshot);
            }
            has_provisional
        });
    }

    fn iter_attempts(&self) -> impl Iterator<Item = &Attempt> {
        self.groups.values().filter_map(|group| group.attempt.as_ref())
    }
}

fn is_published(cluster: &Cluster, members: &[GroupMember]) -> bool {
    members.iter().all(|member| {
        let volume = cluster.volumes.find_volume(&cluster.recovery, &member.volume);
        volume.is_ok_and(|volume| volume.record.find_ready_snapshot(&member.snapshot).is_ok())
    })
}

fn validate_member(
    cluster: &Cluster,
    now: Instant,
    member: &GroupMember,
) -> Result<VolumeId, ApiError> {
    let id = cluster.volumes.find_volume(&cluster.recovery, &member.volume)?.record.id;
    recovery::require_recovered(cluster, now, id, false)?;
    volumes::validate_new_snapshot(cluster, now, id, &member.snapshot).map(|()| id)
}

fn start_attempt(
    cluster: &mut Cluster,
    now: Instant,
    members: &[GroupMember],
    schedule: Option<&str>,
) -> Result<Attempt, ApiError> {
    let names = BTreeSet::from_iter(members.iter().map(|member| &member.volume));
    if names.len() != members.len() || !(1..=MAX_GROUP_SIZE).contains(&members.len()) {
        return Err(ErrorCode::InvalidArgument.with_message(format!(
            "a snapshot group needs 1 to {MAX_GROUP_SIZE} different volumes, and this one has {} snapshots of {}",
            members.len(),
            names.len()
        )));
    }
    let ids = Result::<Vec<_>, _>::from_iter(
        members.iter().map(|member| validate_member(cluster, now, member)),
    )?;
    for name in &names {
        let snapshot_count =
            names.iter().filter(|other| get_project(other) == get_project(name)).count() as u64;
        super::projects::require_quota(
            cluster,
            name,
            ProjectUsage { snapshot_count, ..Default::default() },
        )?;
    }
    require_bounded_lists(cluster, ids.iter().copied())
        .map_err(|cause| ErrorCode::FailedPrecondition.with_message(cause))?;
    // Every group queues all of its intents at once, so no two wait for each other.
    let intents = ids.into_iter().zip(members).map(|(id, member)| {
        (id, IntentId(volumes::add_snapshot(cluster, id, &member.snapshot, schedule, true).0))
    });
    Ok(Attempt { intents: intents.collect(), stage: Stage::Preparing })
}

fn require_bounded_lists(
    cluster: &Cluster,
    ids: impl Iterator<Item = VolumeId>,
) -> Result<(), String> {
    match ids.map(|id| cluster.volumes[&id].record.snapshots.len()).sum::<usize>() {
        count if count > MAX_TOTAL_SNAPSHOT_COUNT => Err(format!(
            "the volumes of a group may have {MAX_TOTAL_SNAPSHOT_COUNT} snapshots together, and these have {count}"
        )),
        _ => Ok(()),
    }
}

impl Attempt {
    fn iter_volumes(&self) -> impl Iterator<Item = VolumeId> {
        self.intents.iter().map(|(id, _)| *id)
    }

    /// Returns whether the snapshots are published.
    fn advance_stage(&mut self, cluster: &mut Cluster, now: Instant) -> Result<bool, String> {
        let mut complete_count = 0;
        for &(id, intent) in &self.intents {
            let record = cluster.volumes.find_record(id).ok_or("one of its volumes was deleted")?;
            let name = &record.name;
            let snapshot = record.snapshots.iter().find(|snapshot| snapshot.id.0 == intent.0);
            match snapshot
                .filter(|snapshot| snapshot.is_provisional && !cluster.is_record_suspect(id))
            {
                None => {
                    return Err(format!(
                        "volume {name} refused its snapshot, or is in recovery mode"
                    ));
                }
                Some(snapshot) if record.is_pending(CatalogChange::CreateSnapshot(snapshot.id)) => {
                }
                Some(snapshot) if snapshot.is_cut_confirmed => complete_count += 1,
                Some(_) => {
                    return Err(format!(
                        "volume {name} resumed its writes before all others had paused theirs; a controller \
                         node or the manager is slow, or has restarted"
                    ));
                }
            }
        }
        if complete_count == self.intents.len() {
            require_bounded_lists(cluster, self.iter_volumes())?;
            cluster.write_queue.start_group();
            for &(id, intent) in &self.intents {
                volumes::publish_snapshot(cluster, now, id, SnapshotId(intent.0));
            }
            return Ok(true);
        }
        let mut reports =
            self.intents.iter().map(|&(id, intent)| (intent, get_progress(cluster, id)));
        let next_stage = match self.stage {
            Stage::Preparing => reports
                .all(|(intent, progress)| progress == Some(GroupProgress::Prepared(intent)))
                .then_some(Stage::Holding),
            Stage::Holding => Option::from_iter(reports.map(|(intent, progress)| match progress {
                Some(GroupProgress::Holding(held, epoch)) if held == intent => Some(epoch),
                _ => None,
            }))
            .map(Stage::Released),
            Stage::Released(_) => None,
        };
        if let Some(stage) = next_stage {
            self.stage = stage;
            self.notify_controllers(cluster);
        }
        Ok(false)
    }

    /// Names the volume for which the attempt waits.
    fn describe_delay(&self, cluster: &Cluster) -> Option<String> {
        let (id, _) = self.intents.iter().find(|&&(id, intent)| match self.stage {
            Stage::Preparing => get_progress(cluster, id) != Some(GroupProgress::Prepared(intent)),
            _ => cluster.volumes[&id].record.membership.completed_intent < intent,
        })?;
        let name = &cluster.volumes[id].record.name;
        Some(format!(
            "volume {name} did not answer within {GROUP_TIMEOUT:?}; see `pipevol volume show {name}`"
        ))
    }

    fn notify_controllers(&self, cluster: &mut Cluster) {
        for id in self.iter_volumes() {
            if cluster.volumes.contains_key(&id) {
                volumes::notify_controller(cluster, id);
            }
        }
    }
}

fn get_progress(cluster: &Cluster, id: VolumeId) -> Option<GroupProgress> {
    cluster.volumes[&id].get_status()?.group_progress
}
