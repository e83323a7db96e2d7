//! The metadata store: string keys and values, with compare-and-swap transactions.

mod checksum;
mod embedded;
mod etcd;
mod etcd_gateway;
mod etcd_history;

use std::path::PathBuf;

use pipevol_api::ManagerConfig;

pub use self::checksum::add_checksum;
pub(crate) use self::checksum::{has_checksum, verify_record, verify_records};
use self::embedded::EmbeddedStore;
use self::etcd::EtcdStore;
use crate::rules::{DecodeError, Records, Writes};

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("metadata store {0} is in use; stop the other manager first")]
    InUse(PathBuf),
    #[error("metadata store {path} failed: {cause}")]
    Embedded { path: PathBuf, cause: Box<redb::Error> },
    #[error(
        "metadata store {location} is damaged: {cause}; no volume data is affected. Stop the managers, \
         move that store aside, run `pipevol metadata restore` if you have a backup, start the \
         managers, and run `pipevol metadata recover --skip-losses`"
    )]
    Damaged { location: String, cause: String },
    #[error("invalid etcd config: {0}")]
    EtcdConfig(String),
    /// A transaction that fails like this may still take effect, at any later time.
    #[error("etcd is unavailable: {0}")]
    Unavailable(String),
}

/// All records as of one moment.
#[derive(Clone, Debug, Default)]
pub struct Snapshot {
    pub records: Records,
    /// The etcd revision of the last transaction until that moment.
    revision: u64,
    /// The latest change arrived as a transaction, and not by loading all records.
    pub is_incremental: bool,
}

/// Applies `writes` atomically and durably if `guard_key` has `expected_value`.
#[derive(Clone, Debug)]
pub struct Transaction {
    pub guard_key: &'static str,
    /// `None` expects the key to be absent.
    pub expected_value: Option<String>,
    pub writes: Writes,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TransactionOutcome {
    Committed,
    /// Nothing was written, because the guard key has this value.
    Conflict(Option<String>),
}

pub enum MetadataStore {
    Embedded(EmbeddedStore),
    Etcd(Box<EtcdStore>),
}

impl MetadataStore {
    pub fn open(config: &ManagerConfig) -> Result<Self, StoreError> {
        match &config.etcd {
            Some(etcd) => EtcdStore::new(etcd, config.cluster_id).map(Box::new).map(Self::Etcd),
            None => EmbeddedStore::open(&config.data_dir).map(Self::Embedded),
        }
    }

    /// Whether another process can write to the store while this one has it open.
    pub fn is_shared(&self) -> bool {
        matches!(self, Self::Etcd(_))
    }

    pub(crate) fn create_damage_error(&self, cause: DecodeError) -> StoreError {
        let location = match self {
            Self::Embedded(store) => store.get_path().display().to_string(),
            Self::Etcd(store) => format!("{} in etcd", store.get_prefix()),
        };
        StoreError::Damaged { location, cause: cause.to_string() }
    }

    /// See [`pipevol_api::ClusterStatus::metadata_warning`].
    pub async fn find_warning(&self) -> Option<String> {
        match self {
            Self::Embedded(_) => None,
            Self::Etcd(store) => store.find_compaction_warning().await,
        }
    }

    pub async fn load_snapshot(&self) -> Result<Snapshot, StoreError> {
        match self {
            Self::Embedded(store) => store.load_snapshot().await,
            Self::Etcd(store) => store.load_snapshot().await,
        }
    }

    pub async fn commit_transaction(
        &self,
        transaction: &Transaction,
    ) -> Result<TransactionOutcome, StoreError> {
        match self {
            Self::Embedded(store) => store.commit_transaction(transaction.clone()).await,
            Self::Etcd(store) => store.commit_transaction(transaction).await,
        }
    }

    /// Advances `snapshot` by whole transactions. A shared store waits about a second for one.
    pub async fn refresh_snapshot(&self, snapshot: &mut Snapshot) -> Result<(), StoreError> {
        match self {
            Self::Embedded(store) => store.load_snapshot().await.map(|loaded| *snapshot = loaded),
            Self::Etcd(store) => store.refresh_snapshot(snapshot).await,
        }
    }
}
