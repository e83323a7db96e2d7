//! Applies what a controller node reports about its volumes.

use std::collections::BTreeMap;
use std::time::Instant;

use pipevol_api::{VolumeCounters, VolumeReport};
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
        apply_volume_report(cluster, now, id, reports.remove(&id));
    }
    slowness::index_reports(cluster, now, name);
}

/// The same for a partial report. The node's other volumes keep their reports.
pub fn amend_volume_reports(
    cluster: &mut Cluster,
    now: Instant,
    name: &str,
    reports: BTreeMap<VolumeId, VolumeReport>,
    counters: Vec<VolumeCounters>,
) {
    cluster.repair.handle_controller_report();
    for (id, report) in reports {
        if cluster.nodes[name].volumes.contains(&id) {
            apply_volume_report(cluster, now, id, Some(report));
        }
    }
    for counters in counters {
        if cluster.nodes[name].volumes.contains(&counters.id) {
            let volume = cluster.volumes.get_volume_mut(counters.id);
            volume.observation.iter_mut().for_each(|observation| {
                counters.copy_to(&mut observation.report);
                observation.sample_counters(now);
            });
            volume.update_data_bytes();
        }
    }
    slowness::index_reports(cluster, now, name);
}

fn apply_volume_report(
    cluster: &mut Cluster,
    now: Instant,
    id: VolumeId,
    report: Option<VolumeReport>,
) {
    let volume = cluster.volumes.get_volume_mut(id);
    let was_available = volume.is_available();
    volume.record_last_available_time(now);
    let previous = volume.observation.take();
    let previous_stamp =
        previous.as_ref().and_then(|previous| previous.report.status.unrecorded_stamp);
    let stamp = report.as_ref().and_then(|report| report.status.unrecorded_stamp);
    let is_first_report = previous.is_none() && report.is_some();
    volume.observation = report.map(|report| Observation::new(now, previous, report));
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
        return;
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
