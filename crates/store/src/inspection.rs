//! Reads the fence and the record copy of a store that is not open.

use std::cell::RefCell;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use pipevol_protocol::{Fence, Position, ShardKey, ShardState, StoreError, StoreSummary};

use crate::Result;
use crate::consistency::check_superblock;
use crate::directory::Directory;
use crate::disk::{DiskRequest, DiskRequestId, DiskResult};
use crate::log::reader::LogReader;
use crate::log::record::{LogOperation, get_log_files};
use crate::manifest::{StoreMetadata, get_manifest_files, read_manifest};
use crate::scheduler::Scheduler;
use crate::superblock::{SUPERBLOCK_FILES, Superblock};

/// Reads the superblock, the manifest and the log, one request at a time. It changes no file and
/// creates no directory, so it needs no lock and can be dropped at any point. It also releases the
/// store's obsolete journal entries, so it must be dropped before the store is opened.
pub struct Inspection {
    scheduler: Rc<Scheduler>,
    task: Pin<Box<dyn Future<Output = Result<StoreSummary>>>>,
}

// SAFETY: the only other reference to `scheduler` is in `task`, and no method returns either.
#[allow(unsafe_code)]
unsafe impl Send for Inspection {}

pub enum InspectionStep {
    Request(DiskRequest),
    Finished(Result<StoreSummary>),
}

impl Inspection {
    /// A store whose log ends before `durable_witness` is reported as rolled back.
    pub fn new(key: ShardKey, durable_witness: Position) -> Self {
        let scheduler = Rc::new(Scheduler::default());
        scheduler.start_slice(usize::MAX);
        let task = Box::pin(inspect_directory(scheduler.clone(), key, durable_witness));
        Self { scheduler, task }
    }

    /// Call this once at the start and once after each completion, until it returns `Finished`.
    pub fn advance(&mut self) -> InspectionStep {
        match self.task.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(result) => InspectionStep::Finished(result),
            Poll::Pending => InspectionStep::Request(
                self.scheduler.pop_request().expect("the task waits only for the disk"),
            ),
        }
    }

    pub fn handle_disk_completion(&mut self, id: DiskRequestId, result: DiskResult) {
        self.scheduler.deliver_result(id, result);
    }
}

async fn inspect_directory(
    scheduler: Rc<Scheduler>,
    key: ShardKey,
    durable_witness: Position,
) -> Result<StoreSummary> {
    let durable_names = &RefCell::default();
    let directory = Directory {
        scheduler: &scheduler,
        volume: key.volume,
        durable_names,
        has_bulk_reads: false,
    };
    match read_summary(directory, key, durable_witness).await {
        // A read of the superblock can be torn while a source writes it for a clone.
        Err(StoreError::Damaged(_)) => read_summary(directory, key, durable_witness).await,
        result => result,
    }
}

async fn read_summary(
    directory: Directory<'_>,
    key: ShardKey,
    durable_witness: Position,
) -> Result<StoreSummary> {
    // A listing would create the directory. Every complete store has a log or a manifest.
    let mut has_other_files = false;
    if directory
        .read_file(SUPERBLOCK_FILES[0], 0, 1)
        .await
        .unwrap_or_default()
        .iter()
        .all(|byte| *byte == 0)
    {
        for file in
            (0..2).flat_map(|number| [get_log_files(number), get_manifest_files(number)]).flatten()
        {
            has_other_files |= !directory.read_file(file, 0, 1).await?.is_empty();
        }
    }
    let Some(superblock) = Superblock::read_sector(directory, key, has_other_files).await? else {
        let is_rolled_back = durable_witness > Position::default();
        return Ok(StoreSummary { is_rolled_back, ..Default::default() });
    };
    check_superblock(&superblock)?;
    let StoreMetadata { mut fence, mut record_copy, state, .. } = match superblock.manifest {
        Some(manifest) => {
            read_manifest(directory, superblock.log_number, manifest).await?.0.metadata
        }
        None => StoreMetadata::default(),
    };
    let mut position = state.position;
    // Recovery may drop a record that follows torn data, but the commit that it names did happen.
    let mut reader =
        LogReader::new(directory, &superblock, superblock.load_journal_tail(directory).await?);
    while let Some(record) = reader.read_record().await? {
        for operation in record.operations {
            match operation {
                LogOperation::SetFence(stored) => fence = Fence::from(*stored),
                LogOperation::SetRecordCopy(bytes) => record_copy.0 = bytes,
                LogOperation::Write { .. }
                | LogOperation::Trim(_)
                | LogOperation::ChangeCatalog(_) => {
                    position.sequence = position.sequence.successor();
                }
                LogOperation::Reset(state) => position = ShardState::from(*state).position,
                _ => {}
            }
        }
    }
    let is_rolled_back = superblock.is_rolled_back
        || reader.position < reader.durable_marker
        || position < durable_witness;
    Ok(StoreSummary { fence_epoch: fence.epoch, record_copy, is_rolled_back, has_live_link: false })
}
