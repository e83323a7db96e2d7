//! Follows each damaged metadata file until the store has replaced its contents durably.

use std::collections::BTreeMap;

use pipevol_protocol::ShardKey;
use pipevol_store::disk::{DiskOperation, FileId, FileKind};
use pipevol_store::memory_disk::PendingRequest;

#[derive(Clone, Copy)]
enum RepairStep {
    Overwrite,
    SyncFile,
    SyncDirectory,
}

#[derive(Clone)]
struct Repair {
    next_step: RepairStep,
    /// The request that executes `next_step`. It has started after the previous step.
    request_id: Option<u64>,
    was_deleted: bool,
}

#[derive(Clone, Default)]
pub(super) struct DamagedCopies(BTreeMap<(ShardKey, FileId), Repair>);

impl DamagedCopies {
    pub fn record_damage(&mut self, key: ShardKey, file: FileId, is_deletion: bool) {
        let was_deleted =
            is_deletion || self.0.get(&(key, file)).is_some_and(|old| old.was_deleted);
        let repair = Repair { next_step: RepairStep::Overwrite, request_id: None, was_deleted };
        self.0.insert((key, file), repair);
    }

    /// Whether a file that may have the other copy of what `file` has is still damaged.
    pub fn contains_other_copy(&self, key: ShardKey, file: FileId) -> bool {
        let is_other_copy = |other: FileId| match file.kind {
            FileKind::Manifest => other.number.abs_diff(file.number) == 3,
            FileKind::Log => other.number.abs_diff(file.number) == 2,
            FileKind::Journal => true,
            FileKind::Index | FileKind::Segment => false,
        };
        self.0.keys().any(|&(other_key, other)| {
            (other_key, other.kind) == (key, file.kind) && is_other_copy(other)
        })
    }

    pub fn record_start(&mut self, request_id: u64, request: &PendingRequest) {
        for (&(_, damaged), repair) in self.0.iter_mut().filter(|((key, _), _)| *key == request.key)
        {
            let is_next_step = match (repair.next_step, &request.operation) {
                (
                    RepairStep::Overwrite,
                    DiskOperation::Write { file, offset: 0, .. }
                    | DiskOperation::WriteDurably { file, offset: 0, .. },
                )
                | (RepairStep::SyncFile, DiskOperation::Sync { file })
                | (_, DiskOperation::Remove { file }) => *file == damaged,
                (RepairStep::SyncDirectory, DiskOperation::SyncDirectory) => true,
                _ => false,
            };
            if is_next_step {
                repair.request_id = Some(request_id);
            }
        }
    }

    pub fn record_success(&mut self, request_id: u64, operation: &DiskOperation) {
        self.0.retain(|_, repair| {
            repair.next_step = match operation {
                _ if repair.request_id != Some(request_id) => repair.next_step,
                DiskOperation::Write { .. } => RepairStep::SyncFile,
                DiskOperation::Sync { .. } if repair.was_deleted => RepairStep::SyncDirectory,
                _ => return false,
            };
            true
        });
    }
}
