//! The superblock: one sector, rewritten in place in two files, that commits checkpoints and holds the durable
//! marker. It is outside the log, so a truncated log cannot pass for a shorter one.

use std::cell::Cell;

use pipevol_protocol::{BLOCK_SIZE, Checksum, ShardKey, StoreError};
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::context::Context;
use crate::directory::{Directory, ReadSource, build_io_error};
use crate::disk::{DiskOperation, DiskOutput, FileCopies, FileId, FileInfo, FileKind};
use crate::envelope::{Structure, append_value, start_envelope};
use crate::journal::request::{
    Incarnation, JournalId, JournalOperation, JournalRequest, JournalTail,
};
use crate::log::record::LogPosition;
use crate::manifest::ManifestRef;
use crate::stored::{StoredChecksum, StoredKey};

/// They differ only after an unfinished write, and then either is valid.
pub const SUPERBLOCK_FILES: FileCopies = [
    FileId { kind: FileKind::Manifest, number: 0 },
    FileId { kind: FileKind::Manifest, number: 3 },
];
/// A disk writes one sector atomically.
const SECTOR_BYTES: usize = 512;

/// Random, and replaced when a store opens without the witness that has this id. A witness that has missed
/// a run of the store, as on a host to which a disk returns, therefore proves nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessId(#[serde(with = "postcard::fixint::le")] pub u64);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoreStatus {
    /// The directory holds the remains of an unfinished clone or discard, and no store.
    #[default]
    Incomplete,
    Complete,
    /// Complete, with a bad index object. Only format version 2 writes it.
    Damaged,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Superblock {
    pub status: StoreStatus,
    /// `None` until the first checkpoint.
    pub manifest: Option<ManifestRef>,
    /// The log that follows the manifest, and the checksum that its first record refers to.
    pub log_number: u64,
    #[serde(with = "StoredChecksum")]
    pub log_checksum: Checksum,
    /// The records below this position, and their data, are on stable storage in the store's own files.
    pub durable_marker: LogPosition,
    /// It follows the other fields, from format version 4 on.
    #[serde(skip)]
    pub incarnation: Incarnation,
    /// The journal that may have flushed records. This field and the rest follow from format version 5 on.
    #[serde(skip)]
    pub journal: Option<JournalId>,
    /// The index is wrong without the lost ranges that the log records below this position.
    #[serde(skip)]
    pub min_log_end: LogPosition,
    /// The store has lost flushed records, and no controller has made it complete since.
    #[serde(skip)]
    pub is_rolled_back: bool,
    #[serde(skip)]
    pub witness_id: WitnessId,
}

impl Superblock {
    /// Returns `None` if the directory, whose listing is `files`, holds no store.
    pub async fn read_from(
        directory: Directory<'_>,
        key: ShardKey,
        files: &[FileInfo],
    ) -> Result<Option<Self>> {
        if files.is_empty() {
            return Ok(None);
        }
        let has_other_files = files.iter().any(|info| !SUPERBLOCK_FILES.contains(&info.file));
        Self::read_sector(directory, key, has_other_files).await
    }

    pub async fn read_sector(
        directory: Directory<'_>,
        key: ShardKey,
        has_other_files: bool,
    ) -> Result<Option<Self>> {
        let structure = Structure::Superblock;
        let has_blank_copy = Cell::new(false);
        let verify = |bytes: &[u8]| {
            has_blank_copy.update(|is_blank| is_blank || bytes.iter().all(|byte| *byte == 0));
            structure.open_envelope(bytes).map(drop)
        };
        let (bytes, other) =
            match directory.read_copies(SUPERBLOCK_FILES, SECTOR_BYTES, verify).await {
                // Both copies are durable before any other file is created.
                Err(StoreError::Damaged(_)) if !has_other_files && has_blank_copy.get() => {
                    return Ok(None);
                }
                result => result?,
            };
        let first = Self::decode(&bytes, key)?;
        let second = other.and_then(|bytes| Self::decode(&bytes, key).ok()?);
        // The first copy is behind if an old version has replaced it, or in a discard that has removed nothing yet.
        let get_progress =
            |copy: Option<Self>| copy.map(|copy| (copy.log_number, copy.durable_marker));
        Ok(if get_progress(second) > get_progress(first) { second } else { first })
    }

