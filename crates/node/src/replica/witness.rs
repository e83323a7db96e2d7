//! Each store's last acknowledged position, in memory that outlives the process but not a reboot.
//!
//! A witness is a mapped file, `<root>/<disk id>/<volume id>/<shard>`, so recording a position takes
//! three stores to memory and no system call. Losing a witness is always safe: the replica then
//! counts as unproven. Keeping an outdated one is not.

#![allow(unsafe_code)]

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use pipevol_files::create_private_directory;
use pipevol_io::{ignore_not_found, is_memory_file_system};
use pipevol_protocol::{Checksum, DiskId, Epoch, Position, Sequence, ShardKey, VolumeId};
use rustix::fs::{FallocateFlags, fallocate};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use rustix::process::geteuid;

use crate::directory::try_lock_file;

/// The symbolic link from a disk's witness directory to its data directory.
const DATA_DIRECTORY_LINK_NAME: &str = "data-directory";
const MAGIC_AND_VERSION: [u8; 8] = *b"PVWIT002";

/// Shared by the replica processes of one user.
pub(super) struct WitnessRoot {
    path: PathBuf,
}

impl WitnessRoot {
    pub fn get_default_path() -> PathBuf {
        format!("/dev/shm/pipevol-witness-{}", geteuid().as_raw()).into()
    }

    pub fn open(path: &Path) -> io::Result<Self> {
        create_private_directory(path)?;
        let metadata = fs::symlink_metadata(path)?;
        if !metadata.is_dir() || metadata.uid() != geteuid().as_raw() || metadata.mode() & 0o77 != 0
        {
            return Err(io::Error::other("it is not a directory of this user with mode 0700"));
        }
        if !is_memory_file_system(path)? {
            return Err(io::Error::other("it is not on tmpfs, so a reboot would not clear it"));
        }
        for entry in fs::read_dir(path)? {
            remove_if_orphaned(&entry?.path());
        }
        Ok(Self { path: path.into() })
    }

    pub fn open_directory(&self, disk: DiskId) -> io::Result<WitnessDirectory> {
        let path = self.path.join(disk.to_string());
        fs::create_dir_all(&path)?;
        Ok(WitnessDirectory { path })
    }
}

/// Removes the witnesses of a disk whose data directory has been deleted. A running process
/// holds their lock, and its data directory may exist only in its own mount namespace.
fn remove_if_orphaned(directory: &Path) {
    let link = directory.join(DATA_DIRECTORY_LINK_NAME);
    if fs::read_link(link).is_ok_and(|target| matches!(target.try_exists(), Ok(false)))
        && let Ok(Some(_lock)) = File::open(directory).and_then(try_lock_file)
    {
        let _ = fs::remove_dir_all(directory);
    }
}

/// The witnesses of one disk.
pub(super) struct WitnessDirectory {
    pub path: PathBuf,
}

impl WitnessDirectory {
    pub fn link_data_directory(&self, data_directory: &Path) -> io::Result<()> {
        let link = self.path.join(DATA_DIRECTORY_LINK_NAME);
        ignore_not_found(fs::remove_file(&link))?;
        symlink(data_directory, link)
    }

    /// Returns `None` if the store has to run without a witness, as when tmpfs is full.
    pub fn open_witness(&self, key: ShardKey) -> io::Result<Option<Witness>> {
        let directory = self.path.join(key.volume.to_string());
        let path = directory.join(key.shard.to_string());
        // If this fails for another reason than an existing directory, so does opening the file.
        let _ = fs::create_dir(&directory);
        Witness::open(&path).map(Some).or_else(|error| {
            tracing::warn!(?path, %error, "no witness: a crash will count as a power loss");
            ignore_not_found(fs::remove_file(&path)).map(|_| None)
        })
    }

    pub fn delete_volume(&self, volume: VolumeId) -> io::Result<()> {
        ignore_not_found(fs::remove_dir_all(self.path.join(volume.to_string()))).map(drop)
    }
}

/// A position goes to the unused slot before the selector changes, so that SIGKILL cannot tear it.
#[repr(C)]
struct Record {
    /// Any value but that of `compute_selector` means no position.
    selector: AtomicU64,
    /// Epoch and sequence.
    slots: [[AtomicU64; 2]; 2],
}

/// The lowest bit is `slot_index`, and the others are a checksum. A position that damage has lowered
/// would otherwise prove the continuity of a store that has lost writes.
fn compute_selector(slot_index: usize, Position { epoch, sequence }: Position) -> u64 {
    let fields = [MAGIC_AND_VERSION, epoch.0.to_le_bytes(), sequence.0.to_le_bytes()];
    Checksum::compute(fields.as_flattened()).0 << 1 | slot_index as u64
}

pub(super) struct Witness(*mut Record);

// SAFETY: the witness owns its mapping, which any thread may use and unmap.
unsafe impl Send for Witness {}

