//! Reads and writes the objects of one target.

use std::ops::Range;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{GetResultPayload, ListResult, ObjectStore, ObjectStoreExt, PutMode};
use pipevol_api::{Secret, TargetSpec};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::buffers::{Buffer, BufferPool};
use crate::envelope::{self, EncryptionKey, HEADER_BYTES, MAX_OBJECT_BYTES};
use crate::error::allow_missing;
use crate::keys::{ChainId, DataKind, DataName, get_layout_key};
use crate::pack::{BYTES_PER_BLOCK, Pack};
use crate::region::RegionIndex;
use crate::{BLOCK_BYTES, BackupError, Result, target};

const MAX_CAUSE_LENGTH: usize = 600;

/// Fixed when a target is initialized.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Layout {
    pub region_block_count: u32,
    pub pack_block_count: u32,
}

impl Layout {
    /// Regions of 1 GiB, and packs of 8 MiB before compression.
    pub const DEFAULT: Self = Self { region_block_count: 1 << 18, pack_block_count: 2048 };

    pub fn get_region_bytes(self) -> u64 {
        u64::from(self.region_block_count) * BLOCK_BYTES
    }

    pub fn count_regions(self, size_bytes: u64) -> usize {
        size_bytes.div_ceil(self.get_region_bytes()) as usize
    }

    /// The bytes of `region` in a volume of `size_bytes`.
    pub fn get_region_range(self, region: usize, size_bytes: u64) -> Range<u64> {
        let start = region as u64 * self.get_region_bytes();
        start..size_bytes.min(start + self.get_region_bytes())
    }
}

/// The backups in one target. Clones share its connections.
#[derive(Clone)]
pub struct Repository {
    store: Arc<dyn ObjectStore>,
    encryption: Option<Arc<EncryptionKey>>,
    /// A server can repeat them in an error.
    credentials: Arc<[Secret]>,
    random: Arc<Mutex<StdRng>>,
    pub(crate) layout: Layout,
    pub(crate) buffers: BufferPool,
}

impl Repository {
    /// Opens the target, and initializes it if it is new. Fails unless the key matches.
    pub async fn initialize(spec: &TargetSpec) -> Result<Self> {
        target::create_directory(spec)?;
        let mut repository = Self::connect(spec)?;
        let key = get_layout_key();
        // This also tests the credentials of an existing target for writes, and the server for conditions.
        for _ in 0..2 {
            allow_missing(repository.load_layout().await)?;
            let payload = serde_json::to_vec(&repository.layout).expect("it has only numbers");
            if !repository.create_object(&key, payload).await? {
                return repository.load_layout().await.map(|()| repository);
            }
        }
        Err(BackupError::InvalidTarget(format!(
            "the server of {} ignores `If-None-Match` in a write, so it cannot keep a backup safe from a paused node",
            spec.url
        )))
    }

    /// Opens an initialized target. An unmounted file system therefore receives no backup.
    pub async fn open(spec: &TargetSpec) -> Result<Self> {
        let mut repository = Self::connect(spec)?;
        allow_missing(repository.load_layout().await)?.ok_or_else(|| {
            BackupError::InvalidTarget(format!(
                "{} lacks the object {}, which `pipevol backup target add` creates; a directory \
                 must be mounted on every manager and controller node",
                spec.url,
                get_layout_key()
            ))
        })?;
        Ok(repository)
    }

    fn connect(spec: &TargetSpec) -> Result<Self> {
        let (store, encryption) = (target::open_store(spec)?, target::derive_key(spec)?);
        let credentials = spec.credentials.iter().flat_map(|keys| keys.iter_secrets()).cloned();
        let repository = Self::new(store, encryption, Layout::DEFAULT, StdRng::from_os_rng());
        Ok(Self { credentials: credentials.collect(), ..repository })
    }

    pub(crate) fn new(
        store: Arc<dyn ObjectStore>,
        encryption: Option<EncryptionKey>,
        layout: Layout,
        random: StdRng,
    ) -> Self {
        let (encryption, random) = (encryption.map(Arc::new), Arc::new(Mutex::new(random)));
        Self {
            store,
            encryption,
            credentials: Arc::default(),
            random,
            layout,
            buffers: BufferPool::default(),
        }
    }

    async fn load_layout(&mut self) -> Result<()> {
        let layout: Layout = self.read_json(&get_layout_key()).await?;
        if !(1..=Layout::DEFAULT.region_block_count).contains(&layout.region_block_count)
            || !(1..=Layout::DEFAULT.pack_block_count).contains(&layout.pack_block_count)
        {
            return Err(BackupError::for_damage(get_layout_key(), format!("it has {layout:?}")));
        }
        self.layout = layout;
        Ok(())
    }

    pub(crate) fn generate_number(&self) -> u64 {
        self.random.lock().expect("no panic occurs under it").random()
    }

    /// Returns the length of the object. It frees `payload` before the upload.
    pub(crate) async fn write_object(&self, key: &Path, payload: impl AsRef<[u8]>) -> Result<u64> {
        let object =
            envelope::seal_object(&self.buffers, self.encryption.as_deref(), key, payload.as_ref());
        drop(payload);
        let object_bytes = object.len() as u64;
        let result = self.store.put(key, object.into()).await;
        result.map_err(|error| self.describe_failure("write", key, error))?;
        Ok(object_bytes)
    }

