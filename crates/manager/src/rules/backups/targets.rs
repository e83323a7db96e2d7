//! The targets that the cluster knows. Their secrets are stored encrypted, because a metadata backup is an API response.

use std::time::Instant;

use pipevol_api::{AddTargetRequest, ApiError, ErrorCode, TargetInfo, TargetSpec, validate_name};
use pipevol_protocol::FeatureLevel;
use serde::{Deserialize, Serialize};

use super::{Backups, RequestOrigin};
use crate::rules::cluster::Cluster;
use crate::rules::feature_gate::require_feature_level;
use crate::rules::records::StoredRecord;
use crate::rules::volumes;

const MAX_TARGET_COUNT: usize = 256;
const MAX_SPEC_BYTES: usize = 16 << 10;

#[derive(Serialize, Deserialize)]
pub(in crate::rules) struct TargetRecord {
    pub(super) info: TargetInfo,
    /// A [`TargetSpec`] as JSON.
    sealed_spec: String,
}

impl StoredRecord for TargetRecord {
    fn get_key(&self) -> String {
        format!("backup-targets/{}", self.info.name)
    }
}

impl Backups {
    /// Call it before the target is initialized.
    pub fn validate_target(
        &self,
        cluster: &Cluster,
        request: &AddTargetRequest,
    ) -> Result<(), ApiError> {
        let AddTargetRequest { name, target } = request;
        validate_name("target", name)?;
        require_feature_level(cluster, FeatureLevel::V6, "add a backup target")?;
        match self.targets.get(name).map(|record| &record.info) {
            _ if encode_spec(target).len() > MAX_SPEC_BYTES => Err(ErrorCode::InvalidArgument
                .with_message(format!("the settings of a target may have {MAX_SPEC_BYTES} bytes"))),
            Some(info) if (&info.url, &info.endpoint) != (&target.url, &target.endpoint) => {
                Err(ErrorCode::AlreadyExists.with_message(format!(
                    "backup target {name} already exists at another location; choose another name"
                )))
            }
            None if self.targets.len() >= MAX_TARGET_COUNT => Err(ErrorCode::FailedPrecondition
                .with_message(format!(
                    "the cluster has the maximum of {MAX_TARGET_COUNT} backup targets"
                ))),
            _ => Ok(()),
        }
    }

    /// Running jobs continue with the new credentials.
    pub fn add_target(
        &mut self,
        cluster: &mut Cluster,
        now: Instant,
        origin: &RequestOrigin,
        request: &AddTargetRequest,
    ) -> Result<TargetInfo, ApiError> {
        self.validate_target(cluster, request)?;
        let AddTargetRequest { name, target: spec @ TargetSpec { url, endpoint, key, .. } } =
            request;
        let info = TargetInfo {
            name: name.clone(),
            url: url.clone(),
            endpoint: endpoint.clone(),
            is_encrypted: key.is_some(),
        };
        let sealed_spec = cluster.term.get_record_key().seal_secret(&encode_spec(spec));
        let record = TargetRecord { info: info.clone(), sealed_spec };
        origin.record_audit_event(cluster, now, format!("backup target {name}: add url={url:?}"));
        cluster.write_queue.put_record(&record);
        self.targets.insert(name.clone(), record);
        for job in self.iter_running_jobs().filter(|job| job.info.target == *name) {
            if cluster.volumes.contains_key(&job.volume_id) {
                volumes::notify_controller(cluster, job.volume_id);
            }
        }
        Ok(info)
    }

    pub fn remove_target(
        &mut self,
        cluster: &mut Cluster,
        now: Instant,
        origin: &RequestOrigin,
        name: &str,
    ) -> Result<(), ApiError> {
        let message = format!("backup target {name}: remove");
        if origin.is_executed(cluster, &message) {
            return Ok(());
        }
        let record = self.find_target(name)?;
        if let Some(job) = self.iter_running_jobs().find(|job| job.info.target == name) {
            return Err(job.create_conflict_error(&format!("remove backup target {name}")));
        }
        origin.record_audit_event(cluster, now, message);
        cluster.write_queue.delete_record(record);
        self.targets.remove(name);
        Ok(())
    }

    pub fn list_targets(&self) -> Vec<TargetInfo> {
        self.targets.values().map(|record| record.info.clone()).collect()
    }

    pub fn get_target_spec(&self, cluster: &Cluster, name: &str) -> Result<TargetSpec, ApiError> {
        let json = cluster.term.get_record_key().open_secret(&self.find_target(name)?.sealed_spec);
        json.and_then(|json| serde_json::from_str(&json).ok()).ok_or_else(|| {
            ErrorCode::FailedPrecondition.with_message(format!(
                "the managers' credentials cannot decrypt the settings of backup target {name}; \
                 repeat `pipevol backup target add`"
            ))
        })
    }

    fn find_target(&self, name: &str) -> Result<&TargetRecord, ApiError> {
        self.targets.get(name).ok_or_else(|| {
            ErrorCode::NotFound.with_message(format!(
                "backup target {name:?} does not exist; see `pipevol backup target list`"
            ))
        })
    }
}

fn encode_spec(spec: &TargetSpec) -> String {
    serde_json::to_string(spec).expect("it has only strings")
}
