//! The replication state in manifests and log records.

use pipevol_protocol::{
    Branch, Catalog, CatalogChange, Epoch, Fence, Generation, IntentId, Lineage, OwnerId, Position,
    RebuildMarker, Sequence, ShardState, SnapshotId,
};
use serde::{Deserialize, Serialize};

use super::StoredId;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredPosition {
    epoch: u64,
    sequence: u64,
}

impl From<Position> for StoredPosition {
    fn from(Position { epoch, sequence }: Position) -> Self {
        Self { epoch: epoch.0, sequence: sequence.0 }
    }
}

impl From<StoredPosition> for Position {
    fn from(StoredPosition { epoch, sequence }: StoredPosition) -> Self {
        Self { epoch: Epoch(epoch), sequence: Sequence(sequence) }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StoredFence {
    epoch: u64,
    owner: StoredId,
}

impl From<Fence> for StoredFence {
    fn from(Fence { epoch, owner }: Fence) -> Self {
        Self { epoch: epoch.0, owner: StoredId(owner.0) }
    }
}

impl From<StoredFence> for Fence {
    fn from(StoredFence { epoch, owner }: StoredFence) -> Self {
        Self { epoch: Epoch(epoch), owner: OwnerId(owner.0) }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredCatalog {
    head: u32,
    /// The id and the generation of each.
    snapshots: Vec<(u64, u32)>,
    /// The first generation and the parent of each.
    branches: Vec<(u32, u32)>,
    changed_at: u64,
    completed_intent: u64,
}

impl From<Catalog> for StoredCatalog {
    fn from(Catalog { head, snapshots, branches, changed_at, completed_intent }: Catalog) -> Self {
        Self {
            head: head.0,
            snapshots: snapshots.iter().map(|(id, generation)| (id.0, generation.0)).collect(),
            branches: branches.iter().map(|branch| (branch.first.0, branch.parent.0)).collect(),
            changed_at: changed_at.0,
            completed_intent: completed_intent.0,
        }
    }
}

impl From<StoredCatalog> for Catalog {
    fn from(stored: StoredCatalog) -> Self {
        let to_snapshot = |(id, generation)| (SnapshotId(id), Generation(generation));
        let to_branch =
            |(first, parent)| Branch { first: Generation(first), parent: Generation(parent) };
        Self {
            head: Generation(stored.head),
            snapshots: stored.snapshots.into_iter().map(to_snapshot).collect(),
            branches: stored.branches.into_iter().map(to_branch).collect(),
            changed_at: Sequence(stored.changed_at),
            completed_intent: IntentId(stored.completed_intent),
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum StoredCatalogChange {
    CreateSnapshot(u64),
    DeleteSnapshot(u64),
    Revert(u64),
    AdvanceHead(u32),
    CompleteIntent(u64),
}

impl From<CatalogChange> for StoredCatalogChange {
    fn from(change: CatalogChange) -> Self {
        match change {
            CatalogChange::CreateSnapshot(id) => Self::CreateSnapshot(id.0),
            CatalogChange::DeleteSnapshot(id) => Self::DeleteSnapshot(id.0),
            CatalogChange::Revert(id) => Self::Revert(id.0),
            CatalogChange::AdvanceHead(head) => Self::AdvanceHead(head.0),
            CatalogChange::CompleteIntent(id) => Self::CompleteIntent(id.0),
        }
    }
}

impl From<StoredCatalogChange> for CatalogChange {
    fn from(stored: StoredCatalogChange) -> Self {
        match stored {
            StoredCatalogChange::CreateSnapshot(id) => Self::CreateSnapshot(SnapshotId(id)),
            StoredCatalogChange::DeleteSnapshot(id) => Self::DeleteSnapshot(SnapshotId(id)),
            StoredCatalogChange::Revert(id) => Self::Revert(SnapshotId(id)),
            StoredCatalogChange::AdvanceHead(head) => Self::AdvanceHead(Generation(head)),
            StoredCatalogChange::CompleteIntent(id) => Self::CompleteIntent(IntentId(id)),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredRebuildProgress {
    last_complete: StoredPosition,
    cursor: u64,
    earlier_cursors: Vec<(u64, StoredPosition)>,
    first_incomplete_generation: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredLineage {
    pub(super) epoch_ends: Vec<StoredPosition>,
    pub(super) rebuild: Option<StoredRebuildProgress>,
    pub(super) has_diverged: bool,
}

fn convert_cursors<T, U: From<T>>(cursors: Vec<(u64, T)>) -> Vec<(u64, U)> {
    cursors.into_iter().map(|(block, position)| (block, position.into())).collect()
}

impl From<Lineage> for StoredLineage {
    fn from(Lineage { epoch_ends, rebuild }: Lineage) -> Self {
        Self {
            epoch_ends: epoch_ends.into_iter().map(Into::into).collect(),
            has_diverged: rebuild.as_ref().is_some_and(|marker| marker.has_diverged),
            rebuild: rebuild.map(|marker| StoredRebuildProgress {
                last_complete: marker.last_complete.into(),
                cursor: marker.cursor,
                earlier_cursors: convert_cursors(marker.earlier_cursors),
                first_incomplete_generation: marker.first_incomplete_generation.0,
            }),
        }
    }
}

impl From<StoredLineage> for Lineage {
    fn from(StoredLineage { epoch_ends, rebuild, has_diverged }: StoredLineage) -> Self {
        Self {
            epoch_ends: epoch_ends.into_iter().map(Into::into).collect(),
            rebuild: rebuild.map(|progress| RebuildMarker {
                last_complete: progress.last_complete.into(),
                cursor: progress.cursor,
                earlier_cursors: convert_cursors(progress.earlier_cursors),
                first_incomplete_generation: Generation(progress.first_incomplete_generation),
                has_diverged,
            }),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredState<L = StoredLineage> {
    pub(super) position: StoredPosition,
    pub(super) catalog: StoredCatalog,
    pub(super) lineage: L,
}

impl From<ShardState> for StoredState {
    fn from(ShardState { position, catalog, lineage }: ShardState) -> Self {
        Self { position: position.into(), catalog: catalog.into(), lineage: lineage.into() }
    }
}

impl From<StoredState> for ShardState {
    fn from(StoredState { position, catalog, lineage }: StoredState) -> Self {
        Self { position: position.into(), catalog: catalog.into(), lineage: lineage.into() }
    }
}
