//! The logical state of a store, and the effect of each log operation on it. Requests and recovery
//! both go through [`StoreContents::apply_operation`].

use std::cell::RefCell;
use std::iter::once;
use std::ops::Range;
use std::rc::Rc;

use pipevol_protocol::{Catalog, Checksum, Generation, Sequence};

use crate::StoreTuning;
use crate::cache::{CacheClient, Reservation};
use crate::index::entry::Entry;
use crate::index::lost::DamageRecord;
use crate::index::memtable::{Memtable, SweepScope};
use crate::index::overlay::Prune;
use crate::index::retained::RetainedRuns;
use crate::index::visibility::Visibility;
use crate::index::{BLOCK_LIMIT, Block, Index, get_span};
use crate::log::record::LogOperation;
use crate::manifest::{Manifest, StoreMetadata};
use crate::slot::Slot;

const ENTRY_COST_NS: usize = 100;
const CATALOG_COST_NS: usize = 10_000;

/// A memtable that a checkpoint is merging, with the state at its end.
#[derive(Clone)]
pub struct FrozenState {
    pub memtable: Rc<RefCell<Memtable>>,
    pub metadata: StoreMetadata,
    pub damage: Rc<DamageRecord>,
    pub visibility: Rc<Visibility>,
    pub next_log_number: u64,
    pub log_checksum: Checksum,
}

pub struct StoreContents {
    pub metadata: StoreMetadata,
    pub damage: Rc<DamageRecord>,
    pub visibility: Rc<Visibility>,
    pub index: Rc<Index>,
    /// The slots that `index` refers to.
    pub indexed_blocks: u64,
    pub frozen: Option<FrozenState>,
    pub active: Rc<RefCell<Memtable>>,
    reservation: Reservation,
}

impl StoreContents {
    pub fn new(Manifest { metadata, damage, index }: Manifest, cache: &CacheClient) -> Self {
        let mut contents = Self {
            visibility: Rc::new(Visibility::new(metadata.state.catalog.clone())),
            metadata,
            damage: Rc::new(damage),
            index: Rc::default(),
            indexed_blocks: 0,
            frozen: None,
            active: Rc::new(RefCell::new(Memtable::new(cache.create_reservation()))),
            reservation: cache.create_reservation(),
        };
        contents.replace_index(index);
        contents
    }

    /// Installs the result of a checkpoint, and returns the previous index.
    pub fn replace_index(&mut self, index: Index) -> Rc<Index> {
        // The allocators and the next checkpoint keep tables of about the same size.
        self.reservation.set_size(3 * index.estimate_memory_bytes());
        self.indexed_blocks = index.segments.iter().map(|usage| u64::from(usage.used_count)).sum();
        self.frozen = None;
        std::mem::replace(&mut self.index, Rc::new(index))
    }

    pub fn freeze_memtable(
        &mut self,
        next_log_number: u64,
        log_checksum: Checksum,
        cache: &CacheClient,
    ) {
        let empty = Rc::new(RefCell::new(Memtable::new(cache.create_reservation())));
        self.frozen = Some(FrozenState {
            memtable: std::mem::replace(&mut self.active, empty),
            metadata: self.metadata.clone(),
            damage: self.damage.clone(),
            visibility: self.visibility.clone(),
            next_log_number,
            log_checksum,
        });
    }

    /// Whether a recount would free the space of runs that are no longer retained.
    pub fn has_unused_retained_space(&self) -> bool {
        self.index.has_retained_space && self.damage.retained.is_empty()
    }

    /// From oldest to newest.
    pub fn iter_memtables(&self) -> impl DoubleEndedIterator<Item = &Rc<RefCell<Memtable>>> {
        self.frozen.iter().map(|frozen| &frozen.memtable).chain([&self.active])
    }

