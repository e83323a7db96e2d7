//! Decides which replicas a takeover starts from. Each shard may have another source.

use std::collections::BTreeSet;

use pipevol_protocol::{Continuity, DiskId, Epoch, Membership, Position};

use crate::exchange::OpenedSummary;

#[derive(Clone)]
pub(super) struct ObservedReplica {
    pub disk: DiskId,
    pub is_member: bool,
    /// See [`super::attempt::ReplicaTracker::was_removed_late`].
    pub was_removed_late: bool,
    /// See [`pipevol_protocol::Membership::awaited_replicas`].
    pub is_awaited: bool,
    /// A reconciliation has failed because its disk is full, or to keep its data from lost marks.
    pub is_blocked: bool,
    /// It is blocked for the second of those reasons.
    pub is_protected: bool,
    /// Absent if the replica has not answered. A store is absent if it is damaged or its disk is lost.
    pub stores: Option<Vec<Option<OpenedSummary>>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum SelectionError {
    /// These members may hold acknowledged writes that the reached ones lack.
    Unreached(Vec<DiskId>),
    /// In some shard, every member is empty, damaged or rolled back.
    NoCurrentMember,
    /// These members have a store that does not open, and its shard has no other store without damage.
    DamagedSources(Vec<DiskId>),
    /// One shard needs these members, and in another, lost marks would replace their data.
    ProtectedSources(Vec<DiskId>),
    /// These [`pipevol_protocol::VolumeSpec::salvage_candidates`] have not opened.
    UnopenedCandidates(Vec<DiskId>),
}

#[derive(Clone, Copy)]
struct Candidate {
    disk: DiskId,
    is_member: bool,
    is_awaited: bool,
    store: OpenedSummary,
}

impl Candidate {
    /// Orders the members by the evidence that no acknowledged write would be lost with them.
    fn get_assurance(&self) -> (bool, bool) {
        (!self.store.lacks_released_writes, self.store.continuity >= Continuity::ProcessCrash)
    }

