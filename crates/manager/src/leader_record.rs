//! The record that every transaction compares and replaces.
//!
//! No two transactions write the same value. So a transaction fails once another manager has
//! written, a delayed duplicate never applies twice, and a manager whose claim succeeds knows that
//! its copy of the other records is complete.

use std::sync::Arc;
use std::time::{Duration, Instant};

use pipevol_api::{ManagerConfig, get_unix_time_ms};
use pipevol_protocol::ClusterId;
use serde::{Deserialize, Serialize};

use crate::ManagerError;
use crate::rules::{DecodeError, FEATURE_LEVEL_KEY, Records, Writes, split_writes};
use crate::store::{
    MetadataStore, StoreError, Transaction, TransactionOutcome, add_checksum, has_checksum,
    verify_record, verify_records,
};

pub const LEADER_KEY: &str = "leader";
const STORE_RETRY_DELAY: Duration = Duration::from_millis(200);
/// The format of release 0.5.0, whose managers may be standbys. The first term converts earlier ones to it.
const BASE_FORMAT_VERSION: u32 = 4;
/// The transaction that raises the feature level also sets this format, which release 0.5.0 refuses.
pub const FORMAT_VERSION: u32 = 5;

/// The format of a backup of `records`.
pub fn get_format_version(records: &Records) -> u32 {
    if records.contains_key(FEATURE_LEVEL_KEY) { FORMAT_VERSION } else { BASE_FORMAT_VERSION }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Holder {
    Manager {
        name: String,
        host: String,
        url: String,
    },
    /// The other records are incomplete.
    Restore,
    Vacant,
}

#[derive(Serialize, Deserialize)]
struct LeaderRecord {
    format_version: u32,
    cluster_id: ClusterId,
    holder: Holder,
    term: u64,
    /// Random.
    transaction_id: u64,
    /// See [`crate::rules::Manager::are_records_checked`].
    #[serde(default)]
    are_records_checked: bool,
}

impl LeaderRecord {
    fn decode(value: &str) -> Result<Self, DecodeError> {
        let record: Self = serde_json::from_str(value)
            .map_err(|error| DecodeError { key: LEADER_KEY.into(), reason: error.to_string() })?;
        verify_record(LEADER_KEY, value, record.format_version).map(|()| record)
    }
}

/// Writes to the store for as long as no one else does.
pub struct FencedWriter {
    store: Arc<MetadataStore>,
    record: LeaderRecord,
    stored_value: Option<String>,
    /// A transaction whose outcome is unknown. It survives the cancellation of a call.
    unsettled: Option<Transaction>,
}

impl FencedWriter {
    /// A writer that succeeds only if the store still equals `records`.
    pub fn new(
        store: Arc<MetadataStore>,
        config: &ManagerConfig,
        records: &Records,
    ) -> Result<Self, ManagerError> {
        let expected = config.cluster_id;
        let stored_value = records.get(LEADER_KEY).cloned();
        let record = match &stored_value {
            Some(value) => {
                LeaderRecord::decode(value).map_err(|error| store.create_damage_error(error))?
            }
            None => LeaderRecord {
                format_version: BASE_FORMAT_VERSION,
                cluster_id: expected,
                holder: Holder::Vacant,
                term: 0,
                transaction_id: 0,
                are_records_checked: false,
            },
        };
        if !(1..=FORMAT_VERSION).contains(&record.format_version) {
            return Err(ManagerError::UnknownFormat(record.format_version));
        }
        if record.cluster_id != expected {
            return Err(ManagerError::ForeignCluster { found: record.cluster_id, expected });
        }
        Ok(Self { store, record, stored_value, unsettled: None })
    }

    pub fn get_holder(&self) -> &Holder {
        &self.record.holder
    }

    pub fn are_records_checked(&self) -> bool {
        self.record.are_records_checked
    }

    pub fn set_records_checked(&mut self, are_checked: bool) {
        self.record.are_records_checked = are_checked;
    }

    /// Names `holder` in the following transactions, and returns the new term. The clock keeps
    /// terms distinct even if the store is lost.
    pub fn start_term(&mut self, holder: Holder) -> u64 {
        self.record.holder = holder;
        self.record.term = get_unix_time_ms().max(self.record.term + 1);
        self.record.term
    }

    pub fn verify_records(&self, records: &Records) -> Result<(), DecodeError> {
        verify_records(records, self.record.format_version)
    }

    /// Stores each of `records` that lacks a checksum with one, and then at least the base format.
    /// Returns as [`Self::commit_writes`] does.
    pub async fn commit_current_format(
        &mut self,
        records: Records,
    ) -> Result<Option<Instant>, StoreError> {
        let outdated = records.into_iter().filter(|(_, value)| !has_checksum(value));
        for batch in split_writes(outdated.map(|(key, value)| (key, Some(value))).collect()) {
            if self.commit_writes(batch).await?.is_none() {
                return Ok(None);
            }
        }
        self.record.format_version = self.record.format_version.max(BASE_FORMAT_VERSION);
        self.commit_writes(Writes::new()).await
    }

    /// Retries while the store is unavailable. Returns a time before the commit, or `None` if
    /// another writer has taken over.
    pub async fn commit_writes(
        &mut self,
        mut writes: Writes,
    ) -> Result<Option<Instant>, StoreError> {
        if !self.settle_transaction().await? {
            return Ok(None);
        }
        match writes.get(FEATURE_LEVEL_KEY) {
            Some(Some(_)) => self.record.format_version = FORMAT_VERSION,
            // A restore replaces the records with those of the base format.
            Some(None) => self.record.format_version = BASE_FORMAT_VERSION,
            None => {}
        }
        self.record.transaction_id = rand::random();
        writes.insert(LEADER_KEY.into(), Some(serde_json::json!(self.record).to_string()));
        for (key, value) in &mut writes {
            *value = value.as_ref().map(|value| add_checksum(key, value));
        }
        let expected_value = self.stored_value.clone();
        self.unsettled = Some(Transaction { guard_key: LEADER_KEY, expected_value, writes });
        let sent_at = Instant::now();
        Ok(self.settle_transaction().await?.then_some(sent_at))
    }

    async fn settle_transaction(&mut self) -> Result<bool, StoreError> {
        let Some(transaction) = &self.unsettled else { return Ok(true) };
        let new_value = &transaction.writes[LEADER_KEY];
        let mut has_warned = false;
        loop {
            match self.store.commit_transaction(transaction).await {
                // A conflict with the new value means that an earlier attempt was committed.
                Ok(TransactionOutcome::Conflict(value)) if value != *new_value => return Ok(false),
                Ok(_) => break,
                Err(error) => wait_to_retry(error, &mut has_warned).await?,
            }
        }
        self.stored_value = new_value.clone();
        self.unsettled = None;
        Ok(true)
    }
}

/// Returns a permanent error, and logs only the first error of an outage.
pub async fn wait_to_retry(error: StoreError, has_warned: &mut bool) -> Result<(), StoreError> {
    if !matches!(error, StoreError::Unavailable(_)) {
        return Err(error);
    }
    if !std::mem::replace(has_warned, true) {
        tracing::warn!(%error, "retrying");
    }
    tokio::time::sleep(STORE_RETRY_DELAY).await;
    Ok(())
}
