//! Reads blocks from other replicas for a rebuild, and keeps them until a repair refers to them.
//!
//! Only a repair changes the store, in the order of the controller's link, and it names the checksum of each
//! block. So no source, delay or loss on a copy link can change what the store gets. See `journal/direct-copies.md`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use pipevol_protocol::{
    BlockData, BlockRun, Checksum, CopyRead, CopyReply, FetchRequest, FetchSource, FetchedRun,
    HashedReply, Tag, VersionKey,
};

use super::copy_links::{CopyAction, CopyLinkId, CopyOutput, MAX_COPY_BLOCK_COUNT};
use crate::timing::FETCH_TIMEOUT;

/// A volume has fewer members.
const MAX_SOURCE_COUNT: usize = 16;

struct SourceLink {
    source: FetchSource,
    /// The key count of each unanswered read.
    reads: BTreeMap<Tag, usize>,
    /// When `reads` last got its first entry, or one of them was answered.
    progress_at: Instant,
}

/// The data of one answered fetch.
struct FetchedBlocks {
    tag: Tag,
    key_count: usize,
    /// Each with the index of its first key, in ascending order.
    runs: Vec<(usize, BlockData)>,
}

#[derive(Default)]
pub(super) struct Fetcher {
    links: BTreeMap<CopyLinkId, SourceLink>,
    /// The oldest is first.
    fetched: VecDeque<FetchedBlocks>,
}

/// A read without keys counts too.
fn count_charged_blocks(key_counts: impl Iterator<Item = usize>) -> usize {
    key_counts.map(|key_count| key_count.max(1)).sum()
}

impl FetchedBlocks {
    fn list_checksums(&self) -> Vec<Option<Checksum>> {
        let mut checksums = vec![None; self.key_count];
        for (start, data) in &self.runs {
            let entries = checksums[*start..].iter_mut().zip(&data.checksums);
            entries.for_each(|(entry, checksum)| *entry = Some(*checksum));
        }
        checksums
    }

    /// Returns `None` unless every block of `run` is present and has its checksum.
    fn append_versions(
        &self,
        mut key: VersionKey,
        run: &FetchedRun,
        versions: &mut Vec<(VersionKey, BlockRun)>,
    ) -> Option<()> {
        let (mut offset, mut checksums) = (run.offset as usize, &run.checksums[..]);
        while !checksums.is_empty() {
            let index = self.runs.partition_point(|(start, _)| *start <= offset).checked_sub(1)?;
            let (start, data) = &self.runs[index];
            let first = offset - start;
            let count = data.checksums.len().saturating_sub(first).min(checksums.len());
            if count == 0 || data.checksums[first..first + count] != checksums[..count] {
                return None;
            }
            versions.push((key, BlockRun::Data(data.slice_blocks(first..first + count))));
            key.block = key.block.saturating_add(count as u64);
            (offset, checksums) = (offset + count, &checksums[count..]);
        }
        Some(())
    }
}

impl Fetcher {
    pub fn start_fetch(&mut self, now: Instant, request: FetchRequest, output: &mut CopyOutput) {
        let FetchRequest { tag, source, keys } = request;
        let key_counts = self.links.values().flat_map(|link| link.reads.values().copied());
        let known_id = self.links.iter().find(|(_, link)| link.source == source).map(|(id, _)| *id);
        if count_charged_blocks(key_counts.chain([keys.len()])) > MAX_COPY_BLOCK_COUNT
            || (known_id.is_none() && self.links.len() >= MAX_SOURCE_COUNT)
        {
            return output.answer_fetch(tag, None);
        }
        let id = known_id.unwrap_or_else(|| output.connect_source(source.clone()));
        let link = self.links.entry(id).or_insert_with(|| SourceLink {
            source,
            reads: BTreeMap::new(),
            progress_at: now,
        });
        if link.reads.is_empty() {
            link.progress_at = now;
        }
        link.reads.insert(tag, keys.len());
        output.push_action(CopyAction::SendRead { link: id, read: CopyRead { tag, keys } });
    }

    pub fn handle_reply(
        &mut self,
        now: Instant,
        id: CopyLinkId,
        reply: HashedReply,
        output: &mut CopyOutput,
    ) {
        let (Some(link), CopyReply { tag, runs }) = (self.links.get_mut(&id), reply.into_reply())
        else {
            return;
        };
        let mut blocks = FetchedBlocks { tag, key_count: 0, runs: Vec::new() };
        for run in runs {
            let start = blocks.key_count;
            blocks.key_count += run.block_count() as usize;
            if let BlockRun::Data(data) = run {
                blocks.runs.push((start, data));
            }
        }
        if link.reads.get(&tag) != Some(&blocks.key_count) {
            return self.close_link(id, output);
        }
        link.reads.remove(&tag);
        link.progress_at = now;
        output.answer_fetch(tag, Some(blocks.list_checksums()));
        self.fetched.extend((!blocks.runs.is_empty()).then_some(blocks));
        // No repair follows a fetch whose blocks were all superseded, or that the controller has abandoned.
        while count_charged_blocks(self.fetched.iter().map(|blocks| blocks.key_count))
            > MAX_COPY_BLOCK_COUNT
        {
            self.fetched.pop_front();
        }
    }

    /// Replaces each [`BlockRun::Fetched`] with its data, and releases that fetch. If any data is missing, it removes
    /// all of `versions`, because those of one block must change together. The next scan then finds them again.
    pub fn resolve_versions(&mut self, versions: &mut Vec<(VersionKey, BlockRun)>) {
        let Some(tag) = versions.iter().find_map(|(_, run)| match run {
            BlockRun::Fetched(run) => Some(run.fetch),
            _ => None,
        }) else {
            return;
        };
        let index = self.fetched.iter().position(|blocks| blocks.tag == tag);
        let blocks = index.and_then(|index| self.fetched.remove(index));
        for (key, run) in std::mem::take(versions) {
            let BlockRun::Fetched(run) = run else {
                versions.push((key, run));
                continue;
            };
            let blocks = blocks.as_ref().filter(|blocks| blocks.tag == run.fetch);
            if blocks.and_then(|blocks| blocks.append_versions(key, &run, versions)).is_none() {
                tracing::debug!("repair refers to blocks that the replica has not fetched");
                return versions.clear();
            }
        }
        tracing::debug!("repair stores fetched blocks");
    }

    /// Fails the link's unanswered fetches. An unknown link is ignored.
    pub fn close_link(&mut self, id: CopyLinkId, output: &mut CopyOutput) {
        if let Some(link) = self.links.remove(&id) {
            output.push_action(CopyAction::Close { link: id });
            link.reads.into_keys().for_each(|tag| output.answer_fetch(tag, None));
        }
    }

    pub fn close_links(&mut self, output: &mut CopyOutput) {
        while let Some(&id) = self.links.keys().next() {
            self.close_link(id, output);
        }
        self.fetched = VecDeque::new();
    }

    fn iter_deadlines(&self) -> impl Iterator<Item = (Instant, CopyLinkId)> {
        let busy_links = self.links.iter().filter(|(_, link)| !link.reads.is_empty());
        busy_links.map(|(id, link)| (link.progress_at + FETCH_TIMEOUT, *id))
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.iter_deadlines().min().map(|(deadline, _)| deadline)
    }

    pub fn handle_timeout(&mut self, now: Instant, output: &mut CopyOutput) {
        while let Some((_, id)) = self.iter_deadlines().min().filter(|(time, _)| *time <= now) {
            tracing::debug!("source of a fetch has timed out");
            self.close_link(id, output);
        }
    }
}
