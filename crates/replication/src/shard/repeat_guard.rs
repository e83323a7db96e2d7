//! Keeps a write that a migration's destination sends again from replacing a later write of the source's client.
//!
//! The first attempt may have run under a controller that has crashed since, so the evidence is in the metadata:
//! a local write follows an overlapping forwarded one only in a later [`WriteGeneration`]. A repeat is admitted
//! only in the generation of its first attempt. See journal/repeated-writes.md.

use pipevol_protocol::{BlockRange, ForwardedWrite, WriteGeneration};

/// Blocks whose indexes are equal modulo this count share one flag.
const BLOCK_FLAG_COUNT: usize = 1 << 18;

pub(super) enum RepeatVerdict {
    Admit,
    /// Until [`RepeatGuard::configure`] gives a later generation.
    Wait,
    /// A local write may have replaced the first attempt.
    Refuse,
}

/// The blocks with a forwarded write that the destination may repeat in the current generation.
#[derive(Default)]
enum ForwardedBlocks {
    /// An earlier controller may have executed any.
    #[default]
    Unknown,
    /// Empty before the first one.
    Flags(Vec<bool>),
}

#[derive(Default)]
pub(super) struct RepeatGuard {
    /// Absent before the first policy.
    generation: Option<WriteGeneration>,
    is_source: bool,
    forwarded_blocks: ForwardedBlocks,
    /// A local write waits for the next generation.
    has_blocked_write: bool,
}

impl RepeatGuard {
    pub fn configure(&mut self, generation: WriteGeneration, is_source: bool) {
        // Old metadata must not bring back a generation that has ended.
        if self.is_source && is_source && Some(generation) <= self.generation {
            return;
        }
        let forwarded_blocks = match self.generation {
            Some(previous) if previous < generation => ForwardedBlocks::Flags(Vec::new()),
            _ => ForwardedBlocks::Unknown,
        };
        let generation = Some(generation);
        *self = Self { generation, is_source, forwarded_blocks, has_blocked_write: false };
    }

    /// The generation that the manager must end.
    pub fn get_blocking_generation(&self) -> Option<WriteGeneration> {
        self.generation.filter(|_| self.has_blocked_write)
    }

    /// `forwarded` is absent for a write of this node's own client. It must be checked again after any wait.
    #[inline]
    pub fn check_write(
        &mut self,
        forwarded: Option<ForwardedWrite>,
        get_blocks: impl Fn() -> BlockRange,
    ) -> RepeatVerdict {
        match forwarded {
            None if self.is_source && self.forwarded_blocks.overlaps(get_blocks()) => {
                self.has_blocked_write = true;
                RepeatVerdict::Wait
            }
            None => RepeatVerdict::Admit,
            Some(write) if Some(write.generation) > self.generation => RepeatVerdict::Wait,
            Some(write) if Some(write.generation) == self.generation => {
                self.forwarded_blocks.insert(get_blocks());
                RepeatVerdict::Admit
            }
            Some(write) if write.is_repeat => RepeatVerdict::Refuse,
            Some(_) => RepeatVerdict::Admit,
        }
    }
}

impl ForwardedBlocks {
    fn overlaps(&self, blocks: BlockRange) -> bool {
        match self {
            Self::Unknown => true,
            Self::Flags(flags) => iter_flags(blocks).any(|index| flags.get(index) == Some(&true)),
        }
    }

    fn insert(&mut self, blocks: BlockRange) {
        if let Self::Flags(flags) = self {
            flags.resize(BLOCK_FLAG_COUNT, false);
            iter_flags(blocks).for_each(|index| flags[index] = true);
        }
    }
}

fn iter_flags(blocks: BlockRange) -> impl Iterator<Item = usize> {
    blocks.take(BLOCK_FLAG_COUNT).map(|block| block as usize % BLOCK_FLAG_COUNT)
}
