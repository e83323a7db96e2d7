//! The other replicas that may read this store's blocks for their rebuilds, and their links.

use std::collections::BTreeMap;

use pipevol_protocol::{BLOCK_LIMIT, CopyRead, CopyReply, MAX_FRAME_BLOCKS};

use super::copy_links::{CopyAction, CopyLinkId, CopyOutput, MAX_COPY_BLOCK_COUNT};

/// A reader that has lost its connection without a notice opens another. A further one replaces the oldest.
const MAX_LINK_COUNT: usize = 8;

struct ReaderLink {
    node: String,
    /// Of the reads that the store has not answered. One without keys counts as a block.
    block_count: usize,
}

#[derive(Default)]
pub(super) struct CopyReaders {
    permitted_nodes: Vec<String>,
    links: BTreeMap<CopyLinkId, ReaderLink>,
}

impl CopyReaders {
    /// Closes the links of all other nodes.
    pub fn set_permitted_nodes(&mut self, nodes: Vec<String>, output: &mut CopyOutput) {
        for (link, _) in self.links.extract_if(.., |_, link| !nodes.contains(&link.node)) {
            output.push_action(CopyAction::Close { link });
        }
        self.permitted_nodes = nodes;
    }

    pub fn accept_link(&mut self, node: &str, output: &mut CopyOutput) -> Option<CopyLinkId> {
        let node = self.permitted_nodes.iter().find(|permitted| *permitted == node)?.clone();
        if let Some(&oldest) = self.links.keys().nth_back(MAX_LINK_COUNT - 1) {
            self.close_link(oldest, output);
        }
        let id = output.allocate_link_id();
        self.links.insert(id, ReaderLink { node, block_count: 0 });
        Some(id)
    }

    /// Returns whether the store may execute `read`. A request that it refused would fail the store.
    pub fn admit_read(&mut self, id: CopyLinkId, read: &CopyRead, output: &mut CopyOutput) -> bool {
        let Some(link) = self.links.get_mut(&id) else { return false };
        link.block_count += read.keys.len().max(1);
        let is_valid = link.block_count <= MAX_COPY_BLOCK_COUNT
            && read.keys.len() as u64 <= MAX_FRAME_BLOCKS
            && read.keys.iter().all(|key| key.block < BLOCK_LIMIT);
        if !is_valid {
            self.close_link(id, output);
        }
        is_valid
    }

    pub fn send_reply(&mut self, id: CopyLinkId, reply: CopyReply, output: &mut CopyOutput) {
        if let Some(link) = self.links.get_mut(&id) {
            let block_count: u64 = reply.runs.iter().map(|run| run.block_count()).sum();
            link.block_count -= block_count.max(1) as usize;
            output.push_action(CopyAction::SendReply { link: id, reply });
        }
    }

    /// An unknown link is ignored.
    pub fn close_link(&mut self, id: CopyLinkId, output: &mut CopyOutput) {
        if self.links.remove(&id).is_some() {
            output.push_action(CopyAction::Close { link: id });
        }
    }
}
