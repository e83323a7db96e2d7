//! Tracks, block by block, which members could not return their copy, so that one destroyed block
//! excuses no error on another.

use std::collections::{BTreeMap, BTreeSet};

use pipevol_protocol::{
    BLOCK_SIZE, BlockIndex, BlockRange, BlockRun, Checksum, DiskId, Position, Request, Response,
    Sequence, ShardKey, StoreReply, StoreRequest, StoreResponse, Tag, View, VolumeId,
};

use super::loss_model::LossModel;
use super::observations::{Effect, LinkKey, Observations};
use crate::environment::Time;

struct PendingRead {
    sent_at: Time,
    blocks: Vec<BlockIndex>,
    /// For a read of the head, a position that the reply must reflect.
    head_position: Option<Position>,
}

#[derive(Default)]
pub(crate) struct UnreadableBlocks {
    reads: BTreeMap<(LinkKey, Tag), PendingRead>,
    /// When each disk last returned the block damaged, absent or lost for a known cause.
    failure_times: BTreeMap<(ShardKey, BlockIndex, DiskId), Time>,
    /// The blocks that a scan or a read has found damaged, and to which no repair has been sent since.
    unrepaired_blocks: BTreeSet<(ShardKey, BlockIndex, DiskId)>,
    /// The blocks that a repair has marked as lost, and at which position.
    marks: BTreeMap<ShardKey, Vec<(BlockRange, Position)>>,
    /// The ranges that stores with a damaged index have reported as lost.
    lost_index_ranges: BTreeSet<(ShardKey, BlockIndex, BlockIndex)>,
    /// The checksums that the slots had before a fault changed them.
    damaged_slots: Vec<(DiskId, Checksum)>,
    pub marked_replicas: BTreeSet<(VolumeId, DiskId)>,
    /// The blocks that the source of a clone had marked as lost when it was cloned.
    cloned_marks: BTreeMap<ShardKey, Vec<BlockRange>>,
    /// The blocks that a base had marked as lost when it created the seed on this disk.
    seeded_marks: BTreeMap<(ShardKey, DiskId), Vec<BlockRange>>,
}

/// Yields the run of each block, and the block's index within it.
pub(super) fn iter_blocks(runs: &[BlockRun]) -> impl Iterator<Item = (&BlockRun, usize)> {
    runs.iter().flat_map(|run| (0..run.block_count() as usize).map(move |index| (run, index)))
}

impl UnreadableBlocks {
    /// A fault has changed a segment on `disk` from `old_bytes` to `new_bytes`.
    pub fn record_segment_damage(&mut self, disk: DiskId, old_bytes: &[u8], new_bytes: &[u8]) {
        let mut new_slots = new_bytes.chunks(BLOCK_SIZE);
        let changed = old_bytes.chunks(BLOCK_SIZE).filter(|slot| new_slots.next() != Some(slot));
        self.damaged_slots.extend(changed.map(|slot| (disk, Checksum::compute(slot))));
    }

    /// Whether a fault has hit the slot with `checksum`, and the store has since failed to return `block`.
    pub(super) fn has_damaged_slot(
        &self,
        key: ShardKey,
        block: BlockIndex,
        disk: DiskId,
        checksum: Checksum,
    ) -> bool {
        self.unrepaired_blocks.contains(&(key, block, disk))
            && self.damaged_slots.contains(&(disk, checksum))
    }

    pub(super) fn has_lost_index_page(&self, key: ShardKey, block: BlockIndex) -> bool {
        let mut ranges = self.lost_index_ranges.iter();
        ranges.any(|&(other, start, end)| other == key && (start..end).contains(&block))
    }

    pub(super) fn has_failed(
        &self,
        key: ShardKey,
        block: BlockIndex,
        disk: DiskId,
        since: Time,
    ) -> bool {
        self.failure_times.get(&(key, block, disk)) >= Some(&since)
    }

    fn iter_marks(&self, key: ShardKey, disk: DiskId) -> impl Iterator<Item = &BlockRange> {
        let own = self.marks.get(&key).into_iter().flatten().map(|(blocks, _)| blocks);
        let inherited = [self.cloned_marks.get(&key), self.seeded_marks.get(&(key, disk))];
        own.chain(inherited.into_iter().flatten().flatten())
    }

    /// An inherited mark precedes all of the clone's mutations. A rebuild must replace a seed's mark unless the
    /// clone has lost that block too, so that one counts only together with the clone's own loss.
    fn find_mark(&self, key: ShardKey, disk: DiskId, block: BlockIndex) -> Option<Position> {
        let has_block = |marks: Option<&Vec<BlockRange>>| {
            marks.into_iter().flatten().any(|blocks| blocks.contains(&block))
        };
        let is_inherited = has_block(self.cloned_marks.get(&key))
            || (has_block(self.seeded_marks.get(&(key, disk)))
                && self.has_own_loss(key, disk, block));
        let mut marks = self.marks.get(&key).into_iter().flatten();
        let own_mark = marks.rfind(|(blocks, _)| blocks.contains(&block));
        own_mark.map(|(_, position)| *position).or(is_inherited.then(Position::default))
    }