    /// Returns the estimated time that it took.
    pub fn apply_operation(&mut self, operation: &LogOperation, tuning: &StoreTuning) -> usize {
        let generation = self.metadata.state.catalog.head;
        let active = self.active.clone();
        let memtable = &mut *active.borrow_mut();
        let (initial_entry_count, mut cost_ns) = (memtable.get_entry_count(), ENTRY_COST_NS);
        match operation {
            LogOperation::Write { first_block, locations } => {
                let stamp = self.advance_sequence();
                for (block, &location) in (*first_block..).zip(locations) {
                    memtable.insert_entry(Entry { block, generation, location }, stamp);
                }
            }
            LogOperation::Trim(range) => {
                let stamp = self.advance_sequence();
                memtable.trimmed_blocks += range.len() as u64;
                if range.len() > tuning.short_trim_blocks as usize {
                    memtable.trim_range(range.clone(), generation, stamp);
                    if !self.damage.lost_ranges.is_empty() {
                        self.update_lost_ranges(range, |damage, _| {
                            damage.lost_ranges.trim_range(range, generation);
                            damage
                                .update_scopes(range, |scope| scope.trim_range(range, generation));
                        });
                        cost_ns = CATALOG_COST_NS;
                    }
                } else {
                    for block in range.clone() {
                        memtable.insert_entry(Entry::new_zero(block, generation), stamp);
                    }
                }
            }
            LogOperation::ChangeCatalog(change) => {
                let sequence = self.advance_sequence();
                self.metadata.state.catalog.apply_change((*change).into(), sequence);
                self.update_visibility(memtable);
                cost_ns = CATALOG_COST_NS;
            }
            LogOperation::Repair { ranges, entries } => {
                self.apply_repair(memtable, ranges, entries);
                // A retained run could have the removed version, with a slot that is then freed.
                for Entry { block, location, .. } in entries {
                    if location.slot == Slot::ABSENT && self.damage.is_retained(*block) {
                        Rc::make_mut(&mut self.damage).discard_layers(&(*block..block + 1));
                    }
                }
            }
            LogOperation::Reset(state) => {
                let replaced =
                    std::mem::replace(&mut self.metadata.state, (**state).clone().into());
                let damage = self.damage.clone();
                let previous = self.update_visibility(memtable);
                // Whether a version is collected yet must not be observable. Any that the new
                // catalog could expose, now or when its head advances, is dropped at this point.
                if !only_hides_versions(&previous.catalog, &self.visibility.catalog) {
                    let (ranges, lost_ranges) =
                        (Vec::from_iter(once(0..BLOCK_LIMIT)), damage.lost_ranges.clone());
                    let prune =
                        Prune { ranges, visibility: previous, lost_ranges, is_repair: false };
                    memtable.add_prune(prune, replaced.position.sequence);
                    Rc::make_mut(&mut self.damage).retained.clear();
                    self.prune_ranges(memtable, once(0..BLOCK_LIMIT), false);
                }
                cost_ns = CATALOG_COST_NS;
            }
            LogOperation::SetLineage(lineage) => {
                self.metadata.state.lineage = (**lineage).clone().into()
            }
            LogOperation::SetFence(fence) => self.metadata.fence = (**fence).into(),
            LogOperation::SetRecordCopy(bytes) => self.metadata.record_copy.0 = bytes.clone(),
            LogOperation::Prune(range) => self.prune_ranges(memtable, once(range.clone()), false),
            LogOperation::ReplaceLostRanges { range, lost_ranges: replacement } => {
                self.update_lost_ranges(range, |damage, _| {
                    damage.lost_ranges.replace_range(range, replacement);
                    damage.discard_layers(range);
                });
                cost_ns = CATALOG_COST_NS;
            }
            LogOperation::UpdateLostRanges { range, lost_ranges: replacement, added } => {
                self.update_lost_ranges(range, |damage, _| {
                    damage.lost_ranges.replace_range(range, replacement);
                    damage.update_scopes(range, |scope| scope.copy_trims(replacement));
                    damage.retained.extend(added.as_deref().cloned());
                });
                cost_ns = CATALOG_COST_NS;
            }
            LogOperation::RetainRepairs { range, lost_ranges: replacement, runs, repairs } => {
                self.update_lost_ranges(range, |damage, _| {
                    damage.lost_ranges.replace_range(range, replacement);
                    damage.update_scopes(range, |scope| scope.copy_trims(replacement));
                    damage
                        .retained
                        .push(RetainedRuns { repairs: (**repairs).clone(), ..(**runs).clone() });
                });
                cost_ns = CATALOG_COST_NS;
            }
            LogOperation::RestoreVersions { range, layer_count, entries } => {
                self.apply_repair(memtable, &[], entries);
                self.update_lost_ranges(range, |damage, catalog| {
                    damage.remove_layers(range, *layer_count, catalog)
                });
                cost_ns = CATALOG_COST_NS;
            }
            LogOperation::MarkBackdatedLost(range) => {
                memtable.mark_backdated_lost(range, generation)
            }
            LogOperation::SetDamageCount(count) => {
                Rc::make_mut(&mut self.damage).count = *count;
                // Until a merge frees the slots that repairs replaced, recovery counts their file as short.
                if *count == 0 {
                    memtable.sweep = Some(SweepScope::All);
                }
            }
            LogOperation::Open | LogOperation::Padding | LogOperation::SwitchLog => {}
        }
        memtable.update_reservation();
        cost_ns.max((memtable.get_entry_count() - initial_entry_count) as usize * ENTRY_COST_NS)
    }

