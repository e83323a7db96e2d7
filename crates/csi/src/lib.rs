//! A Container Storage Interface (CSI) driver.
//!
//! The plugin keeps nothing in memory that a repeated call needs. The controller service derives each step
//! from the cluster's records. The node service derives it from the mapper's devices, the mount table and
//! one file in each staging directory. See journal/csi.md.

mod capability;
mod controller;
mod errors;
mod identity;
mod node;
mod operations;

/// The generated messages, clients and servers.
pub mod proto {
    tonic::include_proto!("csi.v1");
}

use pipevol_api::Client;
use pipevol_mapping::MapperClient;
use pipevol_protocol::ClusterId;
use tokio::net::UnixListener;
use tokio_stream::wrappers::UnixListenerStream;

use self::controller::ControllerService;
use self::identity::IdentityService;
use self::node::NodeService;
use self::proto::controller_server::ControllerServer;
use self::proto::identity_server::IdentityServer;
use self::proto::node_server::NodeServer;
use self::proto::{CapabilityType, ServiceCapability, Topology};

pub const DRIVER_NAME: &str = "csi.pipevol";
/// Every controller node reaches every volume, so the cluster is the only constraint.
pub const TOPOLOGY_KEY: &str = "csi.pipevol/cluster";

pub struct PluginConfig {
    pub client: Client,
    pub has_controller_service: bool,
    /// The controller node on this host and that host's mapper, for the node service.
    pub node: Option<(String, MapperClient)>,
}

/// Serves until `shutdown` completes and the open calls have their responses.
pub async fn run_plugin(
    PluginConfig { client, has_controller_service, node }: PluginConfig,
    listener: UnixListener,
    shutdown: impl Future<Output = ()>,
) -> Result<(), tonic::transport::Error> {
    let identity = IdentityService { mapper: node.as_ref().map(|(_, mapper)| mapper.clone()) };
    let controller = has_controller_service.then(|| ControllerService::new(client.clone()));
    let node = node.map(|(name, mapper)| NodeService::new(name, client, mapper));
    tonic::transport::Server::builder()
        .add_service(IdentityServer::new(identity))
        .add_optional_service(controller.map(ControllerServer::new))
        .add_optional_service(node.map(NodeServer::new))
        .serve_with_incoming_shutdown(UnixListenerStream::new(listener), shutdown)
        .await
}

fn build_topology(cluster_id: ClusterId) -> Topology {
    Topology { segments: [(TOPOLOGY_KEY.into(), cluster_id.to_string())].into() }
}

fn build_service_capability(feature: impl Into<i32>) -> ServiceCapability {
    ServiceCapability { rpc: Some(CapabilityType { value: feature.into() }) }
}
