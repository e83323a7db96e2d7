//! Bounds what a project may create.
//!
//! The usage is derived from the records, which include everything that is still being created. Commands are
//! executed one at a time, so concurrent requests cannot pass a limit together.

use std::ops::Bound;

use pipevol_api::units::format_size;
use pipevol_api::{ApiError, ErrorCode, ProjectUsage, Quota, format_full_name, get_project};

use crate::rules::cluster::Cluster;
use crate::rules::images;

pub(super) fn measure_usage(cluster: &Cluster, project: &str) -> ProjectUsage {
    let prefix = format_full_name(project, "");
    let names = cluster
        .volumes
        .get_ids_by_name()
        .range::<str, _>((Bound::Included(&*prefix), Bound::Unbounded));
    let names = names
        .take_while(|(name, _)| name.starts_with(&prefix))
        .filter(|(name, _)| get_project(name) == project);
    let volumes =
        names.map(|(_, id)| &cluster.volumes[id].record).filter(|record| !record.is_base_volume());
    let images = images::iter_image_sizes(cluster).filter(|(name, _)| get_project(name) == project);
    let items = volumes
        .map(|record| (record.size_bytes, record.snapshots.len()))
        .chain(images.map(|(_, size_bytes)| (size_bytes, 0)));
    items.fold(ProjectUsage::default(), |usage, (size_bytes, snapshot_count)| ProjectUsage {
        size_bytes: usage.size_bytes + size_bytes,
        volume_count: usage.volume_count + 1,
        snapshot_count: usage.snapshot_count + snapshot_count as u64,
    })
}

/// Succeeds if the project of `full_name` may grow by `added`. A project above a lowered limit keeps what it has.
pub fn require_quota(
    cluster: &Cluster,
    full_name: &str,
    added: ProjectUsage,
) -> Result<(), ApiError> {
    let project = get_project(full_name);
    // A recovery can bring back volumes without their project, which may then get no new one.
    let record = cluster.projects.find_project(project);
    let quota = if added.volume_count > 0 {
        record?.quota
    } else {
        record.map(|record| record.quota).unwrap_or_default()
    };
    if quota == Quota::default() {
        return Ok(());
    }
    let usage = measure_usage(cluster, project);
    let format_count: fn(u64) -> String = |count| count.to_string();
    for (flag, limit, used, added, format_value) in [
        (
            "--max-size",
            quota.max_size_bytes,
            usage.size_bytes,
            added.size_bytes,
            format_size as fn(u64) -> String,
        ),
        ("--max-volumes", quota.max_volumes, usage.volume_count, added.volume_count, format_count),
        (
            "--max-snapshots",
            quota.max_snapshots,
            usage.snapshot_count,
            added.snapshot_count,
            format_count,
        ),
    ] {
        if let Some(limit) = limit.filter(|limit| added > 0 && used + added > *limit) {
            let [limit, used, added] = [limit, used, added].map(format_value);
            return Err(ErrorCode::QuotaExceeded.with_message(format!(
                "the quota of project {project} does not allow this: {flag} is {limit}, it uses {used}, and this needs {added} more"
            )));
        }
    }
    Ok(())
}
