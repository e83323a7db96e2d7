//! Finds the point from which two stores may differ.

use pipevol_protocol::{
    BLOCK_LIMIT, BlockIndex, Catalog, Generation, Lineage, Position, RebuildMarker, Sequence,
    ShardState, SnapshotId,
};

/// A replica that is older than this many epochs is compared in full.
const MAX_EPOCH_COUNT: usize = 32;
const MAX_CURSOR_COUNT: usize = 16;

/// The position through which a store is known to have every mutation.
pub(crate) fn get_rank(state: &ShardState) -> Position {
    state.lineage.rebuild.as_ref().map_or(state.position, |marker| marker.last_complete)
}

/// For each listed position, the store equals that epoch's log up to there, apart from blocks
/// with a higher stamp.
fn list_history(state: &ShardState) -> Vec<Position> {
    let own_position = state.lineage.rebuild.is_none().then_some(state.position);
    state.lineage.epoch_ends.iter().copied().chain(own_position).collect()
}

/// Removes and returns the flushed position that [`Lineage::epoch_ends`] may end with.
pub(crate) fn take_flushed_position(state: &mut ShardState) -> Option<Position> {
    let Lineage { epoch_ends, rebuild } = &mut state.lineage;
    epoch_ends.pop_if(|end| rebuild.is_none() && end.epoch == state.position.epoch)
}

/// The mutations up to `flushed` that the history of `lineage` has left out.
pub(crate) fn count_omitted_mutations(lineage: &Lineage, flushed: Position) -> u64 {
    let end = lineage.epoch_ends.iter().find(|end| end.epoch == flushed.epoch);
    end.map_or(0, |end| flushed.sequence.0.saturating_sub(end.sequence.0))
}

/// The mutations of `state` after the last position that it shares with the ended epochs of `lineage`.
pub(crate) fn count_unshared_mutations(lineage: &Lineage, state: &ShardState) -> u64 {
    let shared = list_history(state)
        .into_iter()
        .rev()
        .find_map(|position| find_shared_position(&lineage.epoch_ends, position));
    get_rank(state).sequence.0.saturating_sub(shared.unwrap_or_default().sequence.0)
}

/// The last position of the epoch of `position` that is not after it, and that `history` includes.
fn find_shared_position(history: &[Position], position: Position) -> Option<Position> {
    history.iter().find(|end| end.epoch == position.epoch).map(|end| position.min(*end))
}

/// The lineage of an epoch that starts from the contents of `source`.
pub(crate) fn derive_lineage(source: &ShardState) -> Lineage {
    let mut epoch_ends = list_history(source);
    epoch_ends.drain(..epoch_ends.len().saturating_sub(MAX_EPOCH_COUNT));
    Lineage { epoch_ends, ..Lineage::default() }
}

/// The lineage that `target` carries while it is rebuilt from `source`: its own, cut back to what
/// the two share.
pub(crate) fn plan_rebuild(source: &ShardState, target: &ShardState) -> Lineage {
    let source_history = list_history(source);
    let find_shared = |position| find_shared_position(&source_history, position);
    let mut epoch_ends = list_history(target);
    let base = epoch_ends.iter().rev().find_map(|end| find_shared(*end));
    epoch_ends.retain(|end| base.is_some_and(|base| end.epoch < base.epoch));
    epoch_ends.extend(base);

    let mut earlier_cursors = Vec::new();
    if let Some(marker) = &target.lineage.rebuild {
        tracing::debug!("rebuild resumes after an interruption");
        let higher_cursors = marker.earlier_cursors.iter().filter(|(end, _)| *end > marker.cursor);
        for (end, position) in [&(marker.cursor, target.position)].into_iter().chain(higher_cursors)
        {
            earlier_cursors.extend(find_shared(*position).map(|shared| (*end, shared)));
        }
        earlier_cursors.drain(..earlier_cursors.len().saturating_sub(MAX_CURSOR_COUNT));
    }

    let mut first_incomplete_generation = get_first_incomplete_generation(target);
    // A catalog change that the source never had may have released versions without a stamp.
    let shared = find_shared(target.position).or(base).unwrap_or_default();
    if target.catalog.changed_at > shared.sequence {
        tracing::debug!("rebuild compares every block after an uncommitted catalog change");
        epoch_ends.clear();
        earlier_cursors.clear();
        first_incomplete_generation = first_incomplete_generation
            .min(find_first_unshared_generation(&source.catalog, &target.catalog));
    }
    let marker = RebuildMarker {
        last_complete: get_rank(target),
        cursor: 0,
        earlier_cursors,
        first_incomplete_generation,
        has_diverged: find_shared(target.position) != Some(target.position)
            || target.lineage.rebuild.as_ref().is_some_and(|marker| marker.has_diverged),
    };
    Lineage { epoch_ends, rebuild: Some(marker) }
}

