//! The identity service.

use pipevol_mapping::MapperClient;
use tonic::{Request, Response, Status};

use crate::DRIVER_NAME;
use crate::errors::Reply;
use crate::proto::identity_server::Identity;
use crate::proto::plugin_capability::Kind;
use crate::proto::*;

pub struct IdentityService {
    pub mapper: Option<MapperClient>,
}

#[tonic::async_trait]
impl Identity for IdentityService {
    async fn get_plugin_info(&self, _: Request<Empty>) -> Reply<PluginInfo> {
        let vendor_version = env!("CARGO_PKG_VERSION").into();
        Ok(Response::new(PluginInfo { name: DRIVER_NAME.into(), vendor_version }))
    }

    /// Every instance gives the capabilities of the whole driver.
    async fn get_plugin_capabilities(&self, _: Request<Empty>) -> Reply<PluginCapabilities> {
        let kinds = [
            Kind::Service(CapabilityType { value: PluginService::Controller.into() }),
            Kind::Service(CapabilityType { value: PluginService::AccessibilityConstraints.into() }),
            Kind::VolumeExpansion(CapabilityType { value: Expansion::Online.into() }),
        ];
        let capabilities = kinds.map(|kind| PluginCapability { kind: Some(kind) }).into();
        Ok(Response::new(PluginCapabilities { capabilities }))
    }

    /// It calls no manager, because an orchestrator restarts a plugin that fails, and unstaging needs none.
    async fn probe(&self, _: Request<Empty>) -> Reply<ProbeResponse> {
        if let Some(mapper) = &self.mapper {
            mapper
                .list_devices()
                .await
                .map_err(|error| Status::failed_precondition(error.message))?;
        }
        Ok(Response::new(ProbeResponse { ready: Some(true) }))
    }
}
