//! The parameters of a storage class. Their names and values are those of `pipevol volume create` and `set`.

use std::collections::BTreeMap;
use std::error::Error;

use pipevol_api::units::{parse_duration, parse_size};
use pipevol_api::{CreateVolumeRequest, UpdateVolumeRequest, format_full_name};
use tonic::Status;

use crate::errors::CallResult;

/// Kubernetes' sidecars add such parameters for their own use.
const SIDECAR_PREFIX: &str = "csi.storage.k8s.io/";
const LABEL_PREFIX: &str = "label.";

#[derive(Default)]
pub struct VolumeParameters {
    /// Without a size and a snapshot. Its name is only the project's prefix.
    pub creation: CreateVolumeRequest,
    pub limits: UpdateVolumeRequest,
}

pub fn iter_driver_parameters(
    parameters: &BTreeMap<String, String>,
) -> impl Iterator<Item = (&String, &String)> {
    parameters.iter().filter(|(key, _)| !key.starts_with(SIDECAR_PREFIX))
}

impl VolumeParameters {
    pub fn parse(parameters: &BTreeMap<String, String>) -> CallResult<Self> {
        let mut parsed = Self::default();
        for (key, value) in iter_driver_parameters(parameters) {
            parsed.set_parameter(key, value).map_err(|error| {
                Status::invalid_argument(format!(
                    "invalid parameter {key:?} with the value {value:?}: {error}"
                ))
            })?;
        }
        Ok(parsed)
    }

    fn set_parameter(&mut self, key: &str, value: &str) -> Result<(), Box<dyn Error>> {
        let Self { creation, limits } = self;
        match key {
            "project" => creation.name = format_full_name(value, ""),
            "replicas" => creation.replica_count = Some(value.parse()?),
            "min-replicas" => creation.min_replica_count = Some(value.parse()?),
            "shards" => creation.shard_count = Some(value.parse()?),
            "io-timeout" => {
                creation.io_timeout_ms = Some(parse_duration(value)?.as_millis().try_into()?)
            }
            "failure-domain" => {
                creation.failure_domain = Some(serde_json::from_value(value.into())?)
            }
            "image" => creation.image = Some(value.into()),
            "max-iops" => limits.max_iops = Some(value.parse()?),
            "max-bandwidth" => limits.max_bandwidth_bytes = Some(parse_size(value)?),
            "max-inflight" => limits.max_inflight = Some(value.parse()?),
            _ => {
                let label = key.strip_prefix(LABEL_PREFIX).ok_or(
                    "expected project, replicas, min-replicas, shards, io-timeout, failure-domain, image, max-iops, \
                     max-bandwidth, max-inflight or label.KEY",
                )?;
                creation.labels.insert(label.into(), value.into());
            }
        }
        Ok(())
    }
}
