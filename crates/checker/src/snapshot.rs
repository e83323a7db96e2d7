//! A snapshot is the volume's content at one instant of its creation, and never changes.

use std::collections::BTreeMap;

use pipevol_protocol::{SnapshotId, VolumeId};

use crate::block::Block;
use crate::content::Observation;
use crate::register::{ReadBounds, Register, Version};
use crate::volume::Volume;
use crate::{NEVER, ReadAnomaly, Time, Value};

#[derive(Clone)]
struct Candidates {
    /// Never empty.
    versions: Vec<Version>,
    has_been_read: bool,
}

type CutBounds = [(Time, u64); 2];

pub(crate) struct Snapshot {
    /// The snapshots of other volumes that match the same instant.
    pub group: Vec<(VolumeId, SnapshotId)>,
    /// An absent block is zero.
    blocks: BTreeMap<u64, Block<Candidates>>,
    /// Bounds on the instant of the cut, each with the index of the block that proves it.
    earliest_cut: (Time, u64),
    latest_cut: (Time, u64),
    /// A power loss during the creation may have rolled shards back to different instants.
    allows_rollback: bool,
}

impl Snapshot {
    pub fn capture(volume: &Volume, bounds: ReadBounds) -> Self {
        let list_candidates = |register: &Register| Candidates {
            versions: register.iter_candidates(bounds).copied().collect(),
            has_been_read: false,
        };
        let blocks = volume.blocks.iter();
        Self {
            group: Vec::new(),
            blocks: blocks.map(|(index, block)| (*index, block.map(list_candidates))).collect(),
            earliest_cut: (0, 0),
            latest_cut: (NEVER, 0),
            allows_rollback: bounds.allows_rollback,
        }
    }

    /// The bounds on the instant of the cut, unless it may have several.
    pub fn get_cut_bounds(&self) -> Option<CutBounds> {
        (!self.allows_rollback).then_some([self.earliest_cut, self.latest_cut])
    }

    /// Applies the bounds of another snapshot of the same instant.
    pub fn restrict_cut(&mut self, [earliest_cut, latest_cut]: CutBounds) {
        self.earliest_cut = self.earliest_cut.max(earliest_cut);
        self.latest_cut = self.latest_cut.min(latest_cut);
    }

    /// The content of a volume that starts from this snapshot.
    pub fn derive_content(&self, now: Time) -> BTreeMap<u64, Block<Register>> {
        let convert = |state: &Candidates| Register::from_candidates(&state.versions, now);
        self.blocks.iter().map(|(index, block)| (*index, block.map(convert))).collect()
    }

    pub fn check_block(
        &mut self,
        block_index: u64,
        observation: &Observation,
    ) -> Result<(), ReadAnomaly> {
        let Some(block) = self.blocks.get_mut(&block_index) else {
            return match observation.values.into_iter().find(|value| *value != Value::Zero) {
                Some(value) => Err(ReadAnomaly::Stale { value, expected: Value::Zero }),
                None => Ok(()),
            };
        };
        for (sector, candidates) in block.select_observed(observation) {
            let (value, expected) = (observation.values[sector], candidates.versions[0].value);
            if !candidates.versions.iter().any(|version| version.value == value) {
                return Err(match candidates.has_been_read {
                    true => ReadAnomaly::SnapshotChanged { value, expected },
                    false => ReadAnomaly::Stale { value, expected },
                });
            }
            candidates.has_been_read = true;
            candidates.versions.retain(|version| version.value == value);
            let (start, end) = candidates.versions.iter().fold((NEVER, 0), |span, version| {
                (span.0.min(version.id.0), span.1.max(version.obsolete_at))
            });
            let conflict = (start > self.latest_cut.0)
                .then_some(self.latest_cut.1)
                .or((end < self.earliest_cut.0).then_some(self.earliest_cut.1));
            if let Some(other_block) = conflict.filter(|_| !self.allows_rollback) {
                return Err(ReadAnomaly::InconsistentSnapshot { value, other_block });
            }
            self.earliest_cut = self.earliest_cut.max((start, block_index));
            self.latest_cut = self.latest_cut.min((end, block_index));
        }
        Ok(())
    }
}