    /// Whether a replica on another disk than `seed_disk` has reported `block` as damaged or lost.
    fn has_own_loss(&self, key: ShardKey, seed_disk: DiskId, block: BlockIndex) -> bool {
        let stores = (key, block, DiskId(0))..=(key, block, DiskId(u128::MAX));
        self.has_lost_index_page(key, block)
            || self.unrepaired_blocks.range(stores).any(|(_, _, disk)| *disk != seed_disk)
    }

    pub(super) fn record_request(
        &mut self,
        now: Time,
        observations: &Observations,
        link: LinkKey,
        request: &Request,
    ) {
        let Request::Store(request) = request else { return };
        let (key, held) = (link.key, observations.get_progress(link.disk, link.key).held);
        match request {
            StoreRequest::Read { tag, view, range } => {
                let head_position = (*view == View::Head).then_some(held);
                let read =
                    PendingRead { sent_at: now, blocks: range.clone().collect(), head_position };
                self.reads.insert((link, *tag), read);
            }
            StoreRequest::ReadVersions { tag, keys } => {
                let blocks = keys.iter().map(|version| version.block).collect();
                self.reads.insert(
                    (link, *tag),
                    PendingRead { sent_at: now, blocks, head_position: None },
                );
            }
            StoreRequest::Repair { versions, .. } => {
                for (version, run) in versions {
                    for block in version.block..version.block + run.block_count() {
                        self.unrepaired_blocks.remove(&(key, block, link.disk));
                    }
                }
                let lost = versions
                    .iter()
                    .filter(|(_, run)| matches!(run, BlockRun::Lost(_) | BlockRun::LostData(_)));
                self.marked_replicas.extend(lost.clone().map(|_| (key.volume, link.disk)));
                self.marks
                    .entry(key)
                    .or_default()
                    .extend(lost.map(|(version, _)| (version.block..version.block + 1, held)));
            }
            StoreRequest::SetLostRange { range, is_lost: true, .. } => {
                self.marks.entry(key).or_default().push((range.blocks.clone(), held));
            }
            StoreRequest::CloneHead { volume, seed_lineage: Some(_), .. } => {
                let marks = Vec::from_iter(self.iter_marks(key, link.disk).cloned());
                let seed = (ShardKey { volume: *volume, ..key }, link.disk);
                self.seeded_marks.entry(seed).or_default().extend(marks);
            }
            StoreRequest::Clone { volume, .. } | StoreRequest::CloneHead { volume, .. } => {
                let marks = Vec::from_iter(self.iter_marks(key, link.disk).cloned());
                let clone = ShardKey { volume: *volume, ..key };
                self.cloned_marks.entry(clone).or_default().extend(marks);
            }
            _ => {}
        }
    }

    pub(super) fn record_response(
        &mut self,
        now: Time,
        observations: &Observations,
        losses: &LossModel,
        link: LinkKey,
        response: &Response,
    ) {
        let Response::Store(StoreResponse::Reply { tag, reply }) = response else { return };
        let disk = losses.get_disk(link.disk);
        if let StoreReply::Entries { entries, lost_ranges, .. } = reply {
            let ranges = lost_ranges.iter().filter(|_| disk.has_damaged_index);
            self.lost_index_ranges
                .extend(ranges.map(|range| (link.key, range.blocks.start, range.blocks.end)));
            let corrupt = entries.iter().filter(|entry| entry.is_corrupt);
            self.unrepaired_blocks
                .extend(corrupt.map(|entry| (link.key, entry.key.block, link.disk)));
        }
        let StoreReply::Blocks(runs) = reply else { return };
        let read = self.reads.remove(&(link, *tag)).expect("a reply follows its request");
        let has_unreadable_index =
            disk.has_damaged_index || disk.read_failed_at >= Some(read.sent_at);
        for (block, (run, index)) in read.blocks.into_iter().zip(iter_blocks(runs)) {
            let has_failed = match run {
                BlockRun::Data(data) => !data.slice_block(index).is_intact(),
                BlockRun::Zero(_) => false,
                BlockRun::Absent(_) => true,
                BlockRun::LostData(_) | BlockRun::Fetched(_) => {
                    panic!("{run:?} is valid only in a repair")
                }
                BlockRun::Lost(_) if has_unreadable_index => true,
                BlockRun::Lost(_) => {
                    self.find_mark(link.key, link.disk, block).is_some_and(|mark| {
                        !read.head_position.is_some_and(|held| {
                            is_rewritten(observations, link.key, block, mark, held)
                        })
                    })
                }
            };
            if has_failed {
                self.failure_times.insert((link.key, block, link.disk), now);
                self.unrepaired_blocks.insert((link.key, block, link.disk));
            }
        }
    }
}

/// Whether the head at `held` has a later version than `mark`. A revert or a takeover can undo one.
fn is_rewritten(
    observations: &Observations,
    key: ShardKey,
    block: BlockIndex,
    mark: Position,
    held: Position,
) -> bool {
    let after = mark.clamp(Position { sequence: Sequence(0), ..held }, held);
    let effects = observations.iter_effects(key, after, held);
    effects
        .take_while(|effect| !matches!(effect, Effect::ChangeCatalog))
        .any(|effect| effect.find_content(block).is_some())
}
