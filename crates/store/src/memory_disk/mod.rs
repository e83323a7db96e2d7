//! An in-memory disk with power loss, I/O errors and damage, for tests and the simulator.
//!
//! The caller owns the order of completions: [`MemoryDisk::start_request`] returns a
//! [`PendingRequest`], which takes effect when the caller completes, fails or interrupts it.

mod inode;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use std::time::{Duration, Instant};

use bytes::Bytes;
use pipevol_protocol::{ShardIndex, ShardKey};
use rand::Rng;

use self::inode::{Change, Contents, Inode, PAGE_BYTES};
use crate::disk::{
    DiskError, DiskOperation, DiskOutput, DiskRequest, DiskRequestId, DiskResult, FileId, FileInfo,
    FileKind,
};
use crate::journal::request::JournalOperation;
use crate::journal::{BlockingDirectory, JOURNAL_KEY, Journal, JournalRequest, JournalTuning};

/// The logical time of the inode's creation.
type InodeId = u64;

/// A request that has started and has had no effect yet.
#[derive(Clone, Debug)]
pub struct PendingRequest {
    pub id: DiskRequestId,
    pub key: ShardKey,
    pub operation: DiskOperation,
    requires_file: bool,
    start_time: u64,
}

impl PendingRequest {
    /// The disk keeps the buffers of a write, which would otherwise occupy a staging ring for good.
    #[must_use]
    pub fn copy_buffers(mut self) -> Self {
        match &mut self.operation {
            DiskOperation::Write { buffers, .. } | DiskOperation::WriteDurably { buffers, .. } => {
                buffers.iter_mut().for_each(|bytes| *bytes = Bytes::copy_from_slice(bytes));
            }
            DiskOperation::WriteRuns { runs, .. } => *runs = runs.copy_buffers().into(),
            _ => {}
        }
        self
    }
}

#[derive(Clone, Debug)]
struct NameChange {
    time: u64,
    file: FileId,
    /// `None` removes the name.
    inode: Option<InodeId>,
}

impl NameChange {
    fn apply_to(&self, names: &mut BTreeMap<FileId, InodeId>) -> Option<InodeId> {
        match self.inode {
            Some(inode) => names.insert(self.file, inode),
            None => names.remove(&self.file),
        }
    }
}

#[derive(Clone, Debug, Default)]
struct Directory {
    cached: BTreeMap<FileId, InodeId>,
    durable: BTreeMap<FileId, InodeId>,
    unsynced: VecDeque<NameChange>,
}

/// One file system with a directory for each store. A clone is an image of the whole disk.
#[derive(Clone, Debug)]
pub struct MemoryDisk {
    directories: BTreeMap<ShardKey, Directory>,
    inodes: BTreeMap<InodeId, Inode>,
    capacity_bytes: u64,
    used_bytes: u64,
    /// Advances with each completion.
    time: u64,
}

impl Default for MemoryDisk {
    fn default() -> Self {
        Self::new(1 << 50)
    }
}

/// The share of unsynced changes that an interruption keeps.
fn choose_probability(random: &mut impl Rng) -> f64 {
    [0.0, 0.5, 0.9, 0.99, 1.0][random.random_range(0..5)]
}

fn list_write_changes(operation: &DiskOperation) -> impl Iterator<Item = Change> + use<> {
    operation.list_writes().into_iter().flat_map(|(mut end, buffers)| {
        buffers.into_iter().map(move |bytes| {
            let offset = end;
            end += bytes.len() as u64;
            Change::Write { offset, bytes }
        })
    })
}

impl MemoryDisk {
    pub fn new(capacity_bytes: u64) -> Self {
        let (directories, inodes) = Default::default();
        Self { directories, inodes, capacity_bytes, used_bytes: 0, time: 0 }
    }

    pub fn set_capacity_bytes(&mut self, capacity_bytes: u64) {
        self.capacity_bytes = capacity_bytes;
    }

