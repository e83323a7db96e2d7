//! Decides which replicas a takeover starts from.

use std::cmp::Ordering;

use pipevol_protocol::{Continuity, DiskId, Epoch, Position, SetVersion};

use crate::exchange::OpenedSummary;

pub(super) enum Observation {
    Unreached,
    /// The disk is lost or the store is damaged.
    Empty,
    /// Fenced. One summary for each shard.
    Opened(Vec<OpenedSummary>),
}

pub(super) struct ObservedReplica {
    pub disk: DiskId,
    pub is_member: bool,
    pub is_orphan: bool,
    pub observation: Observation,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum SelectionError {
    /// These members may hold acknowledged writes that the reached ones lack.
    Unreached(Vec<DiskId>),
    /// Every member is empty or older than the watermark.
    NoCurrentMember,
    /// This replica is ahead of every member, and the metadata does not list it.
    NewerOrphan(DiskId),
}

fn iter_opened(
    replicas: &[ObservedReplica],
) -> impl Iterator<Item = (&ObservedReplica, &[OpenedSummary])> {
    replicas.iter().filter_map(|replica| match &replica.observation {
        Observation::Opened(shards) => Some((replica, &shards[..])),
        _ => None,
    })
}

/// Returns a healthy set in which, for each shard, some replica has every flushed write.
pub(super) fn select_healthy_set(
    replicas: &[ObservedReplica],
    watermarks: &[Position],
) -> Result<Vec<DiskId>, SelectionError> {
    let is_current = |shards: &[OpenedSummary]| {
        shards.iter().all(|shard| !shard.lacks_durable_writes)
            && shards.iter().zip(watermarks).all(|(shard, watermark)| shard.rank >= *watermark)
    };
    let (members, others): (Vec<_>, Vec<_>) = iter_opened(replicas)
        .filter(|(_, shards)| is_current(shards))
        .partition(|(replica, _)| replica.is_member);

    let count_members = |least: Continuity| {
        let is_proven = |shard: &OpenedSummary| shard.continuity >= least;
        members.iter().filter(|(_, shards)| shards.iter().all(is_proven)).count()
    };
    // No write is acknowledged before the first takeover commits its watermarks.
    let may_omit_members = count_members(Continuity::Uninterrupted) >= 1
        || count_members(Continuity::ProcessCrash) >= 2
        || (watermarks.iter().all(|watermark| watermark.epoch == Epoch(0)) && !members.is_empty());
    let unreached: Vec<_> = replicas
        .iter()
        .filter(|replica| {
            replica.is_member && matches!(replica.observation, Observation::Unreached)
        })
        .map(|replica| replica.disk)
        .collect();
    if !unreached.is_empty() && !may_omit_members {
        return Err(SelectionError::Unreached(unreached));
    }
    if members.is_empty() {
        return Err(SelectionError::NoCurrentMember);
    }

    // A complete replica that is ahead of every member, and behind in no shard, has a longer prefix
    // of the same log. That happens when the members lost power after its eviction, or when the
    // metadata is old.
    let (orphans, others): (Vec<_>, Vec<_>) =
        others.into_iter().partition(|(replica, _)| replica.is_orphan);
    let ahead = others.iter().filter(|(_, shards)| is_ahead(shards, &members));
    let selected = Vec::from_iter(members.iter().chain(ahead).copied());
    match orphans.iter().find(|(_, shards)| is_ahead(shards, &selected)) {
        Some((orphan, _)) => Err(SelectionError::NewerOrphan(orphan.disk)),
        None => Ok(selected.iter().map(|(replica, _)| replica.disk).collect()),
    }
}

fn is_ahead(shards: &[OpenedSummary], others: &[(&ObservedReplica, &[OpenedSummary])]) -> bool {
    let mut orderings = shards.iter().enumerate().map(|(index, shard)| {
        Some(shard.rank).cmp(&others.iter().map(|other| other.1[index].rank).max())
    });
    shards.iter().all(|shard| shard.is_complete)
        && orderings.clone().all(Ordering::is_ge)
        && orderings.any(Ordering::is_gt)
}

pub(super) fn find_latest_set_version(replicas: &[ObservedReplica]) -> SetVersion {
    let stores = iter_opened(replicas).flat_map(|(_, shards)| shards);
    stores.map(|store| store.set_version).max().unwrap_or_default()
}

/// The most recent opened replica of each shard, whatever it lacks. It is empty if some shard has
/// only empty stores, from which the volume would serve zeros and erase the absent replicas.
pub(super) fn select_salvage_set(replicas: &[ObservedReplica], shard_count: usize) -> Vec<DiskId> {
    let find_best = |index: usize| {
        let ranks =
            iter_opened(replicas).map(|(replica, shards)| (shards[index].rank, replica.disk));
        ranks.max().filter(|(rank, _)| *rank > Position::default()).map(|(_, disk)| disk)
    };
    let mut disks = (0..shard_count).map(find_best).collect::<Option<Vec<_>>>().unwrap_or_default();
    disks.sort_unstable();
    disks.dedup();
    disks
}
