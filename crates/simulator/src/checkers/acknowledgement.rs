//! A write is acknowledged only once every member of the committed healthy set holds it, and a
//! flush only once every member has the earlier writes on stable storage. That must be at least
//! `min_replica_count` replicas.
//!
//! The checker finds each write in the frames, and compares its position with the positions that
//! the replicas have reported. For a sample it also recovers a copy of a member's disk, after a
//! simulated crash or power loss, and reads the bytes.

use std::collections::BTreeMap;

use pipevol_checker::{OperationId, Request, SECTOR_SIZE};
use pipevol_protocol::{
    BLOCK_SIZE, BlockIndex, BlockRange, Content, DiskId, Membership, Mutation, Operation, Position,
    Sequence, ShardKey, View,
};

use super::inspector::{Inspector, Interruption, ViewContents};
use super::loss_model::{Loss, LossModel};
use super::observations::{BLOCK_BYTES, Effect, Observations};
use super::{CheckResult, CheckerKind, Checkers, Invocation};

/// What one acknowledgement says about one store.
#[derive(Clone, Copy, Debug)]
pub(super) struct StorageClaim {
    pub id: OperationId,
    pub disk: DiskId,
    pub key: ShardKey,
    pub position: Position,
    pub is_durable: bool,
}

/// A part of a mutating request that can be recognized in a frame.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Part {
    /// The first bytes of a sector, which identify its write and its offset.
    Sector(u128),
    Trim(ShardKey, BlockIndex, BlockIndex),
}

impl Part {
    fn for_sector(bytes: &[u8]) -> Self {
        Self::Sector(u128::from_le_bytes(*bytes.first_chunk().expect("a sector has a header")))
    }
}

#[derive(Default)]
struct PendingOperation {
    parts: Vec<Part>,
    /// What a flush covers.
    positions: BTreeMap<ShardKey, Position>,
}

#[derive(Default)]
pub(super) struct AcknowledgementChecker {
    operations: BTreeMap<OperationId, PendingOperation>,
    /// The lowest position at which each part of a pending operation was sent. A later one may be a
    /// merge that copied the sector, or an equal trim.
    part_positions: BTreeMap<(Part, OperationId), Option<(Position, ShardKey)>>,
    acknowledged_positions: BTreeMap<ShardKey, Position>,
}

impl AcknowledgementChecker {
    pub fn record_invocation(
        &mut self,
        observations: &Observations,
        losses: &LossModel,
        invocation: &Invocation,
        operation: &Operation,
    ) {
        let (id, mut pending) = (invocation.id, PendingOperation::default());
        match operation {
            _ if invocation.view != View::Head => return,
            Operation::Read { .. } | Operation::BlockStatus { .. } | Operation::Diff { .. } => {
                return;
            }
            Operation::Flush => {
                pending.positions = self.acknowledged_positions.clone();
                // After a fork, the writes of another owner may belong to the other history.
                let is_owed = |epoch| {
                    let mut commits = observations.list_commits(invocation.volume).iter();
                    !losses.get_allowances(invocation.volume).old_data
                        || commits.any(|(_, commit)| {
                            (commit.epoch, commit.owner) == (epoch, invocation.owner)
                        })
                };
                pending.positions.retain(|key, position| {
                    key.volume == invocation.volume && is_owed(position.epoch)
                });
            }
            Operation::Write { offset, data, .. } => {
                let second_block = (BLOCK_BYTES - offset % BLOCK_BYTES) as usize;
                let starts = [0].into_iter().chain((second_block..data.len()).step_by(BLOCK_SIZE));
                pending.parts.extend(starts.map(|start| Part::for_sector(&data[start..])));
            }
            Operation::Zero { .. } => {
                for (key, range) in list_trimmed_ranges(observations, invocation) {
                    pending.parts.push(Part::Trim(key, range.start, range.end));
                }
            }
        }
        self.part_positions.extend(pending.parts.iter().map(|part| ((part.clone(), id), None)));
        self.operations.insert(id, pending);
    }

    pub fn forget_operation(&mut self, id: OperationId) {
        for part in self.operations.remove(&id).into_iter().flat_map(|pending| pending.parts) {
            self.part_positions.remove(&(part, id));
        }
    }

    pub fn record_mutation(&mut self, key: ShardKey, position: Position, mutation: &Mutation) {
        let parts = match mutation {
            Mutation::Write { data, .. } => {
                data.bytes.chunks(SECTOR_SIZE as usize).map(Part::for_sector).collect()
            }
            Mutation::Trim(range) => vec![Part::Trim(key, range.start, range.end)],
            Mutation::ChangeCatalog(_) => return,
        };
        for part in parts {
            let keys = (part.clone(), OperationId(0))..(part, OperationId(u64::MAX));
            for (_, lowest) in self.part_positions.range_mut(keys) {
                *lowest = lowest.iter().copied().chain([(position, key)]).min();
            }
        }
    }

