//! Index objects (entry pages, run descriptors and slot bitmaps): immutable envelopes in one or
//! more pages of the index files.

use bytes::Bytes;
use pipevol_protocol::{BLOCK_SIZE, Checksum};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Result;
use crate::context::Context;
use crate::directory::{AbsentFile, await_all};
use crate::disk::FileKind;
use crate::envelope::{HEADER_BYTES, Structure};
use crate::scheduler::Completion;
use crate::slot::{Slot, WriteBatch};
use crate::stored::StoredChecksum;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ObjectRef {
    /// The bitmap of the largest segment has five.
    pub pages: SmallVec<[Slot; 6]>,
    /// The envelope's checksum, which tells the object from an earlier one in the same pages.
    #[serde(with = "StoredChecksum")]
    pub checksum: Checksum,
}

/// Writes objects to free pages, with at most two groups of writes in flight.
pub struct ObjectWriter<'a> {
    context: &'a Context,
    batch: WriteBatch,
    batched_page_count: usize,
    in_flight: Vec<Completion<'a>>,
}

impl<'a> ObjectWriter<'a> {
    pub fn new(context: &'a Context) -> Self {
        Self { context, batch: WriteBatch::default(), batched_page_count: 0, in_flight: Vec::new() }
    }

    /// `buffer` is an envelope that is not sealed yet.
    pub fn add_object(&mut self, structure: Structure, mut buffer: Vec<u8>) -> ObjectRef {
        let payload_range = HEADER_BYTES..buffer.len();
        let checksum = structure.seal_envelope(&mut buffer);
        buffer.resize(buffer.len().next_multiple_of(BLOCK_SIZE), 0);
        let mut buffer = Bytes::from(buffer.into_boxed_slice());
        let payload = buffer.slice(payload_range);
        let mut pages = SmallVec::new();
        while !buffer.is_empty() {
            let page = self.context.pages.borrow_mut().allocate_page(&self.context.tuning);
            self.batch.add_write(page, buffer.split_to(BLOCK_SIZE));
            pages.push(page);
        }
        self.batched_page_count += pages.len();
        self.context.cache.insert_object(structure, pages[0], checksum, payload);
        ObjectRef { pages, checksum }
    }

    pub async fn flush_if_full(&mut self) -> Result<()> {
        if self.batched_page_count >= self.context.tuning.window_pages {
            self.start_writes().await?;
        }
        Ok(())
    }

    pub async fn finish_writes(mut self) -> Result<()> {
        self.start_writes().await?;
        self.start_writes().await
    }

    /// Starts the batched writes, and awaits the previous group.
    async fn start_writes(&mut self) -> Result<()> {
        let directory = self.context.directory();
        let writes = self.batch.drain_writes(FileKind::Index);
        let started = writes.map(|(_, write)| directory.start_request(write)).collect();
        self.batched_page_count = 0;
        await_all("write index", std::mem::replace(&mut self.in_flight, started), AbsentFile::Fail)
            .await
    }
}