    fn decode(bytes: &[u8], key: ShardKey) -> Result<Option<Self>> {
        let structure = Structure::Superblock;
        let payload = &mut structure.open_envelope(bytes)?.payload;
        let (stored_key, mut superblock): (StoredKey, Self) = structure.take_value(payload)?;
        superblock.incarnation = structure.take_added_value(payload)?;
        let added: Option<_> = structure.take_added_value(payload)?;
        (superblock.journal, superblock.min_log_end, superblock.is_rolled_back) =
            added.unwrap_or((None, superblock.durable_marker, false));
        superblock.witness_id = structure.take_added_value(payload)?;
        if stored_key != key.into() {
            return Err(structure.build_damage_error(&format!("belongs to {stored_key}")));
        }
        Ok((superblock.status != StoreStatus::Incomplete).then_some(superblock))
    }

    pub fn build_journal_request(&self, operation: JournalOperation) -> DiskOperation {
        DiskOperation::Journal(Box::new(JournalRequest {
            incarnation: self.incarnation,
            operation,
        }))
    }

    /// It also releases the journal entries that this superblock makes obsolete.
    pub async fn load_journal_tail(&self, directory: Directory<'_>) -> Result<JournalTail> {
        let request =
            self.build_journal_request(JournalOperation::Load { start: self.durable_marker });
        match directory.start_request(request).await {
            Ok(DiskOutput::Tail(tail)) => Ok(*tail),
            Ok(_) => unreachable!("a load returns a tail"),
            Err(error) => Err(build_io_error("load journal", &error)),
        }
    }

    /// A power loss can leave a sector that was being written unreadable, so the copies take turns.
    pub async fn write_durably(self, directory: Directory<'_>, key: ShardKey) -> Result<()> {
        for file in SUPERBLOCK_FILES {
            self.write_copy(directory, key, file).await?;
        }
        Ok(())
    }

    /// Rewrites a copy that the device does not return, since [`crate::damage::probe_disk`] needs it.
    pub async fn repair_copies(self, directory: Directory<'_>, key: ShardKey) -> Result<()> {
        for file in SUPERBLOCK_FILES {
            if directory.start_read(file, 0, BLOCK_SIZE, ReadSource::Device).await.is_err() {
                self.write_copy(directory, key, file).await?;
            }
        }
        Ok(())
    }

    async fn write_copy(self, directory: Directory<'_>, key: ShardKey, file: FileId) -> Result<()> {
        let mut buffer = start_envelope(BLOCK_SIZE);
        let added = Some((self.journal, self.min_log_end, self.is_rolled_back));
        let key = StoredKey::from(key);
        append_value(&mut buffer, &(key, self, self.incarnation, added, self.witness_id));
        Structure::Superblock.seal_envelope(&mut buffer);
        directory.write_blocks(&[file], 0, buffer).await?;
        directory.sync_files(&[file]).await
    }
}

/// Leaves only an `Incomplete` superblock in the directory whose listing is `files`.
pub async fn clear_directory(
    directory: Directory<'_>,
    key: ShardKey,
    files: &[FileInfo],
) -> Result<()> {
    Superblock::default().write_durably(directory, key).await?;
    let others = files.iter().map(|info| info.file).filter(|file| !SUPERBLOCK_FILES.contains(file));
    directory.remove_files(&others.collect::<Vec<_>>()).await
}

/// The superblock of an open store. Tasks change `current`, and `is_locked` serializes its writes.
#[derive(Default)]
pub struct SuperblockWriter {
    pub current: Superblock,
    synced: Superblock,
    is_locked: bool,
}

impl SuperblockWriter {
    pub fn get_synced_log_number(&self) -> u64 {
        self.synced.log_number
    }
}

pub async fn save_superblock(context: &Context) -> Result<()> {
    let writer = &context.superblock;
    context.scheduler.wait_until(|| !writer.borrow().is_locked).await;
    let SuperblockWriter { current, synced, .. } = *writer.borrow();
    if current == synced {
        return Ok(());
    }
    writer.borrow_mut().is_locked = true;
    // An error fails the store, so the lock is not needed again.
    current.write_durably(context.directory(), context.key).await?;
    writer.borrow_mut().synced = current;
    writer.borrow_mut().is_locked = false;
    context.scheduler.notify_change();
    Ok(())
}
