//! The controller service. A volume's id is its name, a snapshot's is `VOLUME@SNAPSHOT`, and a node's is the
//! name of its controller node.

mod creation;
mod names;
mod parameters;
mod snapshots;
mod volumes;

use pipevol_api::Client;
use tonic::{Request, Response};

use crate::build_service_capability;
use crate::errors::Reply;
use crate::operations::Operations;
use crate::proto::controller_server::Controller;
use crate::proto::*;

pub struct ControllerService {
    client: Client,
    volume_operations: Operations,
    snapshot_operations: Operations,
}

impl ControllerService {
    pub fn new(client: Client) -> Self {
        Self {
            client,
            volume_operations: Operations::default(),
            snapshot_operations: Operations::default(),
        }
    }
}

#[tonic::async_trait]
impl Controller for ControllerService {
    async fn controller_get_capabilities(
        &self,
        _: Request<Empty>,
    ) -> Reply<ControllerCapabilities> {
        use ControllerFeature::*;
        let features = [
            CreateDeleteVolume,
            PublishUnpublishVolume,
            ListVolumes,
            GetCapacity,
            CreateDeleteSnapshot,
            ListSnapshots,
            CloneVolume,
            ExpandVolume,
            ListVolumesPublishedNodes,
            VolumeCondition,
            GetVolume,
            SingleNodeMultiWriter,
        ];
        Ok(Response::new(ControllerCapabilities {
            capabilities: features.map(build_service_capability).into(),
        }))
    }

    async fn create_volume(
        &self,
        request: Request<CreateVolumeRequest>,
    ) -> Reply<CreateVolumeResponse> {
        let key = ("name", request.get_ref().name.clone());
        let work = creation::create_volume(self.client.clone(), request.into_inner());
        self.volume_operations.run_exclusively("CreateVolume", key, work).await
    }

    async fn delete_volume(&self, request: Request<VolumeRequest>) -> Reply<Empty> {
        let key = ("volume_id", request.get_ref().volume_id.clone());
        let work = volumes::delete_volume(self.client.clone(), request.into_inner());
        self.volume_operations.run_exclusively("DeleteVolume", key, work).await
    }

    async fn controller_get_volume(&self, request: Request<VolumeRequest>) -> Reply<VolumeEntry> {
        volumes::describe_volume(&self.client, request.get_ref()).await.map(Response::new)
    }

    async fn list_volumes(&self, request: Request<ListRequest>) -> Reply<VolumeList> {
        volumes::list_volumes(&self.client, request.get_ref()).await.map(Response::new)
    }

    async fn validate_volume_capabilities(
        &self,
        request: Request<ValidateRequest>,
    ) -> Reply<ValidateResponse> {
        volumes::validate_capabilities(&self.client, request.into_inner()).await.map(Response::new)
    }

    async fn controller_expand_volume(
        &self,
        request: Request<ControllerExpandRequest>,
    ) -> Reply<ControllerExpandResponse> {
        let key = ("volume_id", request.get_ref().volume_id.clone());
        let work = volumes::expand_volume(self.client.clone(), request.into_inner());
        self.volume_operations.run_exclusively("ControllerExpandVolume", key, work).await
    }

    async fn controller_publish_volume(
        &self,
        request: Request<ControllerPublishRequest>,
    ) -> Reply<Empty> {
        let key = ("volume_id", request.get_ref().volume_id.clone());
        let work = volumes::publish_volume(self.client.clone(), request.into_inner());
        self.volume_operations.run_exclusively("ControllerPublishVolume", key, work).await
    }

    async fn controller_unpublish_volume(
        &self,
        request: Request<ControllerUnpublishRequest>,
    ) -> Reply<Empty> {
        let key = ("volume_id", request.get_ref().volume_id.clone());
        let work = volumes::unpublish_volume(self.client.clone(), request.into_inner());
        self.volume_operations.run_exclusively("ControllerUnpublishVolume", key, work).await
    }

    async fn get_capacity(&self, request: Request<CapacityRequest>) -> Reply<CapacityResponse> {
        creation::get_capacity(&self.client, request.get_ref()).await.map(Response::new)
    }

    async fn create_snapshot(
        &self,
        request: Request<CreateSnapshotRequest>,
    ) -> Reply<SnapshotEntry> {
        let key = ("name", request.get_ref().name.clone());
        let work = snapshots::create_snapshot(self.client.clone(), request.into_inner());
        self.snapshot_operations.run_exclusively("CreateSnapshot", key, work).await
    }

    async fn delete_snapshot(&self, request: Request<DeleteSnapshotRequest>) -> Reply<Empty> {
        let key = ("snapshot_id", request.get_ref().snapshot_id.clone());
        let work = snapshots::delete_snapshot(self.client.clone(), request.into_inner());
        self.snapshot_operations.run_exclusively("DeleteSnapshot", key, work).await
    }

    async fn list_snapshots(&self, request: Request<ListSnapshotsRequest>) -> Reply<SnapshotList> {
        snapshots::list_snapshots(&self.client, request.get_ref()).await.map(Response::new)
    }
}
