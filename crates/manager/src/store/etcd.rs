//! The store of several managers, under one key prefix in etcd.

use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use pipevol_api::EtcdConfig;
use pipevol_protocol::ClusterId;
use serde::{Deserialize, Deserializer, de};
use serde_json::json;
use tokio::sync::Mutex;

use super::etcd_gateway::EtcdGateway;
use super::etcd_history::HistoryTracker;
use super::{Snapshot, StoreError, Transaction, TransactionOutcome};

const MAX_PAGE_KEYS: usize = 1024;
/// A page of very large values can exceed the request timeout, so a failed page is tried again
/// with this many keys.
const MIN_PAGE_KEYS: usize = 16;
/// The leader writes more often than this, so a silent watch may be on a member that is cut off.
const WATCH_TIMEOUT: Duration = Duration::from_secs(1);
const COMPACTED_ERROR_TEXT: &str = "revision has been compacted";

pub struct EtcdStore {
    gateway: EtcdGateway,
    prefix: String,
    /// The first key after those with the prefix, in base64.
    range_end: String,
    history: Mutex<HistoryTracker>,
    /// The revision of the first compaction that has failed since the last successful one.
    uncompacted_revision: Mutex<Option<u64>>,
}

// The gateway omits each field that has its default value, and writes 64-bit integers as strings.

#[derive(Default, Deserialize)]
#[serde(default)]
struct KeyValue {
    #[serde(deserialize_with = "deserialize_base64")]
    key: String,
    #[serde(deserialize_with = "deserialize_base64")]
    value: String,
    #[serde(deserialize_with = "deserialize_integer")]
    mod_revision: u64,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Header {
    #[serde(deserialize_with = "deserialize_integer")]
    revision: u64,
}

#[derive(Deserialize)]
struct RangeResponse {
    header: Header,
    #[serde(default)]
    kvs: Vec<KeyValue>,
    #[serde(default)]
    more: bool,
}

#[derive(Deserialize)]
struct TransactionResponse {
    header: Header,
    #[serde(default)]
    succeeded: bool,
    #[serde(default)]
    responses: Vec<OperationResponse>,
}

#[derive(Deserialize)]
struct OperationResponse {
    response_range: Option<RangeResponse>,
}

#[derive(Deserialize)]
struct WatchMessage {
    result: WatchResponse,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct WatchResponse {
    #[serde(deserialize_with = "deserialize_integer")]
    compact_revision: u64,
    events: Vec<WatchEvent>,
}

#[derive(Deserialize)]
struct WatchEvent {
    #[serde(default, rename = "type")]
    kind: String,
    kv: KeyValue,
}

enum WatchOutcome {
    Changes(Vec<WatchEvent>),
    /// The snapshot's last transaction is compacted, or belongs to an etcd that was replaced.
    UnknownHistory {
        /// etcd refuses a watch below this revision. It is 0 if etcd has not refused this one.
        compact_revision: u64,
    },
}

impl EtcdStore {
    pub(super) fn new(config: &EtcdConfig, cluster_id: ClusterId) -> Result<Self, StoreError> {
        let prefix = format!("/pipevol/{cluster_id}/");
        // '0' is the successor of '/'.
        let range_end = BASE64_STANDARD.encode(format!("/pipevol/{cluster_id}0"));
        Ok(Self {
            gateway: EtcdGateway::new(config)?,
            prefix,
            range_end,
            history: Mutex::default(),
            uncompacted_revision: Mutex::default(),
        })
    }

    pub(super) fn get_prefix(&self) -> &str {
        &self.prefix
    }

    pub(super) async fn load_snapshot(&self) -> Result<Snapshot, StoreError> {
        self.read_all_pages(0).await
    }