impl Witness {
    fn open(path: &Path) -> io::Result<Self> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        // A store to an unallocated page of a full tmpfs would raise SIGBUS.
        fallocate(&file, FallocateFlags::empty(), 0, size_of::<Record>() as u64)?;
        let (address, protection) = (std::ptr::null_mut(), ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: the kernel chooses the address, so the mapping replaces no memory.
        let mapping =
            unsafe { mmap(address, size_of::<Record>(), protection, MapFlags::SHARED, &file, 0) }?;
        Ok(Self(mapping.cast()))
    }

    fn get_record(&self) -> &Record {
        // SAFETY: the mapping is page-aligned and lives as long as `self`, and a record consists of
        // atomic integers, for which any contents are valid.
        unsafe { &*self.0 }
    }

    pub fn load_position(&self) -> Option<Position> {
        let Record { selector, slots } = self.get_record();
        let selector = selector.load(Ordering::Acquire);
        let index = (selector & 1) as usize;
        let [epoch, sequence] = slots[index].each_ref().map(|word| word.load(Ordering::Acquire));
        let position = Position { epoch: Epoch(epoch), sequence: Sequence(sequence) };
        (selector == compute_selector(index, position)).then_some(position)
    }

    pub fn store_position(&mut self, position: Option<Position>) {
        let Record { selector, slots } = self.get_record();
        let Some(position) = position else { return selector.store(0, Ordering::Release) };
        let index = (!selector.load(Ordering::Acquire) & 1) as usize;
        slots[index][0].store(position.epoch.0, Ordering::Release);
        slots[index][1].store(position.sequence.0, Ordering::Release);
        selector.store(compute_selector(index, position), Ordering::Release);
    }
}

impl Drop for Witness {
    fn drop(&mut self) {
        // SAFETY: this is the mapping from `open`, and no reference to it outlives `self`.
        let _ = unsafe { munmap(self.0.cast(), size_of::<Record>()) };
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use pipevol_protocol::ShardIndex;

    use super::*;

    const KEY: ShardKey = ShardKey { volume: VolumeId(1), shard: ShardIndex(2) };
    const POSITION: Position = Position { epoch: Epoch(3), sequence: Sequence(4) };

    fn open_directory(parent: &Path) -> WitnessDirectory {
        WitnessRoot::open(&parent.join("root")).unwrap().open_directory(DiskId(5)).unwrap()
    }

    fn open_witness(parent: &Path) -> Witness {
        open_directory(parent).open_witness(KEY).unwrap().unwrap()
    }

    #[test]
    fn last_position_survives_until_the_volume_is_deleted() {
        let parent = tempfile::tempdir_in("/dev/shm").unwrap();
        assert_eq!(open_witness(parent.path()).load_position(), None);
        for position in [Some(POSITION), Some(Position::default()), None, Some(POSITION)] {
            open_witness(parent.path()).store_position(position);
            assert_eq!(open_witness(parent.path()).load_position(), position);
        }
        open_directory(parent.path()).delete_volume(KEY.volume).unwrap();
        assert_eq!(open_witness(parent.path()).load_position(), None);
    }

    #[test]
    fn witnesses_of_a_deleted_data_directory_are_removed() {
        let [parent, data_directory] = [(); 2].map(|()| tempfile::tempdir_in("/dev/shm").unwrap());
        open_directory(parent.path()).link_data_directory(data_directory.path()).unwrap();
        open_witness(parent.path()).store_position(Some(POSITION));
        assert_eq!(open_witness(parent.path()).load_position(), Some(POSITION));
        let lock = try_lock_file(File::open(open_directory(parent.path()).path).unwrap()).unwrap();
        drop(data_directory);
        assert_eq!(open_witness(parent.path()).load_position(), Some(POSITION));
        drop(lock);
        assert_eq!(open_witness(parent.path()).load_position(), None);
    }

    #[test]
    fn root_must_be_private_and_volatile() {
        let get_error = |path: &Path| WitnessRoot::open(path).err().unwrap().to_string();
        let shared = tempfile::tempdir_in("/dev/shm").unwrap();
        fs::set_permissions(&shared, fs::Permissions::from_mode(0o777)).unwrap();
        assert!(get_error(shared.path()).contains("0700"));
        let on_disk = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap());
        assert!(get_error(&on_disk.unwrap().path().join("root")).contains("tmpfs"));
    }

    #[test]
    fn fuzzed_witness_file_opens_and_takes_a_new_position() {
        let file = tempfile::NamedTempFile::new_in("/dev/shm").unwrap();
        Witness::open(file.path()).unwrap().store_position(Some(POSITION));
        let valid_bytes = fs::read(&file).unwrap();
        pipevol_fuzz::run_cases(2000, "Some None", |case| {
            let mut bytes = valid_bytes.clone();
            case.mutate_bytes(&mut bytes);
            fs::write(&file, &bytes).unwrap();
            let mut witness = Witness::open(file.path()).unwrap();
            let position = witness.load_position();
            assert!(position.is_none_or(|position| position == POSITION), "{position:?}");
            case.record_outcome(position);
            witness.store_position(Some(Position::default()));
            assert_eq!(witness.load_position(), Some(Position::default()));
        });
    }
}