/// The lineage of a store whose contents contradict its position. A rebuild compares all its blocks, and
/// it ranks only above an empty store.
pub(crate) fn build_diverged_lineage() -> Lineage {
    let marker = RebuildMarker {
        last_complete: Position { sequence: Sequence(1), ..Position::default() },
        cursor: 0,
        earlier_cursors: Vec::new(),
        first_incomplete_generation: Generation(0),
        has_diverged: true,
    };
    Lineage { epoch_ends: Vec::new(), rebuild: Some(marker) }
}

/// The lineage of a store that starts with the contents of a base. A rebuild compares all its blocks, and it
/// ranks as an empty store does, so not even a salvage selects it.
pub(crate) fn build_seed_lineage() -> Lineage {
    let marker = RebuildMarker { has_diverged: true, ..RebuildMarker::default() };
    Lineage { epoch_ends: Vec::new(), rebuild: Some(marker) }
}

/// The sequence through which the target of `plan` has every mutation, if all that it holds is in the
/// source's history.
pub(crate) fn find_exact_prefix(plan: &Lineage) -> Option<Sequence> {
    let last_complete = plan.rebuild.as_ref().filter(|marker| !marker.has_diverged)?.last_complete;
    (plan.epoch_ends.last() == Some(&last_complete)).then_some(last_complete.sequence)
}

/// The snapshots that a store lists although its rebuild has not copied all of their blocks.
pub(crate) fn iter_incomplete_snapshots(state: &ShardState) -> impl Iterator<Item = SnapshotId> {
    let first = get_first_incomplete_generation(state);
    let snapshots = state.catalog.snapshots.iter();
    snapshots.filter(move |(_, generation)| *generation >= first).map(|(id, _)| *id)
}

fn get_first_incomplete_generation(state: &ShardState) -> Generation {
    let marker = state.lineage.rebuild.as_ref();
    marker.map_or(state.catalog.head, |marker| marker.first_incomplete_generation)
}

/// The newest snapshot of `target` counts as unshared, because the volume may have created it again
/// at another point.
fn find_first_unshared_generation(source: &Catalog, target: &Catalog) -> Generation {
    let mut older_snapshots = target.snapshots.iter().rev().skip(1);
    let shared = older_snapshots.find(|snapshot| source.snapshots.contains(snapshot));
    shared.map_or(Generation(0), |(_, generation)| generation.successor())
}

/// Returns `(since, end)`: from `block` to `end`, only blocks stamped above `since` can differ.
pub(crate) fn find_rebuild_base(plan: &Lineage, block: BlockIndex) -> (Sequence, BlockIndex) {
    let mut cursors = plan.rebuild.iter().flat_map(|marker| &marker.earlier_cursors);
    match cursors.find(|(end, _)| block < *end) {
        Some((end, position)) => (position.sequence, *end),
        None => (plan.epoch_ends.last().map_or(Sequence(0), |end| end.sequence), BLOCK_LIMIT),
    }
}

#[cfg(test)]
mod tests {
    use pipevol_protocol::Epoch;

    use super::*;

    fn build_state(history: &[(u64, u64)]) -> ShardState {
        let mut epoch_ends: Vec<_> = history
            .iter()
            .map(|&(epoch, sequence)| Position {
                epoch: Epoch(epoch),
                sequence: Sequence(sequence),
            })
            .collect();
        let position = epoch_ends.pop().unwrap();
        ShardState {
            position,
            lineage: Lineage { epoch_ends, ..Default::default() },
            ..Default::default()
        }
    }

    #[test]
    fn base_excludes_a_tail_that_the_source_never_had() {
        let plan = plan_rebuild(&build_state(&[(1, 90), (2, 500)]), &build_state(&[(1, 100)]));
        assert_eq!(find_rebuild_base(&plan, 0), (Sequence(90), BLOCK_LIMIT));
    }

    #[test]
    fn uncommitted_catalog_change_forces_a_full_comparison() {
        let mut target = build_state(&[(1, 100)]);
        target.catalog.changed_at = Sequence(95);
        let plan = plan_rebuild(&build_state(&[(1, 90), (2, 500)]), &target);
        assert_eq!(find_rebuild_base(&plan, 0), (Sequence(0), BLOCK_LIMIT));
    }

    #[test]
    fn interrupted_rebuild_resumes_and_keeps_its_old_rank() {
        let original = build_state(&[(1, 10)]);
        let mut target = build_state(&[(1, 300)]);
        target.lineage = plan_rebuild(&build_state(&[(1, 200)]), &original);
        target.lineage.rebuild.as_mut().unwrap().cursor = 64;
        assert_eq!(get_rank(&target), original.position);

        let plan = plan_rebuild(&build_state(&[(1, 400)]), &target);
        assert_eq!(find_rebuild_base(&plan, 0), (Sequence(300), 64));
        assert_eq!(find_rebuild_base(&plan, 64), (Sequence(10), BLOCK_LIMIT));
        assert_eq!(find_exact_prefix(&plan), Some(Sequence(10)));
        let plan = plan_rebuild(&build_state(&[(1, 299), (2, 400)]), &target);
        assert_eq!(find_exact_prefix(&plan), None);
    }
}
