//! Starts and ends the periods in which a node may be down without being replaced.

use std::time::Instant;

use pipevol_api::{ApiError, ErrorCode, EventKind};

use crate::rules::cluster::Cluster;
use crate::rules::placement;

const MAX_MAINTENANCE_MS: u64 = 7 * 86_400_000;

pub(super) fn start_maintenance(
    cluster: &mut Cluster,
    now: Instant,
    name: &str,
    duration_ms: u64,
) -> Result<(), ApiError> {
    if !(1..=MAX_MAINTENANCE_MS).contains(&duration_ms) {
        return Err(ErrorCode::InvalidArgument.with_message(format!(
            "the maintenance duration must be from 1 ms to 7 days, not {duration_ms} ms; drain the \
             node for a longer absence"
        )));
    }
    set_maintenance_end(cluster, name, Some(cluster.term.get_unix_time_ms(now) + duration_ms));
    Ok(())
}

pub(super) fn set_maintenance_end(cluster: &mut Cluster, name: &str, ends_at_ms: Option<u64>) {
    if cluster.nodes[name].record.maintenance_ends_at_ms != ends_at_ms {
        cluster.nodes.update_node(&mut cluster.write_queue, name, |record| {
            record.maintenance_ends_at_ms = ends_at_ms
        });
        placement::update_node_eligibility(cluster, name);
    }
}

pub fn expire_maintenance_periods(cluster: &mut Cluster, now: Instant) {
    let time_ms = cluster.term.get_unix_time_ms(now);
    let records = cluster.nodes.values().map(|node| &node.record);
    let expired = records
        .filter(|record| record.maintenance_ends_at_ms.is_some_and(|end_ms| end_ms <= time_ms));
    for name in Vec::from_iter(expired.map(|record| record.name.clone())) {
        cluster.write_queue.start_group();
        set_maintenance_end(cluster, &name, None);
        if cluster.nodes.find_node(&name).is_ok_and(|node| !node.is_up())
            && !cluster.warm_up.is_active()
        {
            let message = format!("node {name} is still down at the end of its maintenance period");
            cluster.record_event(now, EventKind::NodeDown, None, Some(&name), message);
        }
    }
}