    /// Reads every page at the revision of the first. The snapshot gets the revision of its last write, where
    /// its watch starts. If that is below `compact_revision`, it keeps the revision of the read.
    async fn read_all_pages(&self, compact_revision: u64) -> Result<Snapshot, StoreError> {
        let (mut snapshot, mut last_write_revision) = (Snapshot::default(), None);
        loop {
            let page = match self.read_next_page(&snapshot, MAX_PAGE_KEYS).await {
                Ok(page) => page,
                Err(_) => self.read_next_page(&snapshot, MIN_PAGE_KEYS).await?,
            };
            if snapshot.revision == 0 {
                snapshot.revision = page.header.revision;
            }
            for entry in page.kvs {
                last_write_revision = last_write_revision.max(Some(entry.mod_revision));
                snapshot.records.insert(self.strip_prefix(&entry.key).into(), entry.value);
            }
            if !page.more {
                last_write_revision.take_if(|revision| *revision < compact_revision);
                snapshot.revision = last_write_revision.unwrap_or(snapshot.revision);
                return Ok(snapshot);
            }
        }
    }

    pub(super) async fn commit_transaction(
        &self,
        transaction: &Transaction,
    ) -> Result<TransactionOutcome, StoreError> {
        let guard_key = self.encode_key(transaction.guard_key);
        let comparison = match &transaction.expected_value {
            Some(value) => {
                json!({ "key": guard_key, "target": "VALUE", "value": BASE64_STANDARD.encode(value) })
            }
            None => json!({ "key": guard_key, "target": "CREATE", "create_revision": 0 }),
        };
        let operations = transaction.writes.iter().map(|(key, value)| {
            let key = self.encode_key(key);
            match value.as_ref().map(|value| BASE64_STANDARD.encode(value)) {
                Some(value) => json!({ "request_put": { "key": key, "value": value } }),
                None => json!({ "request_delete_range": { "key": key } }),
            }
        });
        let request = json!({
            "compare": [comparison],
            "success": Vec::from_iter(operations),
            "failure": [{ "request_range": { "key": guard_key } }],
        });
        let response: TransactionResponse = self.gateway.call_method("kv/txn", &request).await?;
        if response.succeeded {
            let byte_count = transaction
                .writes
                .iter()
                .map(|(key, value)| key.len() + value.as_ref().map_or(0, String::len))
                .sum();
            self.compact_if_due(response.header.revision, byte_count).await;
            return Ok(TransactionOutcome::Committed);
        }
        let guard = response.responses.into_iter().find_map(|item| item.response_range?.kvs.pop());
        Ok(TransactionOutcome::Conflict(guard.map(|entry| entry.value)))
    }

    async fn compact_if_due(&self, revision: u64, byte_count: usize) {
        let Some(revision) = self.history.lock().await.record_commit(revision, byte_count) else {
            return;
        };
        if self.compact_history(revision).await.is_ok() {
            *self.uncompacted_revision.lock().await = None;
        } else {
            self.uncompacted_revision.lock().await.get_or_insert(revision);
        }
    }

    async fn compact_history(&self, revision: u64) -> Result<(), StoreError> {
        let request = json!({ "revision": revision });
        match self.gateway.call_method::<de::IgnoredAny>("kv/compaction", &request).await {
            Err(error) if !error.to_string().contains(COMPACTED_ERROR_TEXT) => {
                tracing::warn!(%error, revision, "cannot compact etcd; see `pipevol status`");
                Err(error)
            }
            _ => Ok(()),
        }
    }

    /// Repeats a failed compaction, so that the warning ends as soon as its cause does.
    pub(super) async fn find_compaction_warning(&self) -> Option<String> {
        let revision = (*self.uncompacted_revision.lock().await)?;
        // The read fails if etcd compacts by itself.
        self.read_next_page(&Snapshot { revision, ..Snapshot::default() }, 1).await.ok()?;
        let Err(StoreError::Unavailable(cause)) = self.compact_history(revision).await else {
            return None;
        };
        Some(format!(
            "etcd refuses compaction ({cause}); no data is at risk, but once etcd reaches its quota, a \
             volume that loses a replica stalls. Start etcd with `--auto-compaction-mode=revision \
             --auto-compaction-retention=10000`, or grant the managers' etcd user the role root"
        ))
    }

