//! `cluster.toml`: the options, nodes and credentials that a local cluster keeps across restarts.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use anyhow::{Result, ensure};
use pipevol_api::{ManagerCredentials, NodeRole};
use pipevol_protocol::ClusterId;
use serde::{Deserialize, Serialize};

use super::ports::{PortReservation, reserve_ports};

const MAX_NODES_PER_ROLE: usize = 1000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClusterOptions {
    pub replica_count: usize,
    pub controller_count: usize,
    pub manager_count: usize,
    pub etcd_endpoints: Vec<String>,
    pub has_fault_injection: bool,
    pub encrypts_loopback: bool,
    /// Routes the traffic between nodes through a [`super::Network`], which only a
    /// [`super::TemporaryCluster`] runs.
    pub has_proxies: bool,
    /// By role or node name, keys that replace those of the generated config files.
    pub overrides: BTreeMap<String, toml::Table>,
}

impl Default for ClusterOptions {
    fn default() -> Self {
        Self {
            replica_count: 3,
            controller_count: 1,
            manager_count: 1,
            etcd_endpoints: Vec::new(),
            has_fault_injection: false,
            encrypts_loopback: false,
            has_proxies: false,
            overrides: BTreeMap::new(),
        }
    }
}

impl ClusterOptions {
    pub fn get_node_count(&self, role: NodeRole) -> usize {
        match role {
            NodeRole::Manager => self.manager_count,
            NodeRole::Controller => self.controller_count,
            NodeRole::Replica => self.replica_count,
        }
    }

    pub(super) fn validate(&self) -> Result<()> {
        for role in NodeRole::ALL {
            let node_count = self.get_node_count(role);
            ensure!(
                (1..=MAX_NODES_PER_ROLE).contains(&node_count),
                "a local cluster needs 1 to {MAX_NODES_PER_ROLE} {role} nodes, not {node_count}"
            );
        }
        ensure!(
            self.manager_count == 1 || !self.etcd_endpoints.is_empty(),
            "several managers need a shared metadata store; pass --etcd URL,..."
        );
        for key in self.overrides.keys() {
            ensure!(
                is_role_or_node_name(key),
                "cluster.toml has overrides for {key:?}; expected manager, controller, replica or \
                 a node name such as replica-1"
            );
        }
        Ok(())
    }
}

/// The node may be one that a later `up` adds.
fn is_role_or_node_name(text: &str) -> bool {
    let node_name = text.split_once('-').filter(|(_, number)| number.parse::<usize>().is_ok());
    let role_name = node_name.map_or(text, |(role_name, _)| role_name);
    NodeRole::ALL.iter().any(|role| role.as_str() == role_name)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Node {
    pub name: String,
    pub role: NodeRole,
    pub address: SocketAddr,
    pub proxy_address: Option<SocketAddr>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Definition {
    pub id: ClusterId,
    pub credentials: ManagerCredentials,
    pub options: ClusterOptions,
    pub nodes: Vec<Node>,
}

impl Definition {
    /// The result has no nodes until [`Self::apply_options`].
    pub fn generate(options: ClusterOptions) -> Self {
        Self {
            id: ClusterId(rand::random()),
            credentials: ManagerCredentials::generate(),
            options,
            nodes: Vec::new(),
        }
    }

    pub fn list_ports(&self) -> Vec<u16> {
        let addresses = self.nodes.iter().flat_map(|node| [Some(node.address), node.proxy_address]);
        addresses.flatten().map(|address| address.port()).collect()
    }

    /// Adds the nodes that `options` asks for, and returns the reservations of their ports.
    pub fn apply_options(&mut self, options: ClusterOptions) -> Result<Vec<PortReservation>> {
        options.validate()?;
        ensure!(
            options.etcd_endpoints.is_empty() == self.options.etcd_endpoints.is_empty(),
            "--etcd cannot replace the metadata store of an existing cluster; use another --data-dir"
        );
        let mut new_nodes = Vec::new();
        for role in NodeRole::ALL {
            let current_count = self.nodes.iter().filter(|node| node.role == role).count();
            let node_count = options.get_node_count(role);
            ensure!(
                node_count >= current_count,
                "the cluster has {current_count} {role} nodes and cannot shrink to {node_count}; \
                 retire a node with `pipevol node drain` and `pipevol node remove`"
            );
            new_nodes.extend((current_count + 1..=node_count).map(|number| (role, number)));
        }
        let ports_per_node = if options.has_proxies { 2 } else { 1 };
        let reservations = reserve_ports(new_nodes.len() * ports_per_node)?;
        for ((role, number), ports) in
            new_nodes.into_iter().zip(reservations.chunks(ports_per_node))
        {
            self.nodes.push(Node {
                name: format!("{role}-{number}"),
                role,
                address: ports[0].address,
                proxy_address: ports.get(1).map(|port| port.address),
            });
        }
        self.options = options;
        Ok(reservations)
    }
}