    fn apply_repair(&self, memtable: &mut Memtable, ranges: &[Range<Block>], entries: &[Entry]) {
        let (stamp, head) =
            (self.metadata.state.position.sequence, self.metadata.state.catalog.head);
        // A removal, or a new ancestor, could make an uncollected version canonical again.
        let blocks = (entries.iter())
            .filter(|entry| entry.generation != head || entry.location.slot == Slot::ABSENT)
            .map(|entry| entry.block);
        let mut blocks = Vec::from_iter(blocks);
        blocks.sort_unstable();
        // A pruned block cannot always be restored from an unread index page, so no other block is pruned.
        let runs = blocks.chunk_by(|block, next| next - block <= 1);
        self.prune_ranges(memtable, runs.map(|run| run[0]..run[run.len() - 1] + 1), true);
        for entry in entries {
            memtable.trimmed_blocks += u64::from(!entry.location.slot.has_data());
            memtable.insert_entry(*entry, stamp);
            let key = (entry.block, entry.generation);
            if entry.location.slot == Slot::ABSENT {
                memtable.backdated_keys.remove(&key);
            } else if entry.generation != head {
                memtable.backdated_keys.insert(key);
            }
        }
        ranges.iter().for_each(|range| memtable.stamp_range(range.clone(), stamp));
    }

    /// `ranges` are ascending and disjoint.
    fn prune_ranges(
        &self,
        memtable: &mut Memtable,
        ranges: impl Iterator<Item = Range<Block>>,
        is_repair: bool,
    ) {
        let ranges = Vec::from_iter(ranges);
        let Some(span) = get_span(&ranges) else { return };
        let mut lost_ranges = self.damage.lost_ranges.clip_to(&span);
        self.damage.protect_zero_versions(&mut lost_ranges, &span);
        let prune = Prune { ranges, visibility: self.visibility.clone(), lost_ranges, is_repair };
        memtable.add_prune(prune, self.metadata.state.position.sequence);
    }

    fn update_lost_ranges(
        &mut self,
        range: &Range<Block>,
        update: impl FnOnce(&mut DamageRecord, &Catalog),
    ) {
        let (damage, catalog) = (Rc::make_mut(&mut self.damage), &self.metadata.state.catalog);
        update(damage, catalog);
        damage.normalize_range(range, catalog);
    }

    fn advance_sequence(&mut self) -> Sequence {
        let sequence = &mut self.metadata.state.position.sequence;
        *sequence = sequence.successor();
        *sequence
    }

    /// Follows a change of the catalog, and asks for a sweep if a view is gone. Returns the
    /// previous visibility.
    fn update_visibility(&mut self, memtable: &mut Memtable) -> Rc<Visibility> {
        let catalog = &self.metadata.state.catalog;
        let previous =
            std::mem::replace(&mut self.visibility, Rc::new(Visibility::new(catalog.clone())));
        for view in previous.catalog.iter_views().filter(|view| !has_snapshot(catalog, *view)) {
            let scope = match catalog.is_ancestor(view, catalog.head) {
                true if view == previous.catalog.head => None,
                true => Some(SweepScope::MultiVersion),
                false => Some(SweepScope::All),
            };
            memtable.sweep = memtable.sweep.max(scope);
        }
        let damage = self.damage.clone();
        self.update_lost_ranges(&(0..BLOCK_LIMIT), |_, _| {});
        // The `Zero` versions of a range that is no longer lost are garbage.
        if self.damage.lost_ranges != damage.lost_ranges {
            memtable.sweep = Some(SweepScope::All);
        }
        previous
    }
}

fn has_snapshot(catalog: &Catalog, generation: Generation) -> bool {
    catalog.snapshots.binary_search_by_key(&generation, |snapshot| snapshot.1).is_ok()
}

/// Whether every view of `next` sees the same existing versions as some view of `previous`.
fn only_hides_versions(previous: &Catalog, next: &Catalog) -> bool {
    next.branches == previous.branches
        && next.head >= previous.head
        && next.iter_views().all(|view| view >= previous.head || has_snapshot(previous, view))
}
