//! Generates the config files. They are rewritten at each start, so that a copy of a cluster's
//! directory never runs on the data of the original.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use pipevol_api::{
    Claims, ClientConfig, ClusterConfig, ControllerConfig, EtcdConfig, ManagerConfig, NodeConfig,
    NodeRole, Principal, ReplicaConfig, Secret, Subject, load_config, save_config,
};
use pipevol_files::{create_private_directory, replace_private_file};
use pipevol_protocol::Checksum;
use toml::{Table, Value};

use super::{LocalCluster, Node};

/// A Unix socket's path has at most 107 bytes. This leaves room for a subdirectory for each
/// controller and for the file name.
const MAX_SOCKET_ROOT_BYTES: usize = 55;

impl LocalCluster {
    pub(super) fn build_client_config(&self) -> ClientConfig {
        let managers = self.iter_nodes(NodeRole::Manager);
        ClientConfig {
            managers: managers.map(|node| format!("http://{}", node.address)).collect(),
            token: self.definition.credentials.admin_token.clone(),
            tls_credential: None,
        }
    }

    pub(super) fn write_node_config(&self, node: &Node) -> Result<()> {
        create_private_directory(&self.get_node_directory(&node.name))?;
        let mut config = self.build_role_config(node)?;
        for key in [node.role.as_str(), &node.name] {
            merge_tables(
                &mut config,
                self.get_options().overrides.get(key).unwrap_or(&Table::new()),
            );
        }
        Ok(save_config(&self.get_config_path(&node.name), &config)?)
    }

    pub(super) fn get_credential_path(&self, name: &str) -> PathBuf {
        self.get_node_directory(name).join("credential.toml")
    }

    /// The path depends on no environment variable, since an export must keep its URI.
    pub(super) fn get_socket_root(&self) -> PathBuf {
        // QEMU decodes a URI's query before it splits it, so it rejects an escaped `&` or `%`.
        let needs_no_escape = |byte: &u8| byte.is_ascii_alphanumeric() || b"/._-".contains(byte);
        Some(self.directory.join("sockets"))
            .filter(|path| path.as_os_str().as_encoded_bytes().iter().all(needs_no_escape))
            .filter(|path| path.as_os_str().len() <= MAX_SOCKET_ROOT_BYTES)
            .unwrap_or_else(|| {
                // A copy of the cluster has the same id, and must not remove these sockets.
                let identity = format!("{}{}", self.definition.id, self.directory.display());
                format!("/tmp/pipevol-{:016x}", Checksum::compute(identity.as_bytes()).0).into()
            })
    }

    fn build_role_config(&self, node: &Node) -> Result<Table> {
        let data_dir = self.get_data_dir(&node.name);
        let node_config = NodeConfig {
            host: format!("host-{}", node.name),
            rack: Some(format!("rack-{}", node.name)),
            advertise_address: node.proxy_address,
            ..NodeConfig::new(&node.name, node.address)
        };
        Ok(match node.role {
            NodeRole::Manager => {
                let endpoints = self.get_options().etcd_endpoints.clone();
                let credentials = self.definition.credentials.clone();
                Table::try_from(ManagerConfig {
                    etcd: (!endpoints.is_empty())
                        .then(|| EtcdConfig { endpoints, ..EtcdConfig::default() }),
                    ..ManagerConfig::new(node_config, self.definition.id, credentials, data_dir)
                })?
            }
            NodeRole::Controller => Table::try_from(ControllerConfig {
                socket_dir: self.create_socket_directory(node)?,
                ..ControllerConfig::new(node_config, self.build_cluster_config(node)?, data_dir)
            })?,
            NodeRole::Replica => Table::try_from(ReplicaConfig {
                fault_injection: self.get_options().has_fault_injection,
                ..ReplicaConfig::new(node_config, self.build_cluster_config(node)?, vec![data_dir])
            })?,
        })
    }

    fn build_cluster_config(&self, node: &Node) -> Result<ClusterConfig> {
        // A removed node keeps its revoked credential for as long as it keeps its data.
        let path = self.get_credential_path(&node.name);
        if !path.exists() || !self.get_data_dir(&node.name).exists() {
            let token = self.definition.credentials.issue_node_token(node.role, &node.name);
            save_config(&path, &ClientConfig { token, ..self.build_client_config() })?;
        }
        let token = load_config::<ClientConfig>(&path)?.token;
        let encrypt_loopback = self.get_options().encrypts_loopback;
        let scheme = if encrypt_loopback { "https" } else { "http" };
        let format_url =
            |node: &Node| format!("{scheme}://{}", node.proxy_address.unwrap_or(node.address));
        Ok(ClusterConfig {
            id: self.definition.id,
            managers: self.iter_nodes(NodeRole::Manager).map(format_url).collect(),
            credential_file: self.write_tls_credential(node, &token)?,
            token: (!encrypt_loopback).then_some(token),
            encrypt_loopback,
        })
    }

    /// The certificate has the serial of `token`, so that removing the node revokes both.
    fn write_tls_credential(&self, node: &Node, token: &Secret) -> Result<PathBuf> {
        let credentials = &self.definition.credentials;
        let Some(Principal::Node(identity)) = credentials.authenticate_token(token.expose()) else {
            bail!("{} is invalid; delete it", self.get_credential_path(&node.name).display());
        };
        let tls_names = vec![node.address.ip().to_string()];
        let claims = Claims { subject: Subject::Node(identity), tls_names };
        let path = self.get_node_directory(&node.name).join("tls.pem");
        let issued = credentials.authority.issue_credential(&claims, None)?;
        replace_private_file(&path, issued.format_pem())?;
        Ok(path)
    }

    fn create_socket_directory(&self, node: &Node) -> Result<PathBuf> {
        let root = self.get_socket_root();
        create_private_directory(&root)?;
        // Another user can create a path in /tmp first.
        let metadata = fs::symlink_metadata(&root)?;
        ensure!(
            metadata.uid() == rustix::process::geteuid().as_raw() && metadata.mode() & 0o022 == 0,
            "socket directory {} is writable by another user; remove it",
            root.display()
        );
        let directory = root.join(node.name.trim_start_matches("controller-"));
        create_private_directory(&directory)?;
        Ok(directory)
    }
}

fn merge_tables(table: &mut Table, overrides: &Table) {
    for (key, value) in overrides {
        match (table.get_mut(key), value) {
            (Some(Value::Table(table)), Value::Table(overrides)) => merge_tables(table, overrides),
            _ => drop(table.insert(key.clone(), value.clone())),
        }
    }
}
