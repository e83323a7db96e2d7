//! Each store's last acknowledged and durable positions, in memory that outlives the process but not a reboot.
//!
//! A witness is a mapped file, `<root>/<disk id>/<volume id>/<shard>`, so recording a position takes
//! six stores to memory and no system call. Losing a witness is always safe: the replica then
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
use pipevol_replication::Witness;
use pipevol_store::WitnessId;
use rustix::fs::{FallocateFlags, fallocate};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use rustix::process::geteuid;

use super::staging_file::StagingFile;
use crate::directory::try_lock_file;

/// The symbolic link from a disk's witness directory to its data directory.
const DATA_DIRECTORY_LINK_NAME: &str = "data-directory";
const MAGIC_AND_VERSION: [u8; 8] = *b"PVWIT003";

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

/// Removes the witnesses of a disk whose data directory has been deleted, unless its staging ring has
/// entries. A running process holds their lock, and its data directory may exist only in its own mount namespace.
fn remove_if_orphaned(directory: &Path) {
    let link = directory.join(DATA_DIRECTORY_LINK_NAME);
    if fs::read_link(link).is_ok_and(|target| matches!(target.try_exists(), Ok(false)))
        && let Ok(Some(_lock)) = File::open(directory).and_then(try_lock_file)
        && let Some(disk) = directory.file_name().and_then(|name| name.to_str()?.parse().ok())
        && matches!(StagingFile::has_entries(directory, disk), Ok(false))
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
    pub fn open_witness(&self, key: ShardKey) -> io::Result<Option<WitnessFile>> {
        let directory = self.path.join(key.volume.to_string());
        let path = directory.join(key.shard.to_string());
        // If this fails for another reason than an existing directory, so does opening the file.
        let _ = fs::create_dir(&directory);
        WitnessFile::open(&path).map(Some).or_else(|error| {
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
    slots: [[AtomicU64; 4]; 2],
    /// It changes last, so that an old position never has a new id.
    id: AtomicU64,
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

pub(super) struct WitnessFile(*mut Record);

// SAFETY: the witness owns its mapping, which any thread may use and unmap.
unsafe impl Send for WitnessFile {}

impl WitnessFile {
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

    pub fn load_witness(&self) -> Witness {
        let Record { selector, slots, id } = self.get_record();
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
        Witness { id, held: (held.epoch != Epoch(0)).then_some(held), durable }
    }

    pub fn store_witness(&mut self, Witness { id, held, durable }: Witness) {
        let record @ Record { selector, slots, .. } = self.get_record();
        let held = held.unwrap_or_default();
        let words = [held.epoch.0, held.sequence.0, durable.epoch.0, durable.sequence.0];
        let index = (!selector.load(Ordering::Acquire) & 1) as usize;
        slots[index].iter().zip(words).for_each(|(slot, word)| slot.store(word, Ordering::Release));
        selector.store(compute_selector(index, words), Ordering::Release);
        record.id.store(id.0, Ordering::Release);
    }
}

impl Drop for WitnessFile {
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
    const WITNESS: Witness = Witness {
        id: WitnessId(7),
        held: Some(Position { sequence: Sequence(9), ..POSITION }),
        durable: POSITION,
    };

    fn open_directory(parent: &Path) -> WitnessDirectory {
        WitnessRoot::open(&parent.join("root")).unwrap().open_directory(DiskId(5)).unwrap()
    }

    fn open_witness(parent: &Path) -> WitnessFile {
        open_directory(parent).open_witness(KEY).unwrap().unwrap()
    }

    #[test]
    fn last_position_survives_until_the_volume_is_deleted() {
        let parent = tempfile::tempdir_in("/dev/shm").unwrap();
        assert_eq!(open_witness(parent.path()).load_witness(), Witness::default());
        for position in [WITNESS, Witness { held: None, ..WITNESS }, Witness::default(), WITNESS] {
            open_witness(parent.path()).store_witness(position);
            assert_eq!(open_witness(parent.path()).load_witness(), position);
        }
        open_directory(parent.path()).delete_volume(KEY.volume).unwrap();
        assert_eq!(open_witness(parent.path()).load_witness(), Witness::default());
    }

    #[test]
    fn witnesses_of_a_deleted_data_directory_are_removed() {
        let [parent, data_directory] = [(); 2].map(|()| tempfile::tempdir_in("/dev/shm").unwrap());
        open_directory(parent.path()).link_data_directory(data_directory.path()).unwrap();
        open_witness(parent.path()).store_witness(WITNESS);
        assert_eq!(open_witness(parent.path()).load_witness(), WITNESS);
        let lock = try_lock_file(File::open(open_directory(parent.path()).path).unwrap()).unwrap();
        drop(data_directory);
        assert_eq!(open_witness(parent.path()).load_witness(), WITNESS);
        drop(lock);
        assert_eq!(open_witness(parent.path()).load_witness(), Witness::default());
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
        WitnessFile::open(file.path()).unwrap().store_witness(WITNESS);
        let valid_bytes = fs::read(&file).unwrap();
        pipevol_fuzz::run_cases(2000, "Some None", |case| {
            let mut bytes = valid_bytes.clone();
            case.mutate_bytes(&mut bytes);
            fs::write(&file, &bytes).unwrap();
            let mut witness = WitnessFile::open(file.path()).unwrap();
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
