//! The detach of an orchestrator, which acknowledges no loss that needs a person.
//!
//! An orchestrator detaches by itself, and starts the next client as after a power loss. That covers lost
//! unflushed writes, but only once the old export is fenced. A release therefore keeps
//! [`VolumeRecord::removed_export`], so that every loss still fails the next export. Once the old export
//! is fenced, a new id replaces that, unless a loss has another or an unknown cause.

use std::time::Instant;

use pipevol_api::{ApiError, EventKind, ReleaseRequest};
use pipevol_protocol::{ExportId, FeatureLevel, View, VolumeEventKind, VolumeId};

use super::attachment::remove_view;
use super::{notify_controller, update_volume};
use crate::rules::cluster::Cluster;
use crate::rules::feature_gate::require_feature_level;

pub(super) fn release_volume(
    cluster: &mut Cluster,
    now: Instant,
    id: VolumeId,
    request: &ReleaseRequest,
) -> Result<(), ApiError> {
    let record = &cluster.volumes[&id].record;
    if record.find_export(View::Head).is_some()
        && request.node.as_ref().is_none_or(|node| node == record.get_export_node())
    {
        require_feature_level(cluster, FeatureLevel::V6, "release a volume")?;
        remove_view(cluster, id, View::Head, |record| {
            (record.removed_export, record.is_released) = (record.get_first_export(), true);
        });
    }
    forget_fenced_client(cluster, now, id);
    Ok(())
}

/// Ends the record of a released volume's client, and of the unflushed writes that it may have lost.
pub(super) fn forget_fenced_client(cluster: &mut Cluster, now: Instant, id: VolumeId) {
    let volume = &cluster.volumes[&id];
    let (record, membership) = (&volume.record, &volume.record.membership);
    if !record.is_released {
        return;
    }
    let has_writer = membership.writer.map(|writer| writer.export) >= record.removed_export;
    let has_loss = record.has_failed_export();
    let is_fenced =
        record.unfenced_nodes.is_empty() && cluster.nodes.find_replaced_node(id).is_none();
    // A pending salvage fails only the exports that preceded it.
    let needs_operator = (has_loss && !membership.has_only_unflushed_loss)
        || volume.salvage_count > membership.salvage_count
        || cluster.is_record_suspect(id);
    if !(has_writer || has_loss) || !is_fenced || needs_operator {
        return;
    }
    if has_loss {
        record_loss_event(cluster, now, id);
    }
    update_volume(cluster, id, |record| {
        record.removed_export = Some(ExportId(record.allocate_id()))
    });
    notify_controller(cluster, id);
}

/// Call this when a takeover has served despite a possible loss of the writes of export `writer`. It has failed no
/// export if that one was released first, or if its client was local to another host.
pub(super) fn report_released_loss(
    cluster: &mut Cluster,
    now: Instant,
    id: VolumeId,
    writer: ExportId,
) {
    let record = &cluster.volumes[&id].record;
    let replaced_export = record.find_export(View::Head).and_then(|export| export.replaced_export);
    if (record.is_released || replaced_export > Some(writer)) && !record.has_failed_export() {
        record_loss_event(cluster, now, id);
    }
}

fn record_loss_event(cluster: &mut Cluster, now: Instant, id: VolumeId) {
    let message = format!(
        "an orchestrator has released volume {} and its export is fenced, so the next client may \
         start; unflushed writes of the previous one may be lost, as after a power loss",
        cluster.volumes[&id].record.name
    );
    cluster.record_event(
        now,
        EventKind::Volume(VolumeEventKind::DataLost),
        Some(id),
        None,
        message,
    );
}
