//! Once writes go quiet, all members are byte-identical, in the head and in every snapshot.
//!
//! The same comparison runs under load after takeovers and joins. It then skips the blocks of the
//! mutations that only some members hold yet.

use pipevol_protocol::{
    BLOCK_SIZE, BlockIndex, BlockRun, Checksum, Content, DiskId, Refusal, Request, Response,
    ShardKey, ShardState, StoreError, StoreReply, StoreRequest, StoreResponse, VerifyReport, View,
    VolumeId,
};

use super::inspector::{Inspector, Interruption, ViewContents};
use super::loss_model::Loss;
use super::observations::{Effect, LinkKey, Observations};
use super::unreadable::iter_blocks;
use super::{CheckResult, CheckerKind, Checkers};
use crate::environment::Time;

struct StoreContents {
    disk: DiskId,
    state: ShardState,
    views: Vec<(View, ViewContents)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Comparison {
    UnderLoad,
    /// No mutation is in flight. Disks with damaged data are skipped, as they are under load.
    UndamagedDisks,
    /// No mutation or repair is in flight.
    AllDisks,
}

pub(crate) fn check_members(
    checkers: &Checkers,
    inspector: &Inspector,
    volume: VolumeId,
    comparison: Comparison,
) -> CheckResult {
    let is_quiet = comparison != Comparison::UnderLoad;
    let Checkers { observations, losses, .. } = checkers;
    for key in observations.iter_shards(volume) {
        let mut stores = Vec::new();
        for &disk in observations.list_members(volume) {
            let record = losses.get_disk(disk);
            if (record.has_damaged_data && comparison != Comparison::AllDisks)
                || (losses.get_loss(disk, key) > Loss::None && !is_quiet)
            {
                continue;
            }
            match read_store(inspector, disk, key) {
                Ok(store) => stores.push(store),
                Err(StoreError::Damaged(_)) if record.has_damaged_metadata => {}
                Err(error) => return report_violation(format!("{key:?} on {disk:?}: {error}")),
            }
        }
        for pair in stores.array_windows() {
            let is_excused = |view_index: usize, block: &BlockIndex| {
                let lacks_copy = |store: &StoreContents| match store
                    .views
                    .get(view_index)
                    .and_then(|(_, blocks)| blocks.get(block))
                {
                    Some(None) => losses.may_have_damaged_block(store.disk, key, *block),
                    Some(Some(Content::Lost)) => true,
                    _ => false,
                };
                let awaits_repair = |store: &StoreContents| {
                    lacks_copy(store) && losses.may_have_damaged_block(store.disk, key, *block)
                };
                // A write that creates or extends the segment makes such a block readable, as a hole.
                let has_unwritten_zeros = |store: &StoreContents| {
                    let zeros = (*block, Checksum::compute(&[0; BLOCK_SIZE]));
                    losses.iter_unwritten_blocks(store.disk, key).any(|other| other == zeros)
                };
                let has_reappeared =
                    pair.iter().any(lacks_copy) && stores.iter().any(has_unwritten_zeros);
                if comparison != Comparison::AllDisks
                    && (pair.iter().any(awaits_repair) || has_reappeared)
                {
                    return true;
                }
                losses.get_allowances(volume).unreadable_blocks
                    && match is_quiet {
                        true => stores.iter().all(lacks_copy),
                        // The repair from a copy that has become readable may be under way.
                        false => pair.iter().any(lacks_copy),
                    }
            };
            if let Some(difference) = find_difference(checkers, key, pair, is_quiet, is_excused) {
                let disks = [pair[0].disk, pair[1].disk];
                return report_violation(format!("{key:?} differs on {disks:?}: {difference}"));
            }
        }
    }
    Ok(())
}

/// The product's own comparison must find no mismatch, unless a disk was made unreadable.
pub(crate) fn check_verify_report(
    checkers: &Checkers,
    volume: VolumeId,
    started_at: Time,
    report: &VerifyReport,
) -> CheckResult {
    if report.mismatch_count
        <= checkers.losses.count_unwritten_blocks(&checkers.observations, volume)
        || checkers.losses.has_unreadable_disk(started_at)
    {
        return Ok(());
    }
    report_violation(format!("verify found mismatches: {report:?}"))
}

/// A controller hides a damaged store by using the other members, so no client would see it.
pub(super) fn check_reported_damage(
    checkers: &Checkers,
    link: LinkKey,
    response: &Response,
) -> CheckResult {
    let disk = checkers.losses.get_disk(link.disk);
    let is_explained = match response {
        Response::Store(StoreResponse::Reply { reply: StoreReply::Blocks(runs), .. }) => {
            let is_unwritten = |checksum| {
                checkers
                    .losses
                    .iter_unwritten_blocks(link.disk, link.key)
                    .any(|(_, other)| other == checksum)
            };
            disk.has_damaged_data
                || iter_blocks(runs).all(|(run, index)| match run {
                    BlockRun::Data(data) => {
                        data.slice_block(index).is_intact() || is_unwritten(data.checksums[index])
                    }
                    _ => true,
                })
        }
        Response::Refused(Refusal::Store(StoreError::Damaged(_))) => disk.has_damaged_metadata,
        _ => true,
    };
    if is_explained {
        return Ok(());
    }
    report_violation(format!("an undamaged disk reported damage on {link:?}: {response:?}"))
}

/// Members differ in the entry of their lineage for the current epoch. Each value must be durable on all of them.
pub(super) fn check_flush_record(
    observations: &Observations,
    link: LinkKey,
    request: &Request,
) -> CheckResult {
    let Request::Store(StoreRequest::SetLineage(lineage)) = request else { return Ok(()) };
    let ends = lineage.epoch_ends.iter().filter(|_| lineage.rebuild.is_none());
    let mut current_ends = ends.skip_while(|end| end.epoch != link.epoch);
    let Some(flushed) = current_ends.next() else { return Ok(()) };
    let membership =
        observations.get_membership(link.key.volume).filter(|latest| latest.epoch == link.epoch);
    let mut disks =
        membership.into_iter().flat_map(|latest| &latest.healthy_set).chain([&link.disk]);
    if current_ends.next().is_none()
        && disks.all(|disk| observations.get_progress(*disk, link.key).durable >= *flushed)
    {
        return Ok(());
    }
    report_violation(format!("{lineage:?} on {link:?} does not end with a flushed position"))
}

fn report_violation(message: String) -> CheckResult {
    CheckerKind::Identity.report_violation(message)
}

fn read_store(
    inspector: &Inspector,
    disk: DiskId,
    key: ShardKey,
) -> Result<StoreContents, StoreError> {
    let mut store = inspector.recover_store(disk, key, Interruption::ProcessCrash)?;
    let state = store.get_state();
    let views =
        state.catalog.snapshots.iter().map(|(id, _)| View::Snapshot(*id)).chain([View::Head]);
    let views = views.map(|view| Ok((view, store.read_view(view)?))).collect::<Result<_, _>>()?;
    Ok(StoreContents { disk, state, views })
}

fn find_difference(
    checkers: &Checkers,
    key: ShardKey,
    [first, second]: &[StoreContents; 2],
    is_quiet: bool,
    is_excused: impl Fn(usize, &BlockIndex) -> bool,
) -> Option<String> {
    let mut positions = [first.state.position, second.state.position];
    positions.sort();
    let in_flight = checkers.observations.iter_effects(key, positions[0], positions[1]);
    if !is_quiet && in_flight.clone().any(|effect| matches!(effect, Effect::ChangeCatalog)) {
        return None;
    }
    // The entry of the current epoch is a flushed position, which members record at different times.
    // [`check_flush_record`] has checked its value.
    let [first_ends, second_ends] =
        [&first.state, &second.state].map(|state| match state.lineage.epoch_ends.split_last() {
            Some((last, others))
                if last.epoch == state.position.epoch && *last <= state.position =>
            {
                others
            }
            _ => &state.lineage.epoch_ends,
        });
    if (is_quiet && positions[0] != positions[1])
        || positions[0].epoch != positions[1].epoch
        || first.state.catalog != second.state.catalog
        || first_ends != second_ends
        || first.state.lineage.rebuild != second.state.lineage.rebuild
    {
        return Some(format!("{:?} and {:?}", first.state, second.state));
    }
    first.views.iter().zip(&second.views).enumerate().find_map(
        |(index, ((view, first), (_, second)))| {
            let block = first.keys().chain(second.keys()).find(|block| {
                let is_in_flight =
                    || in_flight.clone().any(|effect| effect.find_content(**block).is_some());
                (first.get(block) != second.get(block) || first.get(block) == Some(&None))
                    && !is_excused(index, block)
                    && !(*view == View::Head && is_in_flight())
            })?;
            Some(format!(
                "block {block} of {view:?} is {:?} and {:?}",
                first.get(block),
                second.get(block)
            ))
        },
    )
}
