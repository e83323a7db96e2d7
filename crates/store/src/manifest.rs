//! The manifest: the state of a store at a checkpoint. Two pairs of files alternate to hold it.

use bytes::Bytes;
use pipevol_protocol::{Checksum, EncodedRecordCopy, Fence, ShardState};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::consistency::{
    check_index, check_lost_ranges, check_retained_repairs, check_retained_runs, check_state,
};
use crate::directory::Directory;
use crate::disk::{FileCopies, FileId, FileKind};
use crate::envelope::{OpenedEnvelope, Structure, append_value, start_envelope};
use crate::index::lost::DamageRecord;
use crate::index::{BLOCK_LIMIT, Index};
use crate::scheduler::Scheduler;
use crate::stored::{StoredChecksum, StoredFence, StoredState, version2};

const ITEM_COST_NS: usize = 500;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestRef {
    pub size_bytes: u64,
    #[serde(with = "StoredChecksum")]
    checksum: Checksum,
}

/// The replication state that a store persists.
#[derive(Clone, Debug, Default)]
pub struct StoreMetadata {
    pub state: ShardState,
    pub fence: Fence,
    pub record_copy: EncodedRecordCopy,
}

/// The part of a manifest before the index.
#[derive(Serialize, Deserialize)]
pub struct ManifestHeader {
    pub state: StoredState,
    pub fence: StoredFence,
    pub record_copy: Bytes,
    pub damage: DamageRecord,
}

#[derive(Default)]
pub struct Manifest {
    pub metadata: StoreMetadata,
    pub damage: DamageRecord,
    pub index: Index,
}

/// The files of the manifest that precedes log `log_number`.
pub fn get_manifest_files(log_number: u64) -> FileCopies {
    [1, 4].map(|first| FileId { kind: FileKind::Manifest, number: first + log_number % 2 })
}

/// Writes the manifest, and does not sync it.
pub async fn write_manifest(
    directory: Directory<'_>,
    log_number: u64,
    Manifest { metadata, damage, index }: &Manifest,
) -> Result<ManifestRef> {
    let mut buffer = start_envelope(1024 + index.estimate_memory_bytes() as usize);
    let header = ManifestHeader {
        state: metadata.state.clone().into(),
        fence: metadata.fence.into(),
        record_copy: metadata.record_copy.0.clone(),
        damage: damage.clone(),
    };
    append_value(&mut buffer, &header);
    append_items(directory.scheduler, &mut buffer, &index.partitions).await;
    append_items(directory.scheduler, &mut buffer, &index.segments).await;
    append_items(directory.scheduler, &mut buffer, &index.used_pages).await;
    if index.has_retained_space {
        append_items(directory.scheduler, &mut buffer, &damage.retained).await;
    }
    if damage.count_retained_repairs() > 0 {
        damage.retained.iter().for_each(|runs| append_value(&mut buffer, &runs.repairs));
    }
    let checksum = Structure::Manifest.seal_envelope(&mut buffer);
    let size_bytes = buffer.len() as u64;
    directory.write_blocks(&get_manifest_files(log_number), 0, buffer).await?;
    Ok(ManifestRef { size_bytes, checksum })
}

/// Also returns whether both copies are intact.
pub async fn read_manifest(
    directory: Directory<'_>,
    log_number: u64,
    manifest: ManifestRef,
) -> Result<(Manifest, bool)> {
    let structure = Structure::Manifest;
    let verify = |bytes: &[u8]| match structure.open_envelope(bytes)?.checksum == manifest.checksum
    {
        true => Ok(()),
        false => Err(structure.build_damage_error("is not the committed one")),
    };
    let (files, length) = (get_manifest_files(log_number), manifest.size_bytes as usize);
    let (bytes, second_copy) = directory.read_copies(files, length, verify).await?;
    let OpenedEnvelope { mut payload, version, .. } = structure.open_envelope(&bytes)?;
    let (header, partitions) = if version == version2::VERSION {
        let header: version2::ManifestHeader = structure.take_value(&mut payload)?;
        let partitions: Vec<version2::Partition> =
            take_items(directory.scheduler, &mut payload).await?;
        (header.into(), partitions.into_iter().map(Into::into).collect())
    } else {
        (structure.take_value(&mut payload)?, take_items(directory.scheduler, &mut payload).await?)
    };
    let ManifestHeader { state, fence, record_copy, mut damage } = header;
    let metadata = StoreMetadata {
        state: state.into(),
        fence: fence.into(),
        record_copy: EncodedRecordCopy(record_copy),
    };
    check_state(structure, &metadata.state)?;
    check_lost_ranges(structure, &damage.lost_ranges, &(0..BLOCK_LIMIT))?;
    let index = Index {
        partitions,
        segments: take_items(directory.scheduler, &mut payload).await?,
        used_pages: take_items(directory.scheduler, &mut payload).await?,
        has_retained_space: !payload.is_empty(),
    };
    check_index(&index)?;
    if index.has_retained_space {
        damage.retained = take_items(directory.scheduler, &mut payload).await?;
        damage.retained.iter().try_for_each(|runs| check_retained_runs(structure, runs))?;
    }
    if !payload.is_empty() {
        for runs in &mut damage.retained {
            runs.repairs = structure.take_value(&mut payload)?;
            check_retained_repairs(structure, &runs.repairs)?;
        }
    }
    Ok((Manifest { metadata, damage, index }, second_copy.is_some()))
}

/// Encodes a list in slices, because a 4 TiB store has tens of thousands of items.
async fn append_items(scheduler: &Scheduler, buffer: &mut Vec<u8>, items: &[impl Serialize]) {
    append_value(buffer, &items.len());
    for item in items {
        append_value(buffer, item);
        scheduler.charge_work(ITEM_COST_NS).await;
    }
}

async fn take_items<T: DeserializeOwned>(
    scheduler: &Scheduler,
    payload: &mut &[u8],
) -> Result<Vec<T>> {
    let item_count: usize = Structure::Manifest.take_value(payload)?;
    let mut items = Vec::with_capacity(item_count.min(payload.len()));
    for _ in 0..item_count {
        items.push(Structure::Manifest.take_value(payload)?);
        scheduler.charge_work(ITEM_COST_NS).await;
    }
    Ok(items)
}
