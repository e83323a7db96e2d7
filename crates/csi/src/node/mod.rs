//! The node service.

mod file_systems;
mod mounts;
mod programs;
mod publishing;
mod stage_record;
mod staging;
mod usage;

use std::path::PathBuf;

use pipevol_api::{AttachedVolume, Client};
use pipevol_mapping::{Device, MapperClient};
use tonic::{Request, Response, Status};

use crate::errors::{CallResult, Reply, convert_api_error, convert_map_error, require_field};
use crate::operations::Operations;
use crate::proto::node_server::Node;
use crate::proto::*;
use crate::{build_service_capability, build_topology};

pub struct NodeService {
    host: Host,
    operations: Operations,
}

/// What the cluster and the mapper know about this host's volumes.
#[derive(Clone)]
struct Host {
    node: String,
    client: Client,
    mapper: MapperClient,
}

impl Host {
    async fn require_attachment(&self, volume: &str) -> CallResult<AttachedVolume> {
        let attachments =
            self.client.list_node_attachments(&self.node).await.map_err(convert_api_error)?;
        attachments.volumes.into_iter().find(|attachment| attachment.name == volume).ok_or_else(
            || {
                Status::not_found(format!(
                    "volume {volume:?} does not exist, or is not published on node {}",
                    self.node
                ))
            },
        )
    }

    async fn find_device(&self, volume: &str) -> CallResult<Option<Device>> {
        self.mapper.find_device(volume).await.map_err(convert_map_error)
    }

    async fn require_device(&self, volume: &str) -> CallResult<Device> {
        self.find_device(require_field("volume_id", volume)?).await?.ok_or_else(|| {
            Status::not_found(format!("volume {volume:?} is not staged on node {}", self.node))
        })
    }
}

/// Resolves the links in the parent of `path` as the mount table does. A failed file system may be at `path` itself.
fn parse_path(field_name: &str, path: &str) -> CallResult<PathBuf> {
    let path = PathBuf::from(require_field(field_name, path)?);
    let Some((parent, name)) = path.parent().zip(path.file_name()).filter(|_| path.is_absolute())
    else {
        return Err(Status::invalid_argument(format!(
            "{field_name} must be an absolute path, not {path:?}"
        )));
    };
    Ok(parent.canonicalize().map_or_else(|_| path.clone(), |parent| parent.join(name)))
}

impl NodeService {
    pub fn new(node: String, client: Client, mapper: MapperClient) -> Self {
        Self { host: Host { node, client, mapper }, operations: Operations::default() }
    }
}

#[tonic::async_trait]
impl Node for NodeService {
    async fn node_get_capabilities(&self, _: Request<Empty>) -> Reply<NodeCapabilities> {
        use NodeFeature::*;
        let features = [
            StageUnstageVolume,
            GetVolumeStats,
            ExpandVolume,
            VolumeCondition,
            SingleNodeMultiWriter,
        ];
        Ok(Response::new(NodeCapabilities {
            capabilities: features.map(build_service_capability).into(),
        }))
    }

    async fn node_get_info(&self, _: Request<Empty>) -> Reply<NodeInfo> {
        let Host { node, client, .. } = &self.host;
        let cluster_id =
            client.list_node_attachments(node).await.map_err(convert_api_error)?.cluster_id;
        Ok(Response::new(NodeInfo {
            node_id: node.clone(),
            accessible_topology: Some(build_topology(cluster_id)),
        }))
    }

    async fn node_stage_volume(&self, request: Request<StageRequest>) -> Reply<Empty> {
        let key = ("volume_id", request.get_ref().volume_id.clone());
        let work = staging::stage_volume(self.host.clone(), request.into_inner());
        self.operations.run_exclusively("NodeStageVolume", key, work).await
    }

    async fn node_unstage_volume(&self, request: Request<PathRequest>) -> Reply<Empty> {
        let key = ("volume_id", request.get_ref().volume_id.clone());
        let work = staging::unstage_volume(self.host.clone(), request.into_inner());
        self.operations.run_exclusively("NodeUnstageVolume", key, work).await
    }

    async fn node_publish_volume(&self, request: Request<NodePublishRequest>) -> Reply<Empty> {
        let key = ("volume_id", request.get_ref().volume_id.clone());
        let work = publishing::publish_volume(self.host.clone(), request.into_inner());
        self.operations.run_exclusively("NodePublishVolume", key, work).await
    }

    async fn node_unpublish_volume(&self, request: Request<PathRequest>) -> Reply<Empty> {
        let key = ("volume_id", request.get_ref().volume_id.clone());
        let work = publishing::unpublish_volume(self.host.clone(), request.into_inner());
        self.operations.run_exclusively("NodeUnpublishVolume", key, work).await
    }

    async fn node_get_volume_stats(
        &self,
        request: Request<PathRequest>,
    ) -> Reply<VolumeStatistics> {
        usage::get_volume_statistics(&self.host, request.get_ref()).await.map(Response::new)
    }

    async fn node_expand_volume(
        &self,
        request: Request<NodeExpandRequest>,
    ) -> Reply<NodeExpandResponse> {
        let key = ("volume_id", request.get_ref().volume_id.clone());
        let work = usage::expand_volume(self.host.clone(), request.into_inner());
        self.operations.run_exclusively("NodeExpandVolume", key, work).await
    }
}