    pub fn check_success(
        &mut self,
        observations: &Observations,
        invocation: &Invocation,
    ) -> CheckResult<Vec<StorageClaim>> {
        let (Invocation { id, request, .. }, mut claims) = (*invocation, Vec::new());
        let Some(mut pending) = self.operations.remove(&id) else { return Ok(claims) };
        for part in pending.parts {
            let Some((position, key)) = self.part_positions.remove(&(part, id)).flatten() else {
                return report_violation(format!("{invocation:?} succeeded before it was sent"));
            };
            let highest = pending.positions.entry(key).or_default();
            *highest = position.max(*highest);
        }
        let is_durable = !matches!(
            request,
            Request::Write { is_durable: false, .. } | Request::Zero { is_durable: false, .. }
        );
        for (key, position) in pending.positions {
            let build_claim =
                |disk: &DiskId| StorageClaim { id, disk: *disk, key, position, is_durable };
            let find_unreported = |membership: &Membership| {
                let mut claims = membership.healthy_set.iter().map(build_claim);
                claims.find(|claim| !claim.is_reported(observations))
            };
            // The reply may be older than a takeover, so the last set of any epoch since will do.
            let epochs =
                observations.list_commits(key.volume).chunk_by(|a, b| a.1.epoch == b.1.epoch);
            let sets = epochs.rev().map(|commits| &commits[commits.len() - 1].1);
            let unreported: Option<Vec<_>> =
                sets.filter(|set| set.epoch >= position.epoch).map(find_unreported).collect();
            if let Some(claims) = unreported {
                return report_violation(format!(
                    "{request:?} succeeded before a member reported {claims:?}"
                ));
            }
            let stores = observations.iter_progress().filter(|(_, other, _)| *other == key);
            let copy_count =
                stores.filter(|(disk, ..)| build_claim(disk).is_reported(observations)).count();
            if copy_count < observations.get_min_replica_count(key.volume).into() {
                return report_violation(format!("{request:?} succeeded on {copy_count} replicas"));
            }
            claims.extend(observations.list_members(key.volume).iter().map(build_claim));
            let acknowledged = self.acknowledged_positions.entry(key).or_default();
            *acknowledged = position.max(*acknowledged);
        }
        Ok(claims)
    }
}

impl StorageClaim {
    fn is_reported(&self, observations: &Observations) -> bool {
        let progress = observations.get_progress(self.disk, self.key);
        self.position <= if self.is_durable { progress.durable } else { progress.held }
    }
}

pub(super) fn check_stored_data(
    checkers: &Checkers,
    inspector: &Inspector,
    claim: StorageClaim,
) -> CheckResult {
    let (Checkers { observations, losses, .. }, StorageClaim { disk, key, position, .. }) =
        (checkers, claim);
    // Until the durable marker is synced, power loss makes damage look like a torn tail. A process crash
    // does not.
    let is_damaged = losses.may_have_damaged_store(disk, key);
    let (interruption, max_loss) = match claim.is_durable && !is_damaged {
        true => (Interruption::PowerLoss { seed: claim.id.0 }, Loss::Unflushed),
        false => (Interruption::ProcessCrash, Loss::None),
    };
    let epoch = observations.get_membership(key.volume).map(|membership| membership.epoch);
    if epoch != Some(position.epoch) || losses.get_loss(disk, key) > max_loss {
        return Ok(());
    }
    let store = inspector
        .recover_store(disk, key, interruption)
        .and_then(|mut store| Ok((store.get_state().position, store.read_view(View::Head)?)));
    let (recovered, blocks) = match store {
        Ok(store) if store.0 >= position => store,
        store => {
            let outcome = store.map(|store| store.0);
            return report_violation(format!(
                "after {interruption:?}, {claim:?} recovers as {outcome:?}"
            ));
        }
    };
    let epoch_start = Position { sequence: Sequence(0), ..recovered };
    let effects = observations.iter_effects(key, epoch_start, recovered);
    let effects = effects.take_while(|effect| !matches!(effect, Effect::ChangeCatalog));
    let written = effects.clone().flat_map(|effect| match effect {
        Effect::Write(first, checksums) => *first..first + checksums.len() as u64,
        _ => 0..0,
    });
    for block in written.chain(blocks.keys().copied()).collect::<std::collections::BTreeSet<_>>() {
        let expected = effects.clone().find_map(|effect| effect.find_content(block));
        let get_content =
            |blocks: &ViewContents| blocks.get(&block).copied().unwrap_or(Some(Content::Zero));
        let stored = get_content(&blocks);
        if matches!(stored, None | Some(Content::Lost))
            && losses.may_have_damaged_block(disk, key, block)
        {
            continue;
        }
        // A rebuild marks a block as lost if damage has left no member with an intact copy.
        let has_intact_copy = |member: &DiskId| {
            let store = inspector.recover_store(*member, key, Interruption::ProcessCrash);
            let blocks = store.and_then(|mut store| store.read_view(View::Head));
            blocks.is_ok_and(|blocks| get_content(&blocks) == expected)
        };
        let is_destroyed = stored == Some(Content::Lost)
            && (expected != Some(Content::Zero)
                || checkers.unreadable.has_lost_index_page(key, block))
            && losses.get_allowances(key.volume).unreadable_blocks
            && !observations.list_members(key.volume).iter().any(has_intact_copy);
        if expected.is_some() && stored != expected && !is_destroyed {
            return report_violation(format!(
                "after {interruption:?}, block {block} is {stored:?} and not {expected:?}: {claim:?}"
            ));
        }
    }
    Ok(())
}

fn report_violation<T>(message: String) -> CheckResult<T> {
    CheckerKind::Acknowledgement.report_violation(message)
}

/// The whole blocks that a zero request covers in each shard.
fn list_trimmed_ranges(
    observations: &Observations,
    invocation: &Invocation,
) -> BTreeMap<ShardKey, BlockRange> {
    let (volume, bytes) = (invocation.volume, invocation.request.get_byte_range());
    let mut ranges = BTreeMap::new();
    for block in bytes.start.div_ceil(BLOCK_BYTES)..bytes.end / BLOCK_BYTES {
        let (key, index) = observations.locate_block(volume, block);
        ranges.entry(key).or_insert(index..index).end = index + 1;
    }
    ranges
}