    /// Counts a file with several links once.
    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes
    }

    pub fn get_available_bytes(&self) -> u64 {
        self.capacity_bytes.saturating_sub(self.used_bytes)
    }

    /// Starts a request of the store of `shard`. A sync covers what has completed by now.
    pub fn start_request(&self, shard: ShardIndex, request: DiskRequest) -> PendingRequest {
        let DiskRequest { id, volume, operation, requires_file } = request;
        PendingRequest {
            id,
            key: ShardKey { volume, shard },
            operation,
            requires_file,
            start_time: self.time,
        }
    }

    /// Starts and completes a request.
    pub fn execute_request(&mut self, shard: ShardIndex, request: DiskRequest) -> DiskResult {
        self.complete_request(self.start_request(shard, request))
    }

    pub fn complete_request(&mut self, request: PendingRequest) -> DiskResult {
        self.check_required_file(&request)?;
        let PendingRequest { key, operation, start_time, .. } = request;
        self.time += 1;
        match operation {
            DiskOperation::List => {
                self.directories.entry(key).or_default();
                return Ok(DiskOutput::Files(self.list_files(key)));
            }
            DiskOperation::Read { file, offset, length, bypasses_cache, .. } => {
                let inode = &self.inodes[&self.find_inode(key, file)?];
                if !inode.is_readable(offset..offset + length as u64) {
                    return Err(DiskError::Device);
                }
                let reads_device = bypasses_cache && inode.unsynced.is_empty();
                let contents = if reads_device { &inode.durable } else { &inode.cached };
                return Ok(DiskOutput::Data(contents.read_range(offset, length)));
            }
            DiskOperation::Write { file, .. } | DiskOperation::WriteRuns { file, .. } => {
                self.apply_changes(key, file, list_write_changes(&operation))?;
            }
            DiskOperation::Sync { file } => {
                self.update_inode(self.find_inode(key, file)?, |inode| {
                    inode.sync_changes(start_time)
                });
            }
            DiskOperation::WriteDurably { file, ref buffers, .. } => {
                let change_count = buffers.len();
                self.apply_changes(key, file, list_write_changes(&operation))?;
                self.update_inode(self.find_inode(key, file)?, |inode| {
                    inode.sync_last_writes(change_count)
                });
            }
            DiskOperation::Allocate { file, offset, length } => {
                let (range, keeps_size) = (offset..offset + length, file.kind != FileKind::Segment);
                self.apply_changes(key, file, [Change::Allocate { range, keeps_size }])?
            }
            DiskOperation::SyncDirectory => self.sync_directory(key, start_time)?,
            DiskOperation::PunchHole { file, offset, length } => {
                self.find_inode(key, file)?;
                self.apply_changes(key, file, [Change::PunchHole(offset..offset + length)])?;
            }
            DiskOperation::Remove { file } => {
                if self.find_inode(key, file).is_ok() {
                    self.change_name(key, file, None)?;
                }
            }
            DiskOperation::Link { file, source } => {
                let inode = self.find_inode(ShardKey { volume: source, ..key }, file)?;
                if self.find_inode(key, file).is_ok() {
                    return Err(DiskError::Other("file exists".to_owned()));
                }
                self.change_name(key, file, Some(inode))?;
            }
            DiskOperation::DropCache { file } => {
                self.update_inode(self.find_inode(key, file)?, Inode::drop_cache);
            }
            DiskOperation::Journal(request) => return self.query_journal(key, *request),
        }
        Ok(DiskOutput::Done)
    }

    /// Recovers the disk's journal, as a starting process does.
    pub fn recover_journal<T>(&mut self, tuning: JournalTuning, now: Instant) -> Journal<T> {
        let mut journal = self.read_journal(tuning, now);
        journal.prepare_markers(self.time, self);
        journal
    }

    fn read_journal<T>(&mut self, tuning: JournalTuning, now: Instant) -> Journal<T> {
        let volumes = Vec::from_iter(self.directories.keys().map(|key| key.volume));
        Journal::recover(tuning, now, self.time, &volumes, self).expect("no request fails")
    }

    /// Lets a caller that runs no journal open a store, whose tuning must not use the journal.
    fn query_journal(&mut self, key: ShardKey, request: JournalRequest) -> DiskResult {
        match request.operation {
            JournalOperation::Read(extent) => self.execute_operation(extent.build_read()),
            JournalOperation::Release { .. } => Ok(DiskOutput::Done),
            _ => {
                let mut journal = self.read_journal(JournalTuning::tiny(), Instant::now());
                journal.handle_request(Instant::now(), (), key, request);
                journal.poll_completion().expect("a commit needs a running journal").1
            }
        }
    }

    /// Fails a request with EIO. A failed write has a partial effect. As in Linux, a failed sync
    /// leaves its changes readable in the cache, and no later sync writes them back.
    pub fn fail_request(&mut self, request: PendingRequest, random: &mut impl Rng) -> DiskResult {
        if let DiskOperation::Sync { file } = request.operation {
            let probability = choose_probability(random);
            self.update_inode(self.find_inode(request.key, file)?, |inode| {
                inode.drop_changes(request.start_time, probability, random);
            });
        } else {
            self.interrupt_request(request, random);
        }
        Err(DiskError::Device)
    }

    /// Ends a request whose process crashed: it has all, some or none of its effect.
    pub fn interrupt_request(&mut self, request: PendingRequest, random: &mut impl Rng) {
        let probability = choose_probability(random);
        // No process is left to receive an error.
        if self.check_required_file(&request).is_err() {
            return;
        }
        if let DiskOperation::Write { file, .. }
        | DiskOperation::WriteRuns { file, .. }
        | DiskOperation::WriteDurably { file, .. } = request.operation
        {
            self.time += 1;
            let parts = list_write_changes(&request.operation)
                .flat_map(|change| change.sample_parts(probability, random));
            self.apply_changes(request.key, file, parts).ok();
        } else if random.random_bool(probability) {
            self.complete_request(request).ok();
        }
    }

    /// Keeps a random subset of the unsynced sectors and name changes. Interrupt or drop the
    /// pending requests first.
    pub fn lose_power(&mut self, random: &mut impl Rng) {
        for inode in self.inodes.values_mut() {
            inode.drop_changes(u64::MAX, choose_probability(random), random);
            inode.drop_cache();
            inode.link_count = 0;
        }
        let mut links = Vec::new();
        for directory in self.directories.values_mut() {
            let probability = choose_probability(random);
            for change in directory.unsynced.drain(..).filter(|_| random.random_bool(probability)) {
                change.apply_to(&mut directory.durable);
            }
            directory.cached = directory.durable.clone();
            links.extend(directory.cached.values().copied());
        }
        self.used_bytes = 0;
        links.into_iter().for_each(|id| self.update_inode(id, |inode| inode.link_count += 1));
        self.remove_unreachable_inodes();
    }

    pub fn list_directories(&self) -> Vec<ShardKey> {
        self.directories.keys().copied().filter(|key| *key != JOURNAL_KEY).collect()
    }

    pub fn list_files(&self, key: ShardKey) -> Vec<FileInfo> {
        let names = self.directories.get(&key).into_iter().flat_map(|directory| &directory.cached);
        names
            .map(|(file, id)| {
                let Inode { cached, link_count, .. } = &self.inodes[id];
                FileInfo {
                    file: *file,
                    size_bytes: cached.size_bytes,
                    allocated_bytes: cached.get_allocated_bytes(),
                    link_count: *link_count,
                    identity: *id,
                }
            })
            .collect()
    }

    pub fn read_file(&self, key: ShardKey, file: FileId) -> Option<Bytes> {
        let contents = &self.inodes[&self.find_inode(key, file).ok()?].cached;
        Some(contents.read_range(0, contents.size_bytes as usize))
    }

    /// Durably inverts one bit, if the file is that long.
    pub fn flip_bit(&mut self, key: ShardKey, file: FileId, bit_offset: u64) {
        self.damage_file(key, file, |contents| contents.flip_bit(bit_offset));
    }

    /// Inverts one bit on the device, and leaves the page cache intact.
    pub fn flip_device_bit(&mut self, key: ShardKey, file: FileId, bit_offset: u64) {
        if let Ok(id) = self.find_inode(key, file) {
            self.update_inode(id, |inode| inode.durable.flip_bit(bit_offset));
        }
    }

    /// Makes the page at `offset` unreadable, until a write covers it.
    pub fn add_bad_sector(&mut self, key: ShardKey, file: FileId, offset: u64) {
        if let Ok(id) = self.find_inode(key, file) {
            self.update_inode(id, |inode| _ = inode.bad_pages.insert(offset / PAGE_BYTES));
        }
    }

    /// Durably shortens a file.
    pub fn truncate_file(&mut self, key: ShardKey, file: FileId, size_bytes: u64) {
        self.damage_file(key, file, |contents| contents.truncate(size_bytes));
    }

    /// Durably removes one name.
    pub fn delete_file(&mut self, key: ShardKey, file: FileId) {
        if self.change_name(key, file, None).is_ok()
            && let Some(directory) = self.directories.get_mut(&key)
        {
            directory.unsynced.retain(|change| change.file != file);
            directory.durable.remove(&file);
        }
    }

    /// Durably removes a store.
    pub fn delete_directory(&mut self, key: ShardKey) {
        self.list_files(key).iter().for_each(|info| self.delete_file(key, info.file));
        self.directories.remove(&key);
        self.remove_unreachable_inodes();
    }

    fn check_required_file(&self, request: &PendingRequest) -> Result<(), DiskError> {
        let file = request.operation.get_created_file().filter(|_| request.requires_file);
        file.map_or(Ok(()), |file| self.find_inode(request.key, file).map(drop))
    }

    fn damage_file(&mut self, key: ShardKey, file: FileId, damage: impl Fn(&mut Contents)) {
        if let Ok(id) = self.find_inode(key, file) {
            self.update_inode(id, |inode| {
                inode.sync_changes(u64::MAX);
                damage(&mut inode.cached);
                damage(&mut inode.durable);
            });
        }
    }

    fn find_inode(&self, key: ShardKey, file: FileId) -> Result<InodeId, DiskError> {
        let directory = self.directories.get(&key).ok_or(DiskError::NotFound)?;
        directory.cached.get(&file).copied().ok_or(DiskError::NotFound)
    }

    /// Runs `update` on an inode, and keeps `used_bytes` current.
    fn update_inode(&mut self, id: InodeId, update: impl FnOnce(&mut Inode)) {
        let get_usage =
            |inode: &Inode| inode.cached.get_allocated_bytes() * inode.link_count.min(1);
        let inode = self.inodes.entry(id).or_default();
        self.used_bytes -= get_usage(inode);
        update(inode);
        self.used_bytes += get_usage(inode);
    }

    fn change_name(
        &mut self,
        key: ShardKey,
        file: FileId,
        inode: Option<InodeId>,
    ) -> Result<(), DiskError> {
        let directory = self.directories.get_mut(&key).ok_or(DiskError::NotFound)?;
        let change = NameChange { time: self.time, file, inode };
        let previous = change.apply_to(&mut directory.cached);
        directory.unsynced.push_back(change);
        if let Some(id) = previous {
            self.update_inode(id, |inode| inode.link_count -= 1);
        }
        if let Some(id) = inode {
            self.update_inode(id, |inode| inode.link_count += 1);
        }
        Ok(())
    }

    /// Creates the file if it is absent.
    fn apply_changes(
        &mut self,
        key: ShardKey,
        file: FileId,
        changes: impl IntoIterator<Item = Change>,
    ) -> Result<(), DiskError> {
        let time = self.time;
        if self.find_inode(key, file).is_err() {
            self.change_name(key, file, Some(time))?;
        }
        let id = self.find_inode(key, file)?;
        for change in changes {
            if self.inodes[&id].cached.count_unallocated_bytes(&change) > self.get_available_bytes()
            {
                return Err(DiskError::NoSpace);
            }
            if matches!(change, Change::Write { .. })
                && !self.inodes.entry(id).or_default().overwrite_bad_pages(change.get_range())
            {
                return Err(DiskError::Device);
            }
            self.update_inode(id, |inode| {
                inode.cached.apply_change(&change);
                inode.unsynced.push_back((time, change));
            });
        }
        Ok(())
    }

    fn sync_directory(&mut self, key: ShardKey, time: u64) -> Result<(), DiskError> {
        let directory = self.directories.get_mut(&key).ok_or(DiskError::NotFound)?;
        let mut has_removed_name = false;
        while let Some(change) = directory.unsynced.pop_front_if(|change| change.time <= time) {
            has_removed_name |= change.apply_to(&mut directory.durable).is_some();
        }
        if has_removed_name {
            self.remove_unreachable_inodes();
        }
        Ok(())
    }

    /// Keeps the inodes that have a name now, or could have one after power loss.
    fn remove_unreachable_inodes(&mut self) {
        let mut reachable = BTreeSet::new();
        for directory in self.directories.values() {
            reachable.extend(directory.durable.values().copied());
            reachable.extend(directory.unsynced.iter().filter_map(|change| change.inode));
        }
        self.inodes.retain(|id, _| reachable.contains(id));
    }
}

impl BlockingDirectory for MemoryDisk {
    fn list_journal_files(&mut self) -> Result<Vec<FileInfo>, DiskError> {
        Ok(self.list_files(JOURNAL_KEY))
    }

    fn execute_operation(&mut self, operation: DiskOperation) -> DiskResult {
        let request = DiskRequest::new(DiskRequestId(0), JOURNAL_KEY.volume, operation);
        self.execute_request(JOURNAL_KEY.shard, request)
    }

    fn sleep(&mut self, _duration: Duration) {}
}
