//! The memory budget of a process. Stores reserve what they cannot drop (memtables and partition
//! tables), and cached index objects fill the remainder.

use std::cell::RefCell;
use std::collections::{HashMap, VecDeque};
use std::fmt;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use foldhash::fast::FixedState;
use pipevol_protocol::Checksum;

use crate::envelope::Structure;
use crate::shared_reads::SharedReads;
use crate::slot::{SLOT_BYTES, Slot};

const MIN_MEMTABLE_BYTES: u64 = 64 << 10;
const OBJECT_OVERHEAD_BYTES: u64 = 192;
/// Every lookup in a partition needs its run descriptors, and only one of its 250 entry pages. A used
/// descriptor therefore survives this many eviction passes, and any other object one. See `journal/cold-index.md`.
const DESCRIPTOR_PASS_COUNT: u8 = 16;

/// Set in the owner of a shared file, and in no client's id.
const SHARED_OWNER_FLAG: u64 = 1 << 63;

/// The owner of an object's file, and the object's first slot.
type Key = (u64, Slot);

struct CachedObject {
    checksum: Checksum,
    payload: Bytes,
    is_descriptor: bool,
    /// The eviction passes that it survives without another use.
    remaining_pass_count: u8,
}

impl CachedObject {
    /// `payload` is a slice of a buffer of whole pages.
    fn new(structure: Structure, checksum: Checksum, payload: Bytes) -> Self {
        let is_descriptor = structure == Structure::RunDescriptor;
        // The descriptor of a delta fills only a part of its last page.
        let payload = if is_descriptor { Bytes::copy_from_slice(&payload) } else { payload };
        let remaining_pass_count = if is_descriptor { DESCRIPTOR_PASS_COUNT } else { 0 };
        Self { checksum, payload, is_descriptor, remaining_pass_count }
    }

    fn record_use(&mut self) {
        self.remaining_pass_count = if self.is_descriptor { DESCRIPTOR_PASS_COUNT } else { 1 };
    }

    fn get_memory_bytes(&self) -> u64 {
        let unit_bytes = if self.is_descriptor { 1 } else { SLOT_BYTES };
        (self.payload.len() as u64).next_multiple_of(unit_bytes) + OBJECT_OVERHEAD_BYTES
    }
}

/// A separately locked part of the cache, with weighted CLOCK eviction.
#[derive(Default)]
struct Stripe {
    objects: HashMap<Key, CachedObject, FixedState>,
    eviction_order: VecDeque<Key>,
    size_bytes: u64,
}

impl Stripe {
    fn evict_down_to(&mut self, limit_bytes: u64) {
        while self.size_bytes > limit_bytes
            && let Some(key) = self.eviction_order.pop_front()
            && let Some(object) = self.objects.get_mut(&key)
        {
            if object.remaining_pass_count > 0 {
                object.remaining_pass_count -= 1;
                self.eviction_order.push_back(key);
            } else {
                self.size_bytes -= object.get_memory_bytes();
                self.objects.remove(&key);
            }
        }
    }
}

struct Shared {
    budget_bytes: AtomicU64,
    reserved_bytes: AtomicU64,
    client_count: AtomicU64,
    next_client_id: AtomicU64,
    stripes: Vec<Mutex<Stripe>>,
    shared_reads: SharedReads,
}

impl Shared {
    fn lock_stripe(&self, selector: u64) -> MutexGuard<'_, Stripe> {
        let stripe = &self.stripes[selector as usize & (self.stripes.len() - 1)];
        stripe.lock().expect("no cache operation panics")
    }

    fn get_stripe_limit_bytes(&self) -> u64 {
        let budget_bytes = self.budget_bytes.load(Relaxed);
        budget_bytes.saturating_sub(self.reserved_bytes.load(Relaxed)) / self.stripes.len() as u64
    }
}

/// One memory budget for the indexes, memtables and allocators of all stores in a process.
#[derive(Clone)]
pub struct IndexCache(Arc<Shared>);

impl IndexCache {
    pub fn new(budget_bytes: u64) -> Self {
        let stripe_count = (budget_bytes >> 22).clamp(1, 64).next_power_of_two();
        let stripes = (0..stripe_count).map(|_| Mutex::default()).collect();
        let (reserved_bytes, client_count, next_client_id) = Default::default();
        Self(Arc::new(Shared {
            budget_bytes: budget_bytes.into(),
            reserved_bytes,
            client_count,
            next_client_id,
            stripes,
            shared_reads: SharedReads::default(),
        }))
    }

    /// A lower budget takes effect as objects are inserted.
    pub fn set_budget_bytes(&self, budget_bytes: u64) {
        self.0.budget_bytes.store(budget_bytes, Relaxed);
    }

    /// The part of the budget that is in use.
    pub fn get_used_bytes(&self) -> u64 {
        let selectors = 0..self.0.stripes.len() as u64;
        let cached_bytes: u64 = selectors.map(|index| self.0.lock_stripe(index).size_bytes).sum();
        cached_bytes + self.0.reserved_bytes.load(Relaxed)
    }
}