    pub(super) async fn refresh_snapshot(&self, snapshot: &mut Snapshot) -> Result<(), StoreError> {
        let watch = tokio::time::timeout(WATCH_TIMEOUT, self.watch_changes(snapshot));
        let Ok(Some(outcome)) = watch.await else {
            // A linearizable read selects a member that has a quorum, and renews the token.
            let page = self.read_next_page(&Snapshot::default(), 1).await?;
            let was_restored = page.header.revision < snapshot.revision;
            if was_restored {
                *snapshot = self.load_snapshot().await?;
            }
            return Ok(());
        };
        let events = match outcome {
            WatchOutcome::Changes(events) => events,
            WatchOutcome::UnknownHistory { compact_revision } => {
                *snapshot = self.read_all_pages(compact_revision).await?;
                return Ok(());
            }
        };
        for WatchEvent { kind, kv } in events {
            let key = self.strip_prefix(&kv.key);
            match kind.as_str() {
                "DELETE" => snapshot.records.remove(key),
                _ => snapshot.records.insert(key.into(), kv.value),
            };
            (snapshot.revision, snapshot.is_incremental) = (kv.mod_revision, true);
        }
        Ok(())
    }

    /// Waits for the first changes after `snapshot`.
    ///
    /// The watch starts at the snapshot's last transaction. Its values include a random id, so only
    /// an etcd with the snapshot's history repeats them. Also, if the watch started at the next revision
    /// and exactly that one were compacted, etcd 3.4 would report no error and omit its deletions.
    async fn watch_changes(&self, snapshot: &Snapshot) -> Option<WatchOutcome> {
        let revision = snapshot.revision;
        let is_in_snapshot = |event: &WatchEvent| {
            let value = (event.kind != "DELETE").then_some(&event.kv.value);
            snapshot.records.get(self.strip_prefix(&event.kv.key)) == value
        };
        let request = json!({ "create_request": {
            "key": self.encode_key(""), "range_end": self.range_end, "start_revision": revision,
        } });
        let mut stream = self.gateway.open_stream("watch", &request).await?;
        let (mut line, mut has_same_history) = (Vec::new(), false);
        loop {
            for part in stream.chunk().await.ok()??.split_inclusive(|byte| *byte == b'\n') {
                line.extend_from_slice(part);
                if line.ends_with(b"\n") {
                    let WatchMessage { result } = serde_json::from_slice(&line).ok()?;
                    let (changes, repeated): (Vec<_>, Vec<_>) = result
                        .events
                        .into_iter()
                        .partition(|event| event.kv.mod_revision > revision);
                    has_same_history |= !repeated.is_empty() && repeated.iter().all(is_in_snapshot);
                    let compact_revision = result.compact_revision;
                    if compact_revision != 0 || !(has_same_history || changes.is_empty()) {
                        return Some(WatchOutcome::UnknownHistory { compact_revision });
                    }
                    if !changes.is_empty() {
                        return Some(WatchOutcome::Changes(changes));
                    }
                    line.clear();
                }
            }
        }
    }

    async fn read_next_page(
        &self,
        snapshot: &Snapshot,
        limit: usize,
    ) -> Result<RangeResponse, StoreError> {
        let start = snapshot.records.last_key_value().map(|(key, _)| format!("{key}\0"));
        let request = json!({
            "key": self.encode_key(&start.unwrap_or_default()),
            "range_end": self.range_end,
            "revision": snapshot.revision,
            "limit": limit,
        });
        self.gateway.call_method("kv/range", &request).await
    }

    fn encode_key(&self, key: &str) -> String {
        BASE64_STANDARD.encode(format!("{}{key}", self.prefix))
    }

    fn strip_prefix<'a>(&self, key: &'a str) -> &'a str {
        key.strip_prefix(&self.prefix).unwrap_or(key)
    }
}

fn deserialize_base64<'de, D: Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    let bytes =
        BASE64_STANDARD.decode(String::deserialize(deserializer)?).map_err(de::Error::custom)?;
    String::from_utf8(bytes).map_err(de::Error::custom)
}

fn deserialize_integer<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
}