    /// Whether no acknowledged write is lost if `best` is left out. An unproven store may be an old image.
    fn can_replace(&self, best: &Self) -> bool {
        self.store.rank == best.store.rank
            || (!self.store.lacks_released_writes && is_proven_member(&self.store, self.is_awaited))
    }
}

fn iter_candidates(
    replicas: &[ObservedReplica],
    shard_index: usize,
) -> impl Iterator<Item = Candidate> + Clone {
    replicas.iter().filter_map(
        move |&ObservedReplica { disk, is_member, is_awaited, ref stores, .. }| {
            Some(Candidate { disk, is_member, is_awaited, store: stores.as_ref()?[shard_index]? })
        },
    )
}

/// Whether nothing shows that `store` lacks a flushed write.
pub(super) fn is_current(store: &OpenedSummary, watermark: Option<&Position>) -> bool {
    !store.lacks_durable_writes
        && store.continuity != Continuity::RolledBack
        && watermark.is_none_or(|watermark| store.rank >= *watermark)
}

/// Whether the continuity of a member's `store` shows that a store with a higher rank has only unacknowledged
/// writes. An awaited member may have been evicted by a commit that the recovered record lacks.
pub(super) fn is_proven_member(store: &OpenedSummary, is_awaited: bool) -> bool {
    store.continuity >= Continuity::ProcessCrash && !is_awaited
}

/// No write is acknowledged before the first takeover commits its watermarks.
pub(super) fn is_unwritten(watermarks: &[Position]) -> bool {
    watermarks.iter().all(|watermark| watermark.epoch == Epoch(0))
}

fn find_best(candidates: impl Iterator<Item = Candidate>) -> Option<Candidate> {
    candidates
        .max_by_key(|candidate| (candidate.store.rank, candidate.get_assurance(), candidate.disk))
}

/// Returns a healthy set in which, for each shard, some replica has every flushed write. With
/// `has_served`, the controller knows how far each shard was flushed, so any replica can prove that.
pub(super) fn select_healthy_set(
    replicas: &[ObservedReplica],
    watermarks: &[Position],
    shard_count: usize,
    has_served: bool,
) -> Result<BTreeSet<DiskId>, SelectionError> {
    let iter_current = |index: usize, is_member: bool| {
        iter_candidates(replicas, index)
            .filter(move |candidate| is_current(&candidate.store, watermarks.get(index)))
            .filter(move |candidate| candidate.is_member == is_member)
    };
    let replaces_members = |Candidate { disk, store, .. }| {
        store.has_acknowledged_writes
            && replicas.iter().any(|replica| replica.disk == disk && replica.was_removed_late)
    };
    let may_omit_members = (0..shard_count).all(|index| {
        let count_members = |least| {
            iter_current(index, true).filter(|member| member.store.continuity >= least).count()
        };
        let is_unwritten = is_unwritten(watermarks);
        count_members(if is_unwritten { Continuity::Unproven } else { Continuity::Uninterrupted })
            >= 1
            || count_members(Continuity::ProcessCrash) >= 2
            || (has_served
                && iter_current(index, true).any(|member| member.store.has_acknowledged_writes))
            || (iter_current(index, true).next().is_none()
                && iter_current(index, false).any(replaces_members))
    });
    // A member with a disk error is awaited like a silent one, because the error may pass.
    let is_needed =
        |replica: &ObservedReplica| replica.is_awaited || (replica.is_member && !may_omit_members);
    let unreached =
        replicas.iter().filter(|replica| is_needed(replica) && replica.stores.is_none());
    let unreached = Vec::from_iter(unreached.map(|replica| replica.disk));
    if !unreached.is_empty() {
        return Err(SelectionError::Unreached(unreached));
    }
    let is_selected = |replica: &&ObservedReplica| {
        let mut stores = (0..shard_count).map(|index| {
            let own =
                iter_current(index, replica.is_member).find(|own| own.disk == replica.disk)?;
            Some((own.store, find_best(iter_current(index, true))?.store.rank))
        });
        // After the members have lost power, an evicted replica can have a longer prefix of their log.
        // An awaited one may have replaced them, and then lacks only their unacknowledged writes.
        let is_prefix = |(own, best): (OpenedSummary, Position)| {
            own.is_complete
                && own.rank.epoch == best.epoch
                && (own.rank >= best || replica.is_awaited)
        };
        match replica.is_member {
            _ if replica.is_blocked => false,
            true => stores.all(|store| store.is_some()),
            false => {
                stores.clone().all(|store| store.is_some_and(is_prefix))
                    && stores.flatten().any(|(own, best)| own.rank > best)
            }
        }
    };
    let whole =
        BTreeSet::from_iter(replicas.iter().filter(is_selected).map(|replica| replica.disk));
    let mut selected = whole.clone();
    // Any other replica delays the takeover by a copy of the shards that it lacks, so it is selected
    // only if a shard needs it.
    for index in 0..shard_count {
        let members = iter_current(index, true);
        let best = find_best(members.clone())
            .or_else(|| find_best(iter_current(index, false)).filter(|_| has_served));
        let best = best.ok_or(SelectionError::NoCurrentMember)?;
        let is_sufficient = |member: Candidate| member.can_replace(&best);
        if !members.clone().filter(|member| whole.contains(&member.disk)).any(is_sufficient) {
            tracing::debug!("takeover selects a replica for only some of its shards");
            selected.insert(best.disk);
        }
    }
    let is_protected =
        replicas.iter().any(|replica| replica.is_protected && selected.contains(&replica.disk));
    // After a recovery, an adopted replica may have replaced the members.
    let has_awaited_adoption = replicas.iter().any(|replica| {
        replica.is_awaited && !replica.is_member && selected.contains(&replica.disk)
    });
    if is_protected
        && !has_awaited_adoption
        && selected.len() > 1
        && let Some(disk) = find_sufficient_member(replicas, watermarks, shard_count, has_served)
    {
        tracing::debug!("takeover selects a single member, so that it overwrites none");
        return Ok([disk].into());
    }
    Ok(selected)
}

/// A member that lacks, in every shard, only writes that were never acknowledged or can be sent again.
fn find_sufficient_member(
    replicas: &[ObservedReplica],
    watermarks: &[Position],
    shard_count: usize,
    has_served: bool,
) -> Option<DiskId> {
    let get_assurance = |disk: DiskId, index: usize| {
        let members = iter_candidates(replicas, index)
            .filter(|member| member.is_member && is_current(&member.store, watermarks.get(index)));
        let own = members.clone().find(|member| member.disk == disk)?;
        let is_restorable = has_served && !own.store.lacks_released_writes;
        (is_restorable || own.can_replace(&find_best(members)?)).then(|| own.get_assurance())
    };
    let members = replicas.iter().filter_map(|replica| {
        let assurance =
            (0..shard_count).map(|index| get_assurance(replica.disk, index)).min()??;
        Some((assurance, replica.disk))
    });
    members.max().map(|(_, disk)| disk)
}

/// Whether, in each shard, one of the `selected` replicas proves that it has every acknowledged write.
pub(super) fn has_acknowledged_writes(
    replicas: &[ObservedReplica],
    selected: &BTreeSet<DiskId>,
    watermarks: &[Position],
    has_served: bool,
) -> bool {
    watermarks.iter().enumerate().all(|(index, watermark)| {
        iter_candidates(replicas, index).any(|Candidate { disk, is_member, store, .. }| {
            let is_proven = match has_served {
                true => store.has_acknowledged_writes,
                false => is_member && store.continuity >= Continuity::ProcessCrash,
            };
            is_proven && selected.contains(&disk) && is_current(&store, Some(watermark))
        })
    })
}

/// Whether a replica outside `members` may have replaced them, in commits that a recovered record lacks,
/// and may have lost writes since.
pub(super) fn has_unproven_successor(replicas: &[ObservedReplica], members: &[DiskId]) -> bool {
    replicas.iter().filter(|replica| !members.contains(&replica.disk)).any(|replica| {
        let mut stores = replica.stores.iter().flatten();
        // A target is confirmed, and joins, only once each of its stores is complete and synced. After a
        // reboot, an incomplete store may be an image from before that.
        let may_have_joined =
            replica.is_awaited && !stores.clone().flatten().any(|store| store.is_proven_target);
        stores.any(|store| match store.map_or(Continuity::Unproven, |store| store.continuity) {
            Continuity::RolledBack => true,
            Continuity::Unproven => may_have_joined,
            Continuity::ProcessCrash | Continuity::Uninterrupted => false,
        })
    })
}

/// The [`Membership::flush_bounds`] of a recovered `membership`, if the replicas prove that its healthy set is the last one
/// under which a write was flushed. Each member of a later one would have synced its record, which a power loss does not undo.
pub(super) fn list_flush_bounds(
    replicas: &[ObservedReplica],
    membership: &Membership,
) -> Option<Vec<Position>> {
    let Membership { healthy_set, watermarks, may_lack_writes, .. } = membership;
    let knows_last_membership = |(store, watermark): (&Option<OpenedSummary>, &Position)| {
        store.is_some_and(|store| store.has_removal_barrier && is_current(&store, Some(watermark)))
    };
    let mut members = replicas.iter().filter(|replica| replica.is_member);
    // After `may_lack_writes` is set, a takeover may have evicted a member without a proof, or confirmed one.
    let is_proven = !may_lack_writes
        && !is_unwritten(watermarks)
        && !has_unproven_successor(replicas, healthy_set)
        && members.all(|member| {
            (member.stores.as_ref())
                .is_some_and(|stores| stores.iter().zip(watermarks).all(knows_last_membership))
        });
    list_proven_ranks(replicas, watermarks).filter(|_| is_proven)
}

/// Whether the replicas prove the same for acknowledged writes, because no member has lost anything that it held.
pub(super) fn is_recovered_set_current(
    replicas: &[ObservedReplica],
    membership: &Membership,
) -> bool {
    let members = replicas.iter().filter(|replica| replica.is_member);
    let mut stores = members.flat_map(|member| member.stores.iter().flatten().flatten());
    list_flush_bounds(replicas, membership).is_some()
        && stores.all(|store| store.continuity >= Continuity::ProcessCrash)
}

/// For each shard, the lowest rank of a fenced member that proves its continuity. No write beyond it was
/// acknowledged.
pub(super) fn list_proven_ranks(
    replicas: &[ObservedReplica],
    watermarks: &[Position],
) -> Option<Vec<Position>> {
    let ranks = watermarks.iter().enumerate().map(|(index, watermark)| {
        let proven =
            iter_candidates(replicas, index).filter(|Candidate { is_member, store, .. }| {
                *is_member
                    && store.continuity >= Continuity::ProcessCrash
                    && is_current(store, Some(watermark))
            });
        proven.map(|member| member.store.rank).min()
    });
    ranks.collect()
}

/// Whether, in each shard, one of the `selected` members has every mutation up to its entry in `ranks`.
pub(super) fn reaches_ranks(
    replicas: &[ObservedReplica],
    selected: &BTreeSet<DiskId>,
    ranks: &[Position],
) -> bool {
    ranks.iter().enumerate().all(|(index, rank)| {
        iter_candidates(replicas, index).any(|Candidate { disk, is_member, store, .. }| {
            is_member && selected.contains(&disk) && is_current(&store, Some(rank))
        })
    })
}

/// Whether a member has continued the epoch of `watermarks` beyond them. A clean stop excludes that.
pub(super) fn has_writes_after(replicas: &[ObservedReplica], watermarks: &[Position]) -> bool {
    !is_unwritten(watermarks)
        && watermarks.iter().enumerate().any(|(index, watermark)| {
            iter_candidates(replicas, index).any(|Candidate { is_member, store, .. }| {
                is_member && store.rank.epoch == watermark.epoch && store.rank > *watermark
            })
        })
}

/// The most recent opened replicas of each shard, whatever they lack. It is absent if some shard has
/// only empty stores, from which the volume would serve zeros and erase the absent replicas.
/// An abandoned history is selected only if no other store has data.
pub(super) fn select_salvage_set(
    replicas: &[ObservedReplica],
    membership: &Membership,
    shard_count: usize,
) -> Option<BTreeSet<DiskId>> {
    let is_preferred = |candidate: &Candidate| {
        candidate.is_member || !membership.has_abandoned(candidate.store.rank.epoch)
    };
    let mut selected = BTreeSet::new();
    for candidates in (0..shard_count).map(|index| iter_candidates(replicas, index)) {
        let candidates = candidates.filter(|candidate| candidate.store.rank > Position::default());
        let best = find_best(candidates.clone().filter(is_preferred))
            .or_else(|| find_best(candidates.clone()))?;
        selected.extend(
            candidates.filter(|other| other.store.rank == best.store.rank).map(|other| other.disk),
        );
    }
    Some(selected)
}

#[cfg(test)]
pub(super) mod tests {
    use pipevol_protocol::Sequence;

