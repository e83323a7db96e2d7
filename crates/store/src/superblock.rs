//! The superblock: one sector, rewritten in place, that commits checkpoints and holds the durable
//! marker. It is outside the log, so a truncated log cannot pass for a shorter one.

use pipevol_protocol::{Checksum, ShardKey};
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::context::Context;
use crate::directory::{Directory, build_io_error};
use crate::disk::{DiskOperation, DiskOutput, FileId, FileInfo, FileKind};
use crate::envelope::{Structure, append_value, start_envelope};
use crate::journal::request::{Incarnation, JournalOperation, JournalRequest, JournalTail};
use crate::log::record::LogPosition;
use crate::manifest::ManifestRef;
use crate::stored::{StoredChecksum, StoredKey};

pub const SUPERBLOCK_FILE: FileId = FileId { kind: FileKind::Manifest, number: 0 };
/// A disk writes one sector atomically.
const SECTOR_BYTES: usize = 512;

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
        let has_other_files = files.iter().any(|info| info.file != SUPERBLOCK_FILE);
        Self::read_sector(directory, key, has_other_files).await
    }

    pub async fn read_sector(
        directory: Directory<'_>,
        key: ShardKey,
        has_other_files: bool,
    ) -> Result<Option<Self>> {
        let bytes = directory.read_file(SUPERBLOCK_FILE, 0, SECTOR_BYTES).await?;
        // The superblock is durable before any other file is created.
        if !has_other_files && bytes.iter().all(|byte| *byte == 0) {
            return Ok(None);
        }
        let structure = Structure::Superblock;
        let mut payload = structure.open_envelope(&bytes)?.payload;
        let (stored_key, mut superblock): (StoredKey, Self) = structure.take_value(&mut payload)?;
        if !payload.is_empty() {
            superblock.incarnation = structure.take_value(&mut payload)?;
        }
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

    pub async fn write_durably(self, directory: Directory<'_>, key: ShardKey) -> Result<()> {
        let mut buffer = start_envelope(SECTOR_BYTES);
        append_value(&mut buffer, &(StoredKey::from(key), self, self.incarnation));
        Structure::Superblock.seal_envelope(&mut buffer);
        buffer.resize(SECTOR_BYTES, 0);
        directory.write_file(SUPERBLOCK_FILE, buffer).await?;
        directory.sync_files(&[SUPERBLOCK_FILE]).await
    }
}

/// Leaves only an `Incomplete` superblock in the directory whose listing is `files`.
pub async fn clear_directory(
    directory: Directory<'_>,
    key: ShardKey,
    files: &[FileInfo],
) -> Result<()> {
    Superblock::default().write_durably(directory, key).await?;
    let others = files.iter().map(|info| info.file).filter(|file| *file != SUPERBLOCK_FILE);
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
    /// Whether the superblock has been synced since the store opened.
    pub fn has_been_saved(&self) -> bool {
        self.synced.status == StoreStatus::Complete
    }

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
