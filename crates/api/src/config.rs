//! The TOML files of the client and the three daemons.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::{fs, io};

use pipevol_files::replace_private_file;
use pipevol_protocol::ClusterId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{ApiError, ErrorCode, ManagerCredentials, Secret, validate_name};

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot read config file {path}: {cause}")]
    Read { path: PathBuf, cause: io::Error },
    #[error(transparent)]
    Write(#[from] io::Error),
    #[error("invalid config file {path}, line {line}: {message}")]
    Parse { path: PathBuf, line: usize, message: String },
    #[error("cannot encode the config as TOML: {0}")]
    Encode(#[from] toml::ser::Error),
}

pub fn load_config<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigError> {
    let text =
        fs::read_to_string(path).map_err(|cause| ConfigError::Read { path: path.into(), cause })?;
    // The parser's own rendering quotes the line, which may hold a secret.
    toml::from_str(&text).map_err(|error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line = 1 + text.bytes().take(offset).filter(|byte| *byte == b'\n').count();
        ConfigError::Parse { path: path.into(), line, message: error.message().into() }
    })
}

pub fn save_config<T: Serialize>(path: &Path, config: &T) -> Result<(), ConfigError> {
    Ok(replace_private_file(path, toml::to_string(config)?)?)
}

/// `client.toml`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientConfig {
    /// The URL of every manager, such as `https://host:7400`.
    pub managers: Vec<String>,
    pub token: Secret,
    /// An operator credential in PEM format, which an `https` URL requires.
    pub tls_credential: Option<Secret>,
}

/// The `[node]` table of every daemon.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub name: String,
    /// Failure domain label of the server.
    pub host: String,
    /// Failure domain label of the rack. A node without one shares a rack with no other host.
    pub rack: Option<String>,
    pub listen: SocketAddr,
    /// The address that other nodes connect to, if it differs from `listen`.
    pub advertise_address: Option<SocketAddr>,
}

impl NodeConfig {
    /// A node that is its own failure domain.
    pub fn new(name: &str, listen: SocketAddr) -> Self {
        Self { name: name.into(), host: name.into(), rack: None, listen, advertise_address: None }
    }

    pub fn get_advertised_address(&self) -> SocketAddr {
        self.advertise_address.unwrap_or(self.listen)
    }

    /// A daemon calls this before it binds `listen`.
    pub fn validate(&self) -> Result<(), ApiError> {
        validate_name("node", &self.name)?;
        validate_name("host", &self.host)?;
        self.rack.iter().try_for_each(|rack| validate_name("rack", rack))?;
        let address = self.get_advertised_address();
        if address.ip().is_unspecified() {
            let message = format!("other nodes cannot connect to {address}; set advertise_address");
            return Err(ErrorCode::InvalidArgument.with_message(message));
        }
        Ok(())
    }
}

/// The `[cluster]` table of a controller or replica daemon.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterConfig {
    pub id: ClusterId,
    pub managers: Vec<String>,
    /// This node's certificate, the CA's certificate and this node's key. The daemon replaces the
    /// file when it renews the certificate.
    pub credential_file: PathBuf,
    /// Replaces the certificate for `http` manager URLs, which must be on loopback.
    pub token: Option<Secret>,
    /// Encrypts data links on loopback too.
    #[serde(default)]
    pub encrypt_loopback: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ControllerConfig {
    pub data_dir: PathBuf,
    /// Holds the Unix sockets of exports.
    pub socket_dir: PathBuf,
    /// Lets the sockets' group connect too, such as a QEMU that runs as another user. It is off
    /// because that group can then read and write every volume that is attached on this node.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub socket_group_access: bool,
    /// The default depends on the core count.
    pub event_loop_count: Option<usize>,
    /// Bounds the unsynced writes, outstanding requests and unsent replies of all volumes. The default
    /// is a sixteenth of the memory, and at least 1 GiB.
    pub memory_budget_bytes: Option<u64>,
    /// The further connections that each link to a replica keeps at any load, of at most 3. By default, only a
    /// link that saturates a core has any. Set it where the network limits the rate of one connection.
    pub min_channel_count: Option<usize>,
    /// Time between two steps of a volume's background scrub. A step reads about 1 MiB.
    pub scrub_interval_ms: Option<u64>,
    /// A file whose contents change only when every client of this node's Unix sockets has ended. The
    /// default is the kernel's boot id.
    pub boot_id_file: Option<PathBuf>,
    /// Serves `/health/live` and `/health/registered` over plain HTTP, without authentication.
    pub health_listen: Option<SocketAddr>,
    pub node: NodeConfig,
    pub cluster: ClusterConfig,
}

