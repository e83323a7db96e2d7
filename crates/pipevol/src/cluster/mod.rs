//! A cluster whose nodes are processes on this machine.
//!
//! ```text
//! DIR/cluster.toml    options, ports and credentials
//! DIR/client.toml     for `--config`
//! DIR/sockets/        the Unix sockets of exports, unless that path is too long or needs escapes
//! DIR/nodes/NAME/     config.toml and tls.pem (generated at each start), credential.toml,
//!                     pid.toml, log, data/
//! ```

mod configs;
mod definition;
mod lifecycle;
mod network;
mod ports;
mod process;
mod readiness;
mod temporary;

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use pipevol_api::{Client, NodeRole, load_config, save_config};
use pipevol_files::create_private_directory;

use self::definition::Definition;
pub use self::definition::{ClusterOptions, Node};
pub use self::network::Network;
pub use self::ports::{PortReservation, reserve_ports};
pub use self::temporary::TemporaryCluster;

pub const CLIENT_CONFIG_FILE_NAME: &str = "client.toml";
pub const DEFINITION_FILE_NAME: &str = "cluster.toml";

/// All state is in the directory, so any process can open a cluster that another one started.
/// The methods block, and must not be called inside a Tokio runtime.
pub struct LocalCluster {
    directory: PathBuf,
    executable: PathBuf,
    definition: Definition,
    /// Whether the nodes that this process starts exit when it does.
    is_temporary: bool,
    _port_reservations: Vec<PortReservation>,
}

impl LocalCluster {
    pub fn exists(directory: &Path) -> bool {
        directory.join(DEFINITION_FILE_NAME).exists()
    }

    /// `executable` is the `pipevol` binary that runs the nodes.
    pub fn open(directory: impl AsRef<Path>, executable: impl AsRef<Path>) -> Result<Self> {
        let directory = directory.as_ref();
        ensure!(
            Self::exists(directory),
            "{} holds no local cluster; pass the --data-dir that `pipevol up` used",
            directory.display()
        );
        Ok(Self {
            directory: directory.canonicalize()?,
            executable: executable.as_ref().into(),
            definition: load_config(&directory.join(DEFINITION_FILE_NAME))?,
            is_temporary: false,
            _port_reservations: Vec::new(),
        })
    }

    /// Creates or extends the cluster in `directory`, and starts no node. `update_options`
    /// receives the cluster's earlier options, or the defaults.
    pub fn configure(
        directory: impl AsRef<Path>,
        executable: impl AsRef<Path>,
        update_options: impl FnOnce(ClusterOptions) -> ClusterOptions,
    ) -> Result<Self> {
        let directory = directory.as_ref();
        ensure!(directory.to_str().is_some(), "data directory {directory:?} is not valid UTF-8");
        create_private_directory(directory)?;
        let _lock = lock_directory(directory)?;
        let path = directory.join(DEFINITION_FILE_NAME);
        let earlier: Option<Definition> = path.exists().then(|| load_config(&path)).transpose()?;
        ensure!(
            earlier.is_some() || !directory.join(CLIENT_CONFIG_FILE_NAME).exists(),
            "{} holds the {CLIENT_CONFIG_FILE_NAME} of another cluster; use another --data-dir",
            directory.display()
        );
        let earlier_options = earlier.as_ref().map(|definition| definition.options.clone());
        let options = update_options(earlier_options.clone().unwrap_or_default());
        let mut definition = earlier.unwrap_or_else(|| Definition::generate(options.clone()));
        let reservations = definition.apply_options(options)?;
        if !reservations.is_empty() || earlier_options.as_ref() != Some(&definition.options) {
            save_config(&path, &definition)?;
        }
        let cluster =
            Self { _port_reservations: reservations, ..Self::open(directory, executable)? };
        for port in cluster.definition.list_ports() {
            ports::claim_port(port, &cluster.directory.join(DEFINITION_FILE_NAME))?;
        }
        save_config(&cluster.get_client_config_path(), &cluster.build_client_config())?;
        Ok(cluster)
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    pub fn get_options(&self) -> &ClusterOptions {
        &self.definition.options
    }

    pub fn get_client_config_path(&self) -> PathBuf {
        self.directory.join(CLIENT_CONFIG_FILE_NAME)
    }

    /// Run the client's calls with [`crate::block_on`]. Network faults do not affect it.
    pub fn create_client(&self) -> Result<Client> {
        Ok(Client::new(&self.build_client_config())?)
    }

    pub fn list_nodes(&self) -> &[Node] {
        &self.definition.nodes
    }

    pub fn list_node_names(&self, role: NodeRole) -> Vec<String> {
        self.iter_nodes(role).map(|node| node.name.clone()).collect()
    }

    pub fn get_node(&self, name: &str) -> Result<&Node> {
        self.list_nodes().iter().find(|node| node.name == name).with_context(|| {
            let ranges = NodeRole::ALL.map(|role| match self.iter_nodes(role).count() {
                1 => format!("{role}-1"),
                node_count => format!("{role}-1 to {role}-{node_count}"),
            });
            format!("the local cluster has no node {name:?}; its nodes are {}", ranges.join(", "))
        })
    }

    pub fn get_data_dir(&self, name: &str) -> PathBuf {
        self.get_node_directory(name).join("data")
    }

    pub fn get_config_path(&self, name: &str) -> PathBuf {
        self.get_node_directory(name).join("config.toml")
    }

    pub fn get_log_path(&self, name: &str) -> PathBuf {
        self.get_node_directory(name).join("log")
    }

    fn get_pid_path(&self, name: &str) -> PathBuf {
        self.get_node_directory(name).join("pid.toml")
    }

    fn get_node_directory(&self, name: &str) -> PathBuf {
        self.directory.join("nodes").join(name)
    }

    fn iter_nodes(&self, role: NodeRole) -> impl Iterator<Item = &Node> {
        self.list_nodes().iter().filter(move |node| node.role == role)
    }
}

/// Serializes the commands that configure, start and stop one cluster.
fn lock_directory(path: &Path) -> Result<File> {
    let result = File::open(path).and_then(|directory| directory.lock().map(|()| directory));
    result.with_context(|| format!("cannot lock directory {}", path.display()))
}
