//! Finds one block without I/O or allocation. `window` handles every case that this one declines.

use bytes::Bytes;
use pipevol_protocol::{Catalog, Checksum, Generation, View};

use super::Block;
use super::entry::{Entry, Location};
use super::page::decode_page;
use super::run::{Descriptor, Run};
use crate::cache::CacheClient;
use crate::context::Context;
use crate::slot::Slot;

/// Selects the version that the view at `generation` sees, from the newest layer to the oldest.
struct VersionSearch<'a> {
    catalog: &'a Catalog,
    generation: Generation,
    visible: Option<Entry>,
}

impl VersionSearch<'_> {
    fn add_version(&mut self, entry: Entry) {
        if self.visible.is_none_or(|visible| visible.generation < entry.generation)
            && self.catalog.is_ancestor(entry.generation, self.generation)
        {
            self.visible = Some(entry);
        }
    }

    /// Whether no older layer can change the result.
    fn is_complete(&self) -> bool {
        self.visible.is_some_and(|visible| visible.generation == self.generation)
    }
}

/// The location of `block` in `view`. Returns `None` if an index object is not cached, or if the
/// block has a change that is not held, a range change or a removed version, or may be in retained runs.
pub fn find_cached_location(context: &Context, view: View, block: Block) -> Option<Location> {
    let contents = context.contents.borrow();
    let catalog = &contents.visibility.catalog;
    let mut search =
        VersionSearch { catalog, generation: catalog.get_generation(view)?, visible: None };
    let unheld_stamp = context.log.borrow().get_unheld_stamp();
    for memtable in contents.iter_memtables().rev() {
        let stamp = memtable.borrow().visit_versions(block, |entry| search.add_version(entry))?;
        if unheld_stamp.is_some_and(|unheld| stamp >= unheld) {
            return None;
        }
    }
    for run in contents.index.find_partition(block).runs.iter().rev() {
        if search.is_complete() {
            break;
        }
        visit_cached_versions(&context.cache, run, block, |entry| search.add_version(entry))?;
    }
    if search.visible.is_none() && contents.damage.is_retained(block) {
        return None;
    }
    let get_default = || {
        let is_lost = contents
            .damage
            .lost_ranges
            .find_loss(block)
            .is_some_and(|loss| loss.affects_view(search.generation, catalog));
        Location::without_data(if is_lost { Slot::LOST } else { Slot::ZERO })
    };
    let location = search.visible.map_or_else(get_default, |entry| entry.location);
    (location.slot != Slot::ABSENT).then_some(location)
}

/// Returns `None` unless the versions of `block` in `run`, if any, are in one cached page.
fn visit_cached_versions(
    cache: &CacheClient,
    run: &Run,
    block: Block,
    visitor: impl FnMut(Entry),
) -> Option<()> {
    let range = block..block + 1;
    let select_page = |payload: &Bytes| {
        let pages = Descriptor::parse(payload)?.find_pages(&range);
        (pages.len() <= 1).then(|| pages.first().copied())
    };
    let page =
        cache.inspect_object(run.descriptor.pages[0], run.descriptor.checksum, select_page)?;
    let Some(page) = page else { return Some(()) };
    cache.inspect_object(Slot(page.slot.get()), Checksum(page.checksum.get()), |payload| {
        decode_page(payload, range).map(|entries| entries.for_each(visitor))
    })
}