impl ControllerConfig {
    pub fn new(node: NodeConfig, cluster: ClusterConfig, data_dir: PathBuf) -> Self {
        let socket_dir = data_dir.join("sockets");
        Self {
            data_dir,
            socket_dir,
            socket_group_access: false,
            event_loop_count: None,
            memory_budget_bytes: None,
            min_channel_count: None,
            scrub_interval_ms: None,
            boot_id_file: None,
            health_listen: None,
            node,
            cluster,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicaConfig {
    /// One directory for each disk.
    pub data_dirs: Vec<PathBuf>,
    /// The most space to use on each disk. The default is its whole file system.
    pub capacity_bytes: Option<u64>,
    /// The default depends on the core count.
    pub event_loop_count: Option<usize>,
    /// Memory budget for the cached index pages of all stores. The default grows with the disks' capacity.
    pub index_cache_bytes: Option<u64>,
    /// The default is `inline` on tmpfs, else `io_uring` if the kernel allows it, else `threads`.
    pub disk_engine: Option<DiskEngineName>,
    /// Whether block data bypasses the page cache. By default it does on a device that supports it.
    pub direct_io: Option<bool>,
    /// Whether flushes commit to the disk's journal. By default they do. See `journal/disk-journal.md`.
    pub journal: Option<bool>,
    /// The size of each disk's staging ring in `witness_dir` while it is idle. Less than 8 MiB counts as 8 MiB.
    #[serde(default = "get_default_staging_bytes")]
    pub staging_bytes: u64,
    /// What the staging rings of all disks may grow to under load. The default is a sixteenth of the memory.
    pub staging_budget_bytes: Option<u64>,
    /// A private directory on tmpfs for the staging rings, and the evidence that the host has not rebooted. The default is
    /// `/dev/shm/pipevol-witness-<user id>`.
    pub witness_dir: Option<PathBuf>,
    /// Allows `pipevol fault set` on this node.
    #[serde(default)]
    pub fault_injection: bool,
    /// Serves `/health/live` and `/health/registered` over plain HTTP, without authentication.
    pub health_listen: Option<SocketAddr>,
    pub node: NodeConfig,
    pub cluster: ClusterConfig,
}

/// How a replica's reads and writes reach the kernel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskEngineName {
    Inline,
    IoUring,
    Threads,
}

fn get_default_staging_bytes() -> u64 {
    64 << 20
}

impl ReplicaConfig {
    pub fn new(node: NodeConfig, cluster: ClusterConfig, data_dirs: Vec<PathBuf>) -> Self {
        Self {
            data_dirs,
            capacity_bytes: None,
            event_loop_count: None,
            index_cache_bytes: None,
            disk_engine: None,
            direct_io: None,
            journal: None,
            staging_bytes: get_default_staging_bytes(),
            staging_budget_bytes: None,
            witness_dir: None,
            fault_injection: false,
            health_listen: None,
            node,
            cluster,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ManagerConfig {
    pub cluster_id: ClusterId,
    /// Holds the embedded metadata store.
    pub data_dir: PathBuf,
    /// Host names for the manager's certificate, which always has the advertised IP address.
    #[serde(default)]
    pub tls_names: Vec<String>,
    /// Refuses plaintext from loopback addresses too.
    #[serde(default)]
    pub require_tls: bool,
    pub node: NodeConfig,
    /// The same on every manager.
    pub credentials: ManagerCredentials,
    /// Replaces the embedded store, and is required for several managers.
    pub etcd: Option<EtcdConfig>,
    #[serde(default)]
    pub policy: ManagerPolicy,
}

impl ManagerConfig {
    pub fn validate(&self) -> Result<(), ApiError> {
        self.node.validate()?;
        self.credentials.validate()?;
        self.policy.validate()
    }

    pub fn new(
        node: NodeConfig,
        cluster_id: ClusterId,
        credentials: ManagerCredentials,
        data_dir: PathBuf,
    ) -> Self {
        Self {
            cluster_id,
            data_dir,
            tls_names: Vec::new(),
            require_tls: false,
            node,
            credentials,
            etcd: None,
            policy: Default::default(),
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EtcdConfig {
    pub endpoints: Vec<String>,
    /// The certificate of etcd's CA, which an `https` endpoint requires.
    pub ca_file: Option<PathBuf>,
    /// A client certificate for etcd, whose key is in `key_file`.
    pub certificate_file: Option<PathBuf>,
    pub key_file: Option<PathBuf>,
    pub user: Option<EtcdUser>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EtcdUser {
    pub name: String,
    pub password: Secret,
}

/// Parameters of placement, repair and certificates.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ManagerPolicy {
    /// A node is down after this long without a heartbeat.
    pub node_timeout_ms: u64,
    /// A replica that is unreachable or cannot rebuild for this long gets a replacement.
    pub replacement_grace_ms: u64,
    /// The most rebuilds that one node is the target of, and the most that it is the source of. Without
    /// it, only the budgets of the links and disks limit them.
    pub max_rebuilds_per_node: Option<usize>,
    /// A disk with less free space receives no new replica.
    pub min_available_bytes: u64,
    /// A disk with a smaller share of free space is `filling`. No optional move takes a disk below it.
    pub space_warning_percent: u8,
    /// Replicas move off a disk with a smaller share of free space.
    pub space_move_percent: u8,
    /// Only the repair of a degraded volume may take a disk below this share of free space.
    pub min_free_percent: u8,
    /// Limits the total size of a disk's replicas, relative to its capacity. A repair may exceed it.
    pub max_provisioned_percent: Option<u32>,
    /// The time over which the growth of the disks is measured. The default is six hours.
    pub growth_window_ms: Option<u64>,
    /// Whether replicas move from filling and loaded disks to the least loaded ones.
    pub rebalancing: bool,
    /// A node renews its certificate at each start, and after each tenth of this time.
    pub certificate_lifetime_ms: u64,
}

impl ManagerPolicy {
    pub fn validate(&self) -> Result<(), ApiError> {
        let heartbeat_interval_ms = crate::HEARTBEAT_INTERVAL.as_millis() as u64;
        for (key, value, bound) in [
            ("node_timeout_ms", self.node_timeout_ms, heartbeat_interval_ms),
            ("max_rebuilds_per_node", self.max_rebuilds_per_node.unwrap_or(usize::MAX) as u64, 0),
            ("certificate_lifetime_ms", self.certificate_lifetime_ms, 0),
        ] {
            if value <= bound {
                let message = format!("policy.{key} must be above {bound}, not {value}");
                return Err(ErrorCode::InvalidArgument.with_message(message));
            }
        }
        // Otherwise a move could make its target the source of the next one.
        let lower_percent = self.min_free_percent.max(self.space_move_percent);
        if !(lower_percent..100).contains(&self.space_warning_percent) {
            return Err(ErrorCode::InvalidArgument.with_message(format!(
                "policy.space_warning_percent must be below 100, and at least space_move_percent and \
                 min_free_percent, not {}",
                self.space_warning_percent
            )));
        }
        Ok(())
    }
}

impl Default for ManagerPolicy {
    fn default() -> Self {
        Self {
            node_timeout_ms: 5_000,
            replacement_grace_ms: 60_000,
            max_rebuilds_per_node: None,
            min_available_bytes: 16 << 20,
            space_warning_percent: 15,
            space_move_percent: 10,
            min_free_percent: 5,
            max_provisioned_percent: None,
            growth_window_ms: None,
            rebalancing: true,
            certificate_lifetime_ms: 90 * 86_400_000,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn unknown_key_is_rejected_by_name_and_line_without_its_value() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, "managers = []\n\ntokne = \"hunter2\"\n").unwrap();
        let message = load_config::<ClientConfig>(file.path()).unwrap_err().to_string();
        assert!(message.contains("line 3") && message.contains("`tokne`"), "{message}");
        assert!(!message.contains("hunter2"), "{message}");
    }

    #[test]
    fn policy_that_allows_no_rebuild_is_refused() {
        let policy = ManagerPolicy { max_rebuilds_per_node: Some(0), ..Default::default() };
        assert!(policy.validate().unwrap_err().message.contains("max_rebuilds_per_node"));
    }

    #[test]
    fn saved_config_is_private_and_loads() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("manager.toml");
        let node = NodeConfig::new("manager-1", "127.0.0.1:7400".parse().unwrap());
        let config =
            ManagerConfig::new(node, ClusterId(7), ManagerCredentials::generate(), "data".into());
        save_config(&path, &config).unwrap();
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        let loaded: ManagerConfig = load_config(&path).unwrap();
        assert!(loaded.credentials.admin_token.matches(config.credentials.admin_token.expose()));
    }

    /// Enables the commented keys, and saves the text as a Windows editor does.
    fn load_sample<T: DeserializeOwned>(text: &str) -> T {
        let lines = text.lines().filter(|line| !line.starts_with("# "));
        let lines: Vec<_> = lines.map(|line| line.trim_start_matches('#')).collect();
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, format!("\u{feff}{}", lines.join("\r\n"))).unwrap();
        load_config(file.path()).unwrap()
    }

    #[test]
    fn packaged_samples_load_with_their_optional_keys() {
        let replica: ReplicaConfig =
            load_sample(include_str!("../../../packaging/examples/replica.toml"));
        assert_eq!(replica.capacity_bytes, Some(2_000_000_000_000));
        let controller: ControllerConfig =
            load_sample(include_str!("../../../packaging/examples/controller.toml"));
        assert_eq!(controller.scrub_interval_ms, Some(2000));
        let credentials = BTreeMap::from([("credentials", ManagerCredentials::generate())]);
        let text = include_str!("../../../packaging/examples/manager.toml").to_owned();
        let manager: ManagerConfig = load_sample(&(text + &toml::to_string(&credentials).unwrap()));
        assert_eq!(manager.etcd.unwrap().endpoints.len(), 3);
        manager.credentials.authority.validate().unwrap();
        for node in [replica.node, controller.node, manager.node] {
            node.validate().unwrap();
        }
    }

    #[test]
    fn wildcard_listen_address_needs_an_advertised_one() {
        let node = NodeConfig::new("replica-1", "0.0.0.0:7400".parse().unwrap());
        assert!(node.validate().unwrap_err().message.contains("advertise_address"));
    }
}
