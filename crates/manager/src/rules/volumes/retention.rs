//! Explains why a controller keeps a replica, and lets an operator give up the blocks that it may have.

use pipevol_api::{ApiError, ErrorCode};
use pipevol_protocol::{DiskId, Retention, VolumeId};

use super::notify_controller;
use super::volume::Volume;
use crate::rules::cluster::Cluster;
use crate::rules::records::NodeMode;

impl Volume {
    fn get_retention(&self) -> Option<&Retention> {
        let retention = self.get_status()?.retention.as_ref()?;
        (retention.loss.is_none() || retention.loss != self.accepted_loss).then_some(retention)
    }

    pub fn is_kept(&self, disk: DiskId) -> bool {
        self.get_retention().is_some_and(|retention| retention.disks.contains(&disk))
    }

    pub fn describe_retention(&self) -> Option<String> {
        let Retention { reason, loss, .. } = self.get_retention()?;
        let Some(loss) = loss else { return Some(reason.clone()) };
        if loss.offsets.is_empty() {
            return Some(format!(
                "{reason}; to return to them, stop the other replicas' nodes and run `pipevol volume \
                 salvage {0}`, or give them up with `pipevol volume accept-loss {0} --blocks {1}`",
                self.record.name, loss.block_count
            ));
        }
        Some(format!(
            "{reason}; repair that disk, write those blocks again, or give them up with \
             `pipevol volume accept-loss {} --blocks {}`",
            self.record.name, loss.block_count
        ))
    }
}

/// Present if the volume keeps a replica on a disk or node that is draining.
pub fn describe_retained_drain(cluster: &Cluster, volume: &Volume) -> Option<String> {
    let is_draining = |disk: &&DiskId| {
        volume.record.is_placed(**disk)
            && (cluster.disks[disk].record.is_draining()
                || cluster.get_disk_node(**disk).record.mode == NodeMode::Draining)
    };
    volume.get_retention()?.disks.iter().find(is_draining)?;
    Some(format!("volume {}: {}", volume.record.name, volume.describe_retention()?))
}

pub(super) fn accept_loss(
    cluster: &mut Cluster,
    id: VolumeId,
    block_count: u64,
) -> Result<(), ApiError> {
    let volume = cluster.volumes.get_volume_mut(id);
    let loss = volume.get_status().and_then(|status| status.retention.as_ref()?.loss.clone());
    let problem = match loss.or_else(|| volume.accepted_loss.clone()) {
        None => "it keeps no replica for unreadable blocks".to_owned(),
        Some(loss) if loss.block_count != block_count => {
            format!("it has {} unreadable blocks, not {block_count}", loss.block_count)
        }
        loss => {
            volume.accepted_loss = loss;
            notify_controller(cluster, id);
            return Ok(());
        }
    };
    Err(ErrorCode::FailedPrecondition.with_message(format!(
        "cannot accept a loss of volume {0}: {problem}; see `pipevol volume show {0}`",
        volume.record.name
    )))
}

/// An acceptance ends once the volume has no surplus or stale replica.
pub(super) fn clear_accepted_loss(cluster: &mut Cluster, id: VolumeId) {
    let Volume { record, accepted_loss, .. } = cluster.volumes.get_volume_mut(id);
    let has_ended = record.replicas.len() <= record.replica_count.into()
        && record.replicas.len() == record.membership.healthy_set.len();
    if accepted_loss.take_if(|_| has_ended).is_some() {
        notify_controller(cluster, id);
    }
}
