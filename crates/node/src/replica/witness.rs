//! Each store's last acknowledged and durable positions, in memory that outlives the process but not a reboot.
//!
//! A witness is a mapped file, `<root>/<disk id>/<volume id>/<shard>`, so recording a position takes
//! seven stores to memory and no system call. Losing a witness is always safe: the replica then
//! counts as unproven. Keeping an outdated one is not.

#![allow(unsafe_code)]

use std::io;
use std::num::NonZeroU64;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use pipevol_files::{DirectoryHandle, InodeId};
use pipevol_protocol::{Checksum, Epoch, Position, Sequence};
use pipevol_replication::Witness;
use pipevol_store::WitnessId;
use rustix::fs::{FallocateFlags, OFlags, fallocate};
use rustix::mm::{MapFlags, ProtFlags, mmap, mmap_anonymous, munmap};

const MAGIC_AND_VERSION: [u8; 8] = *b"PVWIT003";
const REBUILD_MARKER: u64 = u64::from_le_bytes(*b"REBUILD1");

/// A position goes to the unused slot before the selector changes, so that SIGKILL cannot tear it.
#[repr(C)]
struct Record {
    /// Any value but that of `compute_selector` means no position.
    selector: AtomicU64,
    slots: [[AtomicU64; 4]; 2],
    /// It changes last, so that an old position never has a new id.
    id: AtomicU64,
    /// See [`super::mount_instance`]. It is 0 if unknown.
    mount_instance: AtomicU64,
    /// Any value but [`REBUILD_MARKER`] means that [`Witness::has_rebuild_start`] is false.
    rebuild_marker: AtomicU64,
}

/// The lowest bit is `slot_index`, and the others are a checksum. A position that damage has lowered
/// would otherwise prove the continuity of a store that has lost writes.
fn compute_selector(slot_index: usize, words: Words) -> u64 {
    let checksum = Checksum::compute(words.map(u64::to_le_bytes).as_flattened());
    (checksum.0 ^ u64::from_le_bytes(MAGIC_AND_VERSION)) << 1 | slot_index as u64
}

/// The epoch and sequence of `held`, then those of `durable`. No fence has epoch 0, so that stands for
/// an absent `held`.
type Words = [u64; 4];

pub(super) struct WitnessFile {
    record: *mut Record,
    /// Absent if the mapping is anonymous.
    pub inode: Option<InodeId>,
}

// SAFETY: the witness owns its mapping, which any thread may use and unmap.
unsafe impl Send for WitnessFile {}