    use super::*;

    pub fn build_awaited_replica(disk: DiskId, sequence: u64) -> ObservedReplica {
        let store = OpenedSummary {
            rank: Position { epoch: Epoch(1), sequence: Sequence(sequence) },
            known_stamps: Default::default(),
            is_complete: true,
            is_proven_target: false,
            has_removal_barrier: false,
            is_full: false,
            used_bytes: 0,
            lacks_durable_writes: false,
            lacks_released_writes: false,
            has_acknowledged_writes: false,
            flushed: None,
            lost_write_count: 0,
            unshared_write_count: 0,
            continuity: Continuity::Uninterrupted,
        };
        ObservedReplica {
            disk,
            is_member: false,
            was_removed_late: false,
            is_awaited: true,
            is_blocked: false,
            is_protected: false,
            stores: Some(vec![Some(store)]),
        }
    }

    #[test]
    fn protected_member_does_not_displace_a_newer_replica_after_a_recovery() {
        let member = ObservedReplica {
            is_member: true,
            is_blocked: true,
            is_protected: true,
            ..build_awaited_replica(DiskId(1), 1)
        };
        let replicas = [member, build_awaited_replica(DiskId(2), 2)];
        let watermarks = [Position { epoch: Epoch(1), sequence: Sequence(0) }];
        let selected = select_healthy_set(&replicas, &watermarks, 1, false).unwrap();
        assert!(selected.contains(&DiskId(2)), "{selected:?}");
    }