    /// Returns false, and changes nothing, if the object exists.
    pub(crate) async fn create_object(&self, key: &Path, payload: Vec<u8>) -> Result<bool> {
        let object =
            envelope::seal_object(&self.buffers, self.encryption.as_deref(), key, &payload);
        match self.store.put_opts(key, object.into(), PutMode::Create.into()).await {
            Ok(_) => Ok(true),
            Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
            Err(error) => Err(self.describe_failure("write", key, error)),
        }
    }

    pub(crate) async fn read_object(&self, key: &Path) -> Result<Buffer> {
        let convert_error = |error| self.convert_read_error(key, error);
        let response = self.store.get(key).await.map_err(convert_error)?;
        let check_length = |length_bytes| {
            let reason = "it is larger than any that pipevol writes";
            (length_bytes <= MAX_OBJECT_BYTES)
                .then_some(length_bytes as usize)
                .ok_or_else(|| BackupError::for_damage(key, reason))
        };
        let mut object = self.buffers.acquire_buffer(check_length(response.meta.size)?);
        let mut chunks = match response.payload {
            GetResultPayload::Stream(chunks) => chunks,
            // The stream of a file would read 8 KiB at a time.
            GetResultPayload::File(..) => stream::once(response.bytes()).boxed(),
        };
        while let Some(chunk) = chunks.try_next().await.map_err(convert_error)? {
            check_length((object.len() + chunk.len()) as u64)?;
            object.extend_from_slice(&chunk);
        }
        envelope::open_object(&self.buffers, self.encryption.as_deref(), key, object)
    }

    pub(crate) async fn write_json(&self, key: &Path, value: &impl Serialize) -> Result<u64> {
        self.write_object(key, serde_json::to_vec(value).expect("every map key is text")).await
    }

    pub(crate) async fn read_json<T: DeserializeOwned>(&self, key: &Path) -> Result<T> {
        let payload = self.read_object(key).await?;
        serde_json::from_slice(&payload).map_err(|error| BackupError::for_damage(key, error))
    }

    pub(crate) async fn write_postcard(&self, key: &Path, value: &impl Serialize) -> Result<u64> {
        self.write_object(key, postcard::to_stdvec(value).expect("every length is known")).await
    }

    pub(crate) async fn read_postcard<T: DeserializeOwned>(&self, key: &Path) -> Result<T> {
        let payload = self.read_object(key).await?;
        postcard::from_bytes(&payload).map_err(|error| BackupError::for_damage(key, error))
    }

    pub(crate) async fn read_index(
        &self,
        chain: ChainId,
        region: usize,
        name: DataName,
    ) -> Result<RegionIndex> {
        let key = chain.get_data_key(region, name, DataKind::Index);
        RegionIndex::from_stored(self.read_postcard(&key).await?, self.layout.region_block_count)
            .ok_or_else(|| BackupError::for_damage(key, "its runs do not describe one region"))
    }

    pub(crate) async fn read_pack(&self, key: &Path) -> Result<Pack> {
        Pack::parse(Bytes::from_owner(self.read_object(key).await?))
            .ok_or_else(|| BackupError::for_damage(key, "its block numbers are invalid"))
    }

    /// Reads only the header of the pack.
    pub(crate) async fn count_pack_blocks(&self, key: &Path) -> Result<usize> {
        let prefix = self.store.get_range(key, 0..HEADER_BYTES as u64).await;
        let prefix = prefix.map_err(|error| self.convert_read_error(key, error))?;
        Ok(envelope::parse_payload_bytes(key, &prefix)? / BYTES_PER_BLOCK)
    }

    pub(crate) async fn has_object(&self, key: &Path) -> Result<bool> {
        let result = self.store.head(key).await;
        Ok(allow_missing(result.map_err(|error| self.convert_read_error(key, error)))?.is_some())
    }

    /// Succeeds if the object is already absent.
    pub(crate) async fn delete_object(&self, key: &Path) -> Result<()> {
        match self.store.delete(key).await {
            Ok(()) | Err(object_store::Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(self.describe_failure("delete", key, error)),
        }
    }

    /// Calls `visit` with the key and the length of each object below `prefix`, in no order.
    pub(crate) async fn visit_objects(
        &self,
        prefix: &Path,
        mut visit: impl FnMut(&Path, u64),
    ) -> Result<()> {
        let objects = self.store.list(Some(prefix));
        let mut objects = objects.map_err(|error| self.describe_failure("list", prefix, error));
        while let Some(object) = objects.next().await.transpose()? {
            visit(&object.location, object.size);
        }
        Ok(())
    }

    pub(crate) async fn list_directories(&self, prefix: &Path) -> Result<Vec<Path>> {
        let listing = self.store.list_with_delimiter(Some(prefix)).await;
        let ListResult { common_prefixes, .. } =
            listing.map_err(|error| self.describe_failure("list", prefix, error))?;
        Ok(common_prefixes)
    }

    fn convert_read_error(&self, key: &Path, error: object_store::Error) -> BackupError {
        match error {
            object_store::Error::NotFound { .. } => BackupError::MissingObject(key.to_string()),
            error => self.describe_failure("read", key, error),
        }
    }

    fn describe_failure(
        &self,
        action: &'static str,
        key: &Path,
        error: object_store::Error,
    ) -> BackupError {
        let (mut cause, root_cause) = (error.to_string(), pipevol_api::describe_root_cause(&error));
        if !cause.contains(&root_cause) {
            cause = format!("{root_cause}: {cause}");
        }
        for secret in self.credentials.iter() {
            cause = cause.replace(secret.expose(), "[redacted]");
        }
        cause.truncate(cause.floor_char_boundary(MAX_CAUSE_LENGTH));
        BackupError::Request { action, key: key.to_string(), cause }
    }
}
