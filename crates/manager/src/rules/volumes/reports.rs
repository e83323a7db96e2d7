//! Applies what a controller node reports about its volumes.

use std::collections::BTreeMap;
use std::time::Instant;

use pipevol_api::VolumeReport;
use pipevol_protocol::VolumeId;

use super::attachment::record_export_states;
use super::notify_controller;
use super::observation::Observation;
use super::retention::clear_accepted_loss;
use super::salvage::clear_ended_salvage;
use super::snapshots::name_unlisted_snapshots;
use crate::rules::cluster::Cluster;
use crate::rules::{repair, slowness};

/// Reports about volumes that are not assigned to the node are ignored.
pub fn apply_volume_reports(
    cluster: &mut Cluster,
    now: Instant,
    name: &str,
    mut reports: BTreeMap<VolumeId, VolumeReport>,
) {
    cluster.repair.handle_controller_report();
    for id in Vec::from_iter(cluster.nodes[name].volumes.iter().copied()) {
        let volume = cluster.volumes.get_volume_mut(id);
        let was_available = volume.is_available();
        volume.record_last_available_time(now);
        let previous = volume.observation.take();
        let previous_stamp =
            previous.as_ref().and_then(|previous| previous.report.status.unrecorded_stamp);
        let stamp = reports.get(&id).and_then(|report| report.status.unrecorded_stamp);
        let is_first_report = previous.is_none() && reports.contains_key(&id);
        volume.observation =
            reports.remove(&id).map(|report| Observation::new(now, previous, report));
        volume.update_data_bytes();
        if is_first_report {
            volume.last_available_at = now;
        }
        if was_available != volume.is_available() {
            cluster.repair.request_scheduling();
        }
        if stamp != previous_stamp
            && stamp.is_some_and(|stamp| cluster.volumes[&id].record.membership.supersedes(stamp))
        {
            // The controller waits for the current membership.
            notify_controller(cluster, id);
        }
        if cluster.is_record_suspect(id) {
            continue;
        }
        cluster.write_queue.start_group();
        record_export_states(cluster, id);
        clear_ended_salvage(cluster, id);
        name_unlisted_snapshots(cluster, now, id);
        clear_accepted_loss(cluster, id);
        if !repair::list_removable_replicas(cluster, &cluster.volumes[&id]).is_empty() {
            repair::repair_volume(cluster, now, id);
        }
    }
    slowness::index_reports(cluster, now, name);
}