    #[test]
    fn flush_bound_exists_only_if_no_member_can_have_lost_a_synced_record() {
        use Continuity::{ProcessCrash, RolledBack, Unproven};
        let membership = Membership {
            healthy_set: [0, 1].map(DiskId).into(),
            watermarks: vec![Position { epoch: Epoch(1), sequence: Sequence(1) }],
            ..Membership::default()
        };
        // The sequence and the barrier are those of member 1.
        for (continuities, sequence, has_removal_barrier, expected) in [
            ([ProcessCrash, ProcessCrash], 5, true, true),
            ([ProcessCrash, Unproven], 5, true, true),
            ([Unproven, Unproven], 5, true, false),
            ([ProcessCrash, Unproven], 0, true, false),
            ([ProcessCrash, RolledBack], 5, true, false),
            ([ProcessCrash, ProcessCrash], 5, false, false),
        ] {
            let members =
                [(3, true), (sequence, has_removal_barrier)].into_iter().zip(continuities);
            let replicas =
                members.zip(0..).map(|(((sequence, has_removal_barrier), continuity), index)| {
                    let replica = build_awaited_replica(DiskId(index), sequence);
                    let store = replica.stores.as_ref().unwrap()[0].unwrap();
                    let store = OpenedSummary { continuity, has_removal_barrier, ..store };
                    ObservedReplica { is_member: true, stores: Some(vec![Some(store)]), ..replica }
                });
            let replicas = Vec::from_iter(replicas);
            let bound = Position { epoch: Epoch(1), sequence: Sequence(3) };
            assert_eq!(list_flush_bounds(&replicas, &membership), expected.then(|| vec![bound]));
            assert_eq!(
                is_recovered_set_current(&replicas, &membership),
                expected && continuities == [ProcessCrash; 2]
            );
        }
    }

    #[test]
    fn replica_that_is_ahead_in_one_shard_is_adopted_only_after_a_recovery() {
        let build_replica = |disk, sequences: [u64; 2]| {
            let stores =
                sequences.map(|sequence| build_awaited_replica(disk, sequence).stores.unwrap()[0]);
            ObservedReplica { stores: Some(stores.into()), ..build_awaited_replica(disk, 0) }
        };
        let watermarks = [Position { epoch: Epoch(1), sequence: Sequence(0) }; 2];
        for is_awaited in [false, true] {
            let replicas = [
                ObservedReplica { is_member: true, is_awaited, ..build_replica(DiskId(1), [1, 2]) },
                ObservedReplica { is_awaited, ..build_replica(DiskId(2), [2, 1]) },
            ];
            let selected = select_healthy_set(&replicas, &watermarks, 2, false).unwrap();
            assert_eq!([1, 2].map(|disk| selected.contains(&DiskId(disk))), [true, is_awaited]);
        }
    }
}
