//! An object store in memory whose requests are delayed, fail, and outlive their sender.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures_util::stream::{self, BoxStream};
use futures_util::{FutureExt, StreamExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::*;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

#[derive(Debug)]
pub struct Behavior {
    random: SmallRng,
    /// Each request takes this long, and one in `pause_interval` up to 1,000 times as long.
    pub latency: Duration,
    pub pause_interval: Option<u32>,
    pub error_probability: f64,
    /// By method and extension, such as `get pack`.
    pub request_counts: BTreeMap<String, u64>,
    pub downloaded_bytes: u64,
    /// A paused worker has written a manifest after the removal of its record.
    pub has_late_manifest: bool,
}

#[derive(Clone, Debug)]
pub struct FaultyStore {
    pub objects: Arc<InMemory>,
    behavior: Arc<Mutex<Behavior>>,
}

impl FaultyStore {
    pub fn new(seed: u64) -> Self {
        let (latency, pause_interval, error_probability, request_counts, downloaded_bytes) =
            Default::default();
        let random = SmallRng::seed_from_u64(seed);
        let behavior = Behavior {
            random,
            latency,
            pause_interval,
            error_probability,
            request_counts,
            downloaded_bytes,
            has_late_manifest: false,
        };
        Self { objects: Arc::default(), behavior: Arc::new(Mutex::new(behavior)) }
    }

    pub fn get_behavior(&self) -> MutexGuard<'_, Behavior> {
        self.behavior.lock().unwrap()
    }

    /// The keys that end with `suffix`, and their lengths.
    pub fn list_objects(&self, suffix: &str) -> Vec<(Path, u64)> {
        let objects =
            self.objects.list(None).try_collect::<Vec<_>>().now_or_never().unwrap().unwrap();
        let objects = objects.into_iter().map(|object| (object.location, object.size));
        objects.filter(|(key, _)| key.as_ref().ends_with(suffix)).collect()
    }

    async fn delay_or_fail(&self) -> Result<()> {
        let (delay, fails) = {
            let Behavior { random, latency, pause_interval, error_probability, .. } =
                &mut *self.get_behavior();
            let is_paused = pause_interval.is_some_and(|interval| random.random_ratio(1, interval));
            let factor = if is_paused { random.random_range(1..1000) } else { 1 };
            (*latency * factor, random.random_bool(*error_probability))
        };
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        if fails {
            Err(Error::Generic { store: "test", source: "injected error".into() })
        } else {
            Ok(())
        }
    }

    /// The request takes effect even if its sender is cancelled, and may do so although it fails.
    async fn run_request<T: Send + 'static>(
        &self,
        (method, key): (&str, Option<&Path>),
        request: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let name = format!("{method} {}", key.and_then(Path::extension).unwrap_or_default());
        *self.get_behavior().request_counts.entry(name.trim().into()).or_default() += 1;
        let store = self.clone();
        let task = tokio::spawn(async move {
            store.delay_or_fail().await?;
            let result = request.await;
            store.delay_or_fail().await.and(result)
        });
        task.await?
    }
}

impl fmt::Display for FaultyStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "FaultyStore")
    }
}

#[async_trait::async_trait]
impl ObjectStore for FaultyStore {
    async fn put_opts(
        &self,
        key: &Path,
        payload: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        let (store, path) = (self.clone(), key.clone());
        let request = async move {
            if let Some(stem) = path.as_ref().strip_suffix(".manifest") {
                let record = store.objects.head(&format!("{stem}.record").into()).await;
                store.get_behavior().has_late_manifest |= record.is_err();
            }
            store.objects.put_opts(&path, payload, options).await
        };
        self.run_request(("put", Some(key)), request).await
    }

    async fn get_opts(&self, key: &Path, options: GetOptions) -> Result<GetResult> {
        let (objects, path, is_head) = (self.objects.clone(), key.clone(), options.head);
        let request = async move { objects.get_opts(&path, options).await };
        let result =
            self.run_request((if is_head { "head" } else { "get" }, Some(key)), request).await?;
        self.get_behavior().downloaded_bytes +=
            if is_head { 0 } else { result.range.end - result.range.start };
        Ok(result)
    }

    fn delete_stream(
        &self,
        keys: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let store = self.clone();
        let delete = move |key: Path| {
            let (store, objects, path) = (store.clone(), store.objects.clone(), key.clone());
            async move {
                store
                    .run_request(("delete", Some(&key)), async move { objects.delete(&path).await })
                    .await?;
                Ok(key)
            }
        };
        keys.and_then(delete).boxed()
    }

    /// As on a file system, it has no order, and may or may not show an object that is created or deleted meanwhile.
    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (store, prefix) = (self.clone(), prefix.cloned());
        let listing = async move {
            let read_objects = || {
                let (objects, prefix) = (store.objects.clone(), prefix.clone());
                store.run_request(("list", None), async move {
                    objects.list(prefix.as_ref()).try_collect().await
                })
            };
            let (first, second): (Vec<ObjectMeta>, Vec<_>) =
                (read_objects().await?, read_objects().await?);
            let mut counts = BTreeMap::new();
            for object in first.into_iter().chain(second) {
                counts.entry(object.location.clone()).or_insert((object, 0)).1 += 1;
            }
            let random = &mut store.get_behavior().random;
            counts.retain(|_, (_, count)| *count == 2 || random.random_ratio(1, 4));
            let mut objects = Vec::from_iter(counts.into_values().map(|(object, _)| Ok(object)));
            objects.shuffle(random);
            Result::<_>::Ok(stream::iter(objects))
        };
        stream::once(listing).try_flatten().boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let (objects, prefix) = (self.objects.clone(), prefix.cloned());
        self.run_request(("list", None), async move {
            objects.list_with_delimiter(prefix.as_ref()).await
        })
        .await
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        panic!("an interrupted multipart upload would leak space")
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        panic!("the checksum of an object covers its key")
    }
}