impl WitnessFile {
    pub fn open(directory: &DirectoryHandle, name: impl AsRef<Path>) -> io::Result<Self> {
        let file = directory.open_file(name, OFlags::RDWR | OFlags::CREATE)?;
        let inode = Some(file.metadata()?.into());
        // A store to an unallocated page of a full tmpfs would raise SIGBUS.
        fallocate(&file, FallocateFlags::empty(), 0, size_of::<Record>() as u64)?;
        let (address, protection) = (std::ptr::null_mut(), ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: the kernel chooses the address, so the mapping replaces no memory.
        let mapping =
            unsafe { mmap(address, size_of::<Record>(), protection, MapFlags::SHARED, &file, 0) }?;
        Ok(Self { record: mapping.cast(), inode })
    }

    /// A witness that no later process finds, until it is copied to a file.
    pub fn create_anonymous() -> io::Result<Self> {
        let (address, protection) = (std::ptr::null_mut(), ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: as in `open`.
        let mapping =
            unsafe { mmap_anonymous(address, size_of::<Record>(), protection, MapFlags::PRIVATE) }?;
        Ok(Self { record: mapping.cast(), inode: None })
    }

    fn get_record(&self) -> &Record {
        // SAFETY: the mapping is page-aligned and lives as long as `self`, and a record consists of
        // atomic integers, for which any contents are valid.
        unsafe { &*self.record }
    }

    pub fn load_witness(&self) -> Witness {
        let Record { selector, slots, id, rebuild_marker, .. } = self.get_record();
        let selector = selector.load(Ordering::Acquire);
        let index = (selector & 1) as usize;
        let words = slots[index].each_ref().map(|word| word.load(Ordering::Acquire));
        if selector != compute_selector(index, words) {
            return Witness::default();
        }
        let [held, durable] = [0, 2].map(|offset| Position {
            epoch: Epoch(words[offset]),
            sequence: Sequence(words[offset + 1]),
        });
        let id = WitnessId(id.load(Ordering::Acquire));
        let has_rebuild_start = rebuild_marker.load(Ordering::Acquire) == REBUILD_MARKER;
        Witness { id, held: (held.epoch != Epoch(0)).then_some(held), durable, has_rebuild_start }
    }

    /// A device that was unmounted may have lost its write cache although the host kept running. The witness then
    /// proves no unsynced write, as after a reboot.
    pub fn set_mount_instance(&mut self, mount_instance: Option<NonZeroU64>) {
        let (witness, current) = (self.load_witness(), mount_instance.map_or(0, NonZeroU64::get));
        let previous = self.get_record().mount_instance.load(Ordering::Acquire);
        if previous != 0
            && previous != current
            && witness.held.is_some_and(|held| held.sequence != witness.durable.sequence)
        {
            tracing::warn!(
                "a store with unsynced writes was mounted again, which counts as a power loss"
            );
            self.store_witness(Witness { held: None, ..witness });
        }
        self.get_record().mount_instance.store(current, Ordering::Release);
    }

    /// Copies `mount_instance` first, so that a crash never leaves a position with an unknown mount instance.
    pub fn copy_record(&mut self, source: &Self) {
        let mount_instance = source.get_record().mount_instance.load(Ordering::Acquire);
        self.get_record().mount_instance.store(mount_instance, Ordering::Release);
        self.store_witness(source.load_witness());
    }

    pub fn store_witness(&mut self, Witness { id, held, durable, has_rebuild_start }: Witness) {
        let record @ Record { selector, slots, .. } = self.get_record();
        let held = held.unwrap_or_default();
        let words = [held.epoch.0, held.sequence.0, durable.epoch.0, durable.sequence.0];
        let index = (!selector.load(Ordering::Acquire) & 1) as usize;
        slots[index].iter().zip(words).for_each(|(slot, word)| slot.store(word, Ordering::Release));
        selector.store(compute_selector(index, words), Ordering::Release);
        let marker = if has_rebuild_start { REBUILD_MARKER } else { 0 };
        record.rebuild_marker.store(marker, Ordering::Release);
        record.id.store(id.0, Ordering::Release);
    }
}

impl Drop for WitnessFile {
    fn drop(&mut self) {
        // SAFETY: this is the mapping from the constructor, and no reference to it outlives `self`.
        let _ = unsafe { munmap(self.record.cast(), size_of::<Record>()) };
    }
}

#[cfg(test)]
pub(super) mod tests {
    use std::fs;

    use super::*;

    const POSITION: Position = Position { epoch: Epoch(3), sequence: Sequence(4) };
    pub const WITNESS: Witness = Witness {
        id: WitnessId(7),
        held: Some(Position { sequence: Sequence(9), ..POSITION }),
        durable: POSITION,
        has_rebuild_start: false,
    };

    #[test]
    fn witness_proves_no_unsynced_write_after_its_disk_was_mounted_again() {
        let directory = tempfile::tempdir_in("/dev/shm").unwrap();
        let handle = DirectoryHandle::open(directory.path()).unwrap();
        let open_witness = |mount_instance| {
            let mut file = WitnessFile::open(&handle, "witness").unwrap();
            file.set_mount_instance(NonZeroU64::new(mount_instance));
            file
        };
        let synced = Witness { held: Some(POSITION), ..WITNESS };
        for (stored, previous, current, expected) in [
            (WITNESS, 1, 2, Witness { held: None, ..WITNESS }),
            (WITNESS, 1, 1, WITNESS),
            (WITNESS, 0, 1, WITNESS),
            (synced, 1, 2, synced),
        ] {
            open_witness(previous).store_witness(stored);
            assert_eq!(open_witness(current).load_witness(), expected);
        }
    }

    #[test]
    fn rebuild_start_outlives_the_process() {
        let directory = tempfile::tempdir_in("/dev/shm").unwrap();
        let handle = DirectoryHandle::open(directory.path()).unwrap();
        for has_rebuild_start in [true, false] {
            let expected = Witness { has_rebuild_start, ..WITNESS };
            WitnessFile::open(&handle, "witness").unwrap().store_witness(expected);
            assert_eq!(WitnessFile::open(&handle, "witness").unwrap().load_witness(), expected);
        }
    }

    #[test]
    fn fuzzed_witness_file_opens_and_takes_a_new_position() {
        let directory = tempfile::tempdir_in("/dev/shm").unwrap();
        let handle = DirectoryHandle::open(directory.path()).unwrap();
        let file = directory.path().join("witness");
        WitnessFile::open(&handle, "witness").unwrap().store_witness(WITNESS);
        let valid_bytes = fs::read(&file).unwrap();
        pipevol_fuzz::run_cases(2000, "Some None", |case| {
            let mut bytes = valid_bytes.clone();
            case.mutate_bytes(&mut bytes);
            fs::write(&file, &bytes).unwrap();
            let mut witness = WitnessFile::open(&handle, "witness").unwrap();
            // No store has a damaged id.
            let position = witness.load_witness();
            let expected =
                [WITNESS, Witness::default()].map(|other| Witness { id: position.id, ..other });
            assert!(expected.contains(&position), "{position:?}");
            case.record_outcome(position.held);
            witness.store_witness(WITNESS);
            assert_eq!(witness.load_witness(), WITNESS);
        });
    }
}
