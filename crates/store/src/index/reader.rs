//! Reads index objects from the index cache, the page cache or the device, whichever has them intact.

use bytes::Bytes;
use pipevol_protocol::BLOCK_SIZE;
use smallvec::SmallVec;

use super::Block;
use super::object::ObjectRef;
use super::run::Descriptor;
use crate::Result;
use crate::consistency::is_valid_descriptor;
use crate::context::Context;
use crate::damage::{READ_RETRY_COUNT, prepare_read_retry};
use crate::directory::{ReadResult, ReadSource};
use crate::disk::{DiskError, FileKind};
use crate::envelope::Structure;
use crate::scheduler::join_all;
use crate::slot::read_slots;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ReadPolicy {
    Query,
    /// Reads the device first, so that it finds damage behind a cached copy.
    Scrub,
    /// Repeats a failed read for about 10 s, because a failure removes the object from the index.
    Checkpoint,
    /// Reports no damage. For retained runs, which no checkpoint rewrites, and for a read that a merge repeats.
    Retained,
}

#[derive(Clone, PartialEq, Eq)]
pub enum ObjectError {
    Corrupt,
    Unreadable(DiskError),
}

pub type Payload = std::result::Result<Bytes, ObjectError>;
pub type Payloads = SmallVec<[Payload; 3]>;

#[derive(Clone, Copy)]
pub struct ObjectReader<'a> {
    pub context: &'a Context,
    pub policy: ReadPolicy,
    /// A block of the partition that the objects belong to. Slot bitmaps belong to none.
    pub block: Option<Block>,
}

impl ObjectReader<'_> {
    /// The objects that are not cached are read concurrently.
    pub async fn read_objects(
        self,
        structure: Structure,
        objects: impl Iterator<Item = ObjectRef>,
    ) -> Result<Payloads> {
        let (mut payloads, mut misses) = (Payloads::new(), Vec::new());
        for (index, object) in objects.enumerate() {
            let cached = match self.policy {
                ReadPolicy::Scrub => None,
                _ => self.context.cache.get_object(object.pages[0], object.checksum),
            };
            if cached.is_none() {
                misses.push((index, object));
            }
            payloads.push(Ok(cached.unwrap_or_default()));
        }
        if !misses.is_empty() {
            Box::pin(self.load_objects(structure, &misses, &mut payloads)).await?;
        }
        Ok(payloads)
    }

    /// Asks the next checkpoint to rewrite the objects. A running one handles its own errors.
    pub fn report_error(self, error: &ObjectError) {
        if self.policy == ReadPolicy::Retained {
            return;
        }
        let tracker = &mut *self.context.damage.borrow_mut();
        tracker.has_uncounted_damage |= *error == ObjectError::Corrupt;
        if self.policy != ReadPolicy::Checkpoint {
            tracker.suspects.blocks.extend(self.block);
            tracker.suspects.has_bitmap |= self.block.is_none();
        }
    }

    async fn load_objects(
        self,
        structure: Structure,
        misses: &[(usize, ObjectRef)],
        payloads: &mut [Payload],
    ) -> Result<()> {
        let slots: Vec<_> = misses.iter().flat_map(|miss| miss.1.pages.iter().copied()).collect();
        let [source, _] = self.list_sources();
        let pages = read_slots(self.context.directory(), FileKind::Index, &slots, source).await;
        let (mut pages, mut recoveries) = (&pages[..], Vec::new());
        for (index, object) in misses {
            let own_pages = pages.split_off(..object.pages.len()).expect("each slot has a result");
            match verify_object(structure, object, own_pages) {
                Ok(payload) => {
                    if self.policy != ReadPolicy::Scrub {
                        self.context.cache.insert_object(
                            structure,
                            object.pages[0],
                            object.checksum,
                            payload.clone(),
                        );
                    }
                    payloads[*index] = Ok(payload);
                }
                Err(error) => recoveries.push(async move {
                    Ok((*index, self.recover_object(structure, object, error).await?))
                }),
            }
        }
        for (index, payload) in join_all(recoveries).await? {
            payloads[index] = payload;
        }
        Ok(())
    }

    /// Tries the other copies of `object`, after the first source has given `error`.
    async fn recover_object(
        self,
        structure: Structure,
        object: &ObjectRef,
        error: ObjectError,
    ) -> Result<Payload> {
        let (context, [_, source]) = (self.context, self.list_sources());
        let read_object = async |source| {
            let pages = read_slots(context.directory(), FileKind::Index, &object.pages, source);
            verify_object(structure, object, &pages.await)
        };
        let cached = (context.cache.get_object(object.pages[0], object.checksum))
            .or_else(|| context.damage.borrow().get_intact_copy(object.checksum));
        let mut payload = match cached {
            Some(payload) => Ok(payload),
            None => read_object(source).await,
        };
        let retry_count = if self.policy == ReadPolicy::Checkpoint { READ_RETRY_COUNT } else { 0 };
        for retry_number in 1..=retry_count {
            let Err(ObjectError::Unreadable(error)) = &payload else { break };
            prepare_read_retry(context, error, 2 * retry_number).await?;
            payload = read_object(ReadSource::Device).await;
        }
        if payload.is_err() || error == ObjectError::Corrupt || self.policy == ReadPolicy::Scrub {
            self.report_error(&error);
            if let Ok(payload) = &payload
                && self.policy != ReadPolicy::Retained
            {
                context.damage.borrow_mut().keep_intact_copy(object.checksum, payload.clone());
            }
        }
        Ok(payload)
    }

    fn list_sources(self) -> [ReadSource; 2] {
        match self.policy {
            ReadPolicy::Scrub => [ReadSource::Device, ReadSource::PageCache],
            _ => [ReadSource::PageCache, ReadSource::Device],
        }
    }
}

fn verify_object(
    structure: Structure,
    object: &ObjectRef,
    pages: &[ReadResult<Option<Bytes>>],
) -> Payload {
    // The copy keeps the cache from pinning the driver's buffer.
    let mut buffer = Vec::with_capacity(pages.len() * BLOCK_SIZE);
    for page in pages {
        let page = page.as_ref().map_err(|error| ObjectError::Unreadable(error.clone()))?;
        buffer.extend_from_slice(page.as_deref().unwrap_or_default());
    }
    let buffer = Bytes::from(buffer);
    let envelope = structure.open_envelope(&buffer).map_err(|_| ObjectError::Corrupt)?;
    let is_valid = envelope.checksum == object.checksum
        && (structure != Structure::RunDescriptor
            || Descriptor::parse(envelope.payload).is_some_and(is_valid_descriptor));
    is_valid.then(|| buffer.slice_ref(envelope.payload)).ok_or(ObjectError::Corrupt)
}
