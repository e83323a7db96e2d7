//! A local cluster for one benchmark or test.

use std::ops::Deref;
use std::path::Path;

use anyhow::{Context, Result};
use tempfile::TempDir;

use super::{ClusterOptions, LocalCluster, Network};

/// Dropping it kills the nodes and deletes their data. If this process is killed instead, the
/// nodes stop by themselves.
pub struct TemporaryCluster {
    cluster: LocalCluster,
    network: Option<Network>,
    _directory: TempDir,
}

impl TemporaryCluster {
    /// Starts a cluster in a new subdirectory of `parent_directory`.
    pub fn start(
        parent_directory: impl AsRef<Path>,
        executable: impl AsRef<Path>,
        options: ClusterOptions,
    ) -> Result<Self> {
        let temporary = Self::configure(parent_directory, executable, options)?;
        temporary.cluster.start()?;
        Ok(temporary)
    }

    /// As [`Self::start`], but starts no node.
    pub fn configure(
        parent_directory: impl AsRef<Path>,
        executable: impl AsRef<Path>,
        options: ClusterOptions,
    ) -> Result<Self> {
        let directory = TempDir::with_prefix_in("pipevol-", parent_directory)
            .context("cannot create a directory for the temporary cluster")?;
        let mut cluster = LocalCluster::configure(&directory, executable, |_| options)?;
        cluster.is_temporary = true;
        let has_proxies = cluster.get_options().has_proxies;
        let network = has_proxies.then(|| Network::start(&cluster)).transpose()?;
        Ok(Self { cluster, network, _directory: directory })
    }

    /// Panics unless [`ClusterOptions::has_proxies`] was set.
    pub fn get_network(&self) -> &Network {
        self.network.as_ref().expect("network faults require ClusterOptions::has_proxies")
    }
}

impl Deref for TemporaryCluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl Drop for TemporaryCluster {
    fn drop(&mut self) {
        if let Err(error) = self.cluster.kill_all_nodes() {
            anstream::eprintln!("cannot stop the temporary cluster: {error:#}");
        }
        self.cluster.remove_external_sockets();
    }
}
