//! Decodes the parts of format version 2 that differ from the current version.

use std::ops::Range;

use pipevol_protocol::Sequence;
use serde::Deserialize;

use super::state::{StoredPosition, StoredRebuildProgress};
use super::{StoredFence, StoredLineage, StoredState};
use crate::envelope::Structure;
use crate::index::Block;
use crate::index::object::ObjectRef;
use crate::log::record::LogOperation;
use crate::{Result, index, manifest};

pub const VERSION: u32 = 2;
const RESET_DISCRIMINANT: u8 = 4;
const SET_LINEAGE_DISCRIMINANT: u8 = 5;

#[derive(Deserialize)]
struct Lineage {
    epoch_ends: Vec<StoredPosition>,
    rebuild: Option<StoredRebuildProgress>,
    _set_version: u64,
}

impl From<Lineage> for StoredLineage {
    fn from(Lineage { epoch_ends, rebuild, .. }: Lineage) -> Self {
        Self { epoch_ends, has_diverged: rebuild.is_some(), rebuild }
    }
}

impl From<StoredState<Lineage>> for StoredState {
    fn from(StoredState { position, catalog, lineage }: StoredState<Lineage>) -> Self {
        Self { position, catalog, lineage: lineage.into() }
    }
}

#[derive(Deserialize)]
pub struct ManifestHeader {
    state: StoredState<Lineage>,
    fence: StoredFence,
}

impl From<ManifestHeader> for manifest::ManifestHeader {
    fn from(ManifestHeader { state, fence }: ManifestHeader) -> Self {
        Self {
            state: state.into(),
            fence,
            record_copy: Default::default(),
            damage: Default::default(),
        }
    }
}

#[derive(Deserialize)]
struct Run {
    descriptor: ObjectRef,
    entry_count: u64,
    zero_count: u64,
    is_multi_version: bool,
    highest_stamp: u64,
}

#[derive(Deserialize)]
pub struct Partition {
    range: Range<Block>,
    runs: Vec<Run>,
    floor_stamp: u64,
    needs_sweep: bool,
}

impl From<Partition> for index::Partition {
    fn from(Partition { range, runs, floor_stamp, needs_sweep }: Partition) -> Self {
        let runs = runs.into_iter().map(|run| index::run::Run {
            descriptor: run.descriptor,
            blocks: range.clone(),
            entry_count: run.entry_count,
            zero_count: run.zero_count,
            is_multi_version: run.is_multi_version,
            highest_stamp: Sequence(run.highest_stamp),
        });
        Self { runs: runs.collect(), range, floor_stamp: Sequence(floor_stamp), needs_sweep }
    }
}

/// Decodes one operation from the start of `payload`, and advances `payload` past it.
pub fn take_operation(payload: &mut &[u8]) -> Result<LogOperation> {
    let structure = Structure::LogRecord;
    match payload.first() {
        Some(&RESET_DISCRIMINANT) => {
            let (_, state): (u8, StoredState<Lineage>) = structure.take_value(payload)?;
            Ok(LogOperation::Reset(Box::new(state.into())))
        }
        Some(&SET_LINEAGE_DISCRIMINANT) => {
            let (_, lineage): (u8, Lineage) = structure.take_value(payload)?;
            Ok(LogOperation::SetLineage(Box::new(lineage.into())))
        }
        _ => structure.take_value(payload),
    }
}
