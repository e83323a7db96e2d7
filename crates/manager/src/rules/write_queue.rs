//! Groups the writes of many requests into transactions of bounded size.

use std::collections::{BTreeMap, VecDeque};

use super::records::{Records, StoredRecord, VolumeRecord};

/// By default etcd accepts 128 operations and 1.5 MiB in one transaction.
pub const MAX_BATCH_WRITES: usize = 120;
pub const MAX_BATCH_BYTES: usize = 1 << 20;

/// The new value of each key, or `None` to delete it.
pub type Writes = BTreeMap<String, Option<String>>;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WriteBatch {
    pub writes: Writes,
    /// The number of writes of the term that are stored once this batch is.
    pub write_count: u64,
}

impl WriteBatch {
    pub fn apply_to(self, records: &mut Records) {
        for (key, value) in self.writes {
            match value {
                Some(value) => records.insert(key, value),
                None => records.remove(&key),
            };
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        self.writes
            .iter()
            .map(|(key, value)| key.len() + value.as_ref().map_or(0, String::len))
            .sum()
    }
}

#[derive(Clone, Default)]
pub(super) struct WriteQueue {
    /// No group is split between batches.
    groups: VecDeque<WriteBatch>,
    is_group_open: bool,
    write_count: u64,
}

impl WriteQueue {
    /// Declares that the writes so far leave the store consistent without the following ones.
    pub fn start_group(&mut self) {
        self.is_group_open = false;
    }

    pub fn put_record(&mut self, record: &impl StoredRecord) {
        self.count_write().insert(record.get_key(), Some(record.encode_value()));
    }

    pub fn delete_record(&mut self, record: &impl StoredRecord) {
        self.count_write().insert(record.get_key(), None);
    }

    pub fn put_volume(&mut self, record: &VolumeRecord) {
        self.put_record(record);
        self.put_record(&record.to_membership_record());
        self.put_record(&record.to_snapshot_list_record());
    }

    pub fn delete_volume(&mut self, record: &VolumeRecord) {
        self.delete_record(record);
        self.delete_record(&record.to_membership_record());
        self.delete_record(&record.to_snapshot_list_record());
    }

    pub fn apply_to(self, records: &mut Records) {
        self.groups.into_iter().for_each(|group| group.apply_to(records));
    }

    /// Makes the current result wait for a transaction, which fails if there is another leader.
    pub fn require_transaction(&mut self) {
        self.count_write();
    }

    pub fn get_write_count(&self) -> u64 {
        self.write_count
    }

    pub fn pop_batch(&mut self) -> Option<WriteBatch> {
        self.start_group();
        let mut batch = self.groups.pop_front()?;
        let mut size_bytes = batch.get_size_bytes();
        while let Some(group) = self.groups.pop_front_if(|group| {
            size_bytes += group.get_size_bytes();
            size_bytes <= MAX_BATCH_BYTES
                && batch.writes.len() + group.writes.len() <= MAX_BATCH_WRITES
        }) {
            batch.writes.extend(group.writes);
            batch.write_count = group.write_count;
        }
        Some(batch)
    }

    fn count_write(&mut self) -> &mut Writes {
        if !std::mem::replace(&mut self.is_group_open, true) {
            self.groups.push_back(WriteBatch::default());
        }
        self.write_count += 1;
        let group = self.groups.back_mut().expect("an open group is queued");
        group.write_count = self.write_count;
        &mut group.writes
    }
}

/// Splits writes that need no atomicity into batches within the transaction limits.
pub fn split_writes(writes: Writes) -> impl Iterator<Item = Writes> {
    let mut queue = WriteQueue::default();
    for (key, value) in writes {
        queue.start_group();
        queue.count_write().insert(key, value);
    }
    std::iter::from_fn(move || Some(queue.pop_batch()?.writes))
}