impl fmt::Debug for IndexCache {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "IndexCache({} bytes)", self.0.budget_bytes.load(Relaxed))
    }
}

/// One open store's access to the cache.
pub(crate) struct CacheClient {
    shared: Arc<Shared>,
    id: u64,
    /// By the number of an index file. Each file beyond the end is owned by `id`.
    file_owners: RefCell<Vec<u64>>,
}

impl CacheClient {
    pub fn new(IndexCache(shared): IndexCache) -> Self {
        shared.client_count.fetch_add(1, Relaxed);
        let id = shared.next_client_id.fetch_add(1, Relaxed);
        Self { id, shared, file_owners: RefCell::default() }
    }

    /// Unique among the stores that this process has opened.
    pub fn get_id(&self) -> u64 {
        self.id
    }

    pub fn get_shared_reads(&self) -> &SharedReads {
        &self.shared.shared_reads
    }

    /// Lets the stores that link the immutable index file `number` share its cached objects. They must also have
    /// the same [`crate::disk::FileInfo::identity`], because a tenant could forge the checksum of an object.
    pub fn set_shared_file(&self, number: usize, identity: Option<u64>) {
        let owners = &mut *self.file_owners.borrow_mut();
        owners.resize(owners.len().max(number + 1), self.id);
        owners[number] = identity.map_or(self.id, |identity| identity | SHARED_OWNER_FLAG);
    }

    fn lock_object(&self, slot: Slot) -> (Key, MutexGuard<'_, Stripe>) {
        let owner = self.file_owners.borrow().get(slot.file_number()).copied().unwrap_or(self.id);
        ((owner, slot), self.shared.lock_stripe(owner.wrapping_add(slot.0.into())))
    }

    pub fn get_object(&self, slot: Slot, checksum: Checksum) -> Option<Bytes> {
        self.inspect_object(slot, checksum, |payload| Some(payload.clone()))
    }

    /// Calls `inspect` with a cached payload. It runs under a lock, and must not use the cache.
    pub fn inspect_object<T>(
        &self,
        slot: Slot,
        checksum: Checksum,
        inspect: impl FnOnce(&Bytes) -> Option<T>,
    ) -> Option<T> {
        let (key, mut stripe) = self.lock_object(slot);
        let object = stripe.objects.get_mut(&key)?;
        object.record_use();
        (object.checksum == checksum).then_some(&object.payload).and_then(inspect)
    }

    pub fn insert_object(
        &self,
        structure: Structure,
        slot: Slot,
        checksum: Checksum,
        payload: Bytes,
    ) {
        let object = CachedObject::new(structure, checksum, payload);
        let (key, mut stripe) = self.lock_object(slot);
        stripe.size_bytes += object.get_memory_bytes();
        match stripe.objects.insert(key, object) {
            Some(replaced) => stripe.size_bytes -= replaced.get_memory_bytes(),
            None => stripe.eviction_order.push_back(key),
        }
        stripe.evict_down_to(self.shared.get_stripe_limit_bytes());
    }

    pub fn create_reservation(&self) -> Reservation {
        Reservation { shared: self.shared.clone(), size_bytes: 0 }
    }

    /// The size limit of each of the two memtables of a store that has reserved `own_bytes` for
    /// them. Memtables get half of the budget: an equal share, or what other stores leave.
    pub fn get_memtable_limit_bytes(&self, own_bytes: u64) -> u64 {
        let pool_bytes = self.shared.budget_bytes.load(Relaxed) / 2;
        let foreign_bytes = self.shared.reserved_bytes.load(Relaxed).saturating_sub(own_bytes);
        let equal_share_bytes = pool_bytes / self.shared.client_count.load(Relaxed);
        let limit_bytes = equal_share_bytes.max(pool_bytes.saturating_sub(foreign_bytes)) / 2;
        limit_bytes.max(MIN_MEMTABLE_BYTES)
    }
}

/// Memory that counts against the budget until this value is dropped.
pub(crate) struct Reservation {
    shared: Arc<Shared>,
    size_bytes: u64,
}

impl Reservation {
    pub fn set_size(&mut self, size_bytes: u64) {
        // Rounding keeps most writes away from the shared counter.
        let size_bytes = size_bytes.next_multiple_of(SLOT_BYTES);
        if size_bytes == self.size_bytes {
            return;
        }
        let increase = size_bytes.wrapping_sub(std::mem::replace(&mut self.size_bytes, size_bytes));
        let total_bytes = self.shared.reserved_bytes.fetch_add(increase, Relaxed);
        // A growing reservation visits the stripes in turn.
        let limit_bytes = self.shared.get_stripe_limit_bytes();
        self.shared.lock_stripe(total_bytes / SLOT_BYTES).evict_down_to(limit_bytes);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.shared.reserved_bytes.fetch_sub(self.size_bytes, Relaxed);
    }
}

impl Drop for CacheClient {
    fn drop(&mut self) {
        self.shared.client_count.fetch_sub(1, Relaxed);
    }
}
