//! Read-only descriptions of volumes, nodes and the cluster.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Instant;

pub use pipevol_api::Page;
use pipevol_api::{
    ApiError, AttachedVolume, ClusterStatus, MAX_PAGE_LENGTH, NodeAttachments, NodeInfo,
    NodeReplicaStatistics, NodeRole, NodeState, PageQuery, ReplicaInfo, SnapshotQuery, VolumeInfo,
    VolumeSnapshot, VolumeStatistics, get_project,
};
use pipevol_protocol::{View, VolumeState};

use super::cluster::Cluster;
use super::feature_gate::find_level_obstacle;
use super::nodes::{self, Node};
use super::records::{NodeMode, VolumeRecord};
use super::volumes::{self, Volume};
use super::{images, stages};

pub(super) fn build_page<V, T>(
    map: &BTreeMap<String, V>,
    query: &PageQuery,
    describe: impl Fn(&V) -> Option<T>,
) -> Page<T> {
    let limit = query.limit.unwrap_or(MAX_PAGE_LENGTH).clamp(1, MAX_PAGE_LENGTH);
    let start = query.after.as_deref().map_or(Bound::Unbounded, Bound::Excluded);
    let range = map.range::<str, _>((start, Bound::Unbounded));
    let range = range.filter(|(name, _)| {
        query.project.as_ref().is_none_or(|project| project == get_project(name))
    });
    let mut entries = range.filter_map(|(name, value)| Some((name, describe(value)?)));
    let (mut names, items): (Vec<_>, Vec<_>) = entries.by_ref().take(limit).unzip();
    Page { items, next_after: entries.next().and(names.pop().cloned()) }
}

pub fn get_volume(cluster: &Cluster, name: &str) -> Result<VolumeInfo, ApiError> {
    Ok(describe_volume(cluster, cluster.volumes.find_volume(&cluster.recovery, name)?))
}

pub fn list_volumes(cluster: &Cluster, query: &PageQuery) -> Page<VolumeInfo> {
    list_matching_volumes(cluster, query, |record| !record.is_base_volume())
}

pub fn list_base_volumes(cluster: &Cluster, query: &PageQuery) -> Page<VolumeInfo> {
    list_matching_volumes(cluster, query, VolumeRecord::is_base_volume)
}

fn list_matching_volumes(
    cluster: &Cluster,
    query: &PageQuery,
    is_listed: fn(&VolumeRecord) -> bool,
) -> Page<VolumeInfo> {
    build_page(cluster.volumes.get_ids_by_name(), query, |id| {
        let volume = &cluster.volumes[id];
        is_listed(&volume.record).then(|| describe_volume(cluster, volume))
    })
}

pub fn list_snapshots(cluster: &Cluster, query: &SnapshotQuery) -> Page<VolumeSnapshot> {
    let limit = query.limit.unwrap_or(MAX_PAGE_LENGTH).clamp(1, MAX_PAGE_LENGTH);
    let after = query.after.as_deref().unwrap_or_default();
    let after = after.split_once('@').unwrap_or((after, ""));
    let volumes = cluster
        .volumes
        .get_ids_by_name()
        .range::<str, _>((Bound::Included(after.0), Bound::Unbounded));
    let volumes =
        volumes.filter(|(name, _)| query.volume.as_ref().is_none_or(|other| other == *name));
    let volumes = volumes.filter(|(name, _)| {
        query.project.as_ref().is_none_or(|project| project == get_project(name))
    });
    let mut snapshots = volumes.flat_map(|(volume, id)| {
        let record = &cluster.volumes[id].record;
        let mut snapshots = Vec::from_iter(record.iter_ready_snapshots().filter(|snapshot| {
            (volume.as_str(), snapshot.name.as_str()) > after
                && query.name.as_ref().is_none_or(|name| *name == snapshot.name)
        }));
        snapshots.sort_by_key(|snapshot| &snapshot.name);
        snapshots.into_iter().map(|snapshot| VolumeSnapshot {
            volume: volume.clone(),
            snapshot: record.describe_snapshot(snapshot),
        })
    });
    let items = Vec::from_iter(snapshots.by_ref().take(limit));
    let last = snapshots.next().and(items.last());
    Page { next_after: last.map(|last| format!("{}@{}", last.volume, last.snapshot.name)), items }
}

pub fn list_node_attachments(cluster: &Cluster, name: &str) -> Result<NodeAttachments, ApiError> {
    let ids = cluster.volumes.list_attached_volumes(cluster.nodes.find_node(name)?);
    let volumes = ids.iter().filter_map(|id| {
        let volume = &cluster.volumes[id];
        let export_id = volume.record.find_export(View::Head)?.spec.id.0;
        let VolumeInfo { name, uri, size_bytes, state, reason, .. } =
            describe_volume(cluster, volume);
        Some(AttachedVolume { name, uri: uri?, export_id, size_bytes, state, reason })
    });
    Ok(NodeAttachments {
        cluster_id: cluster.term.get_options().cluster_id,
        volumes: volumes.collect(),
    })
}

pub fn get_volume_statistics(
    cluster: &Cluster,
    now: Instant,
    name: &str,
) -> Result<VolumeStatistics, ApiError> {
    let volume = cluster.volumes.find_volume(&cluster.recovery, name)?;
    let stages = stages::list_volume_stages(cluster, volume);
    Ok(VolumeStatistics { stages, ..build_statistics(cluster, now, volume) })
}

pub fn list_volume_statistics(
    cluster: &Cluster,
    now: Instant,
    query: &PageQuery,
) -> Page<VolumeStatistics> {
    build_page(cluster.volumes.get_ids_by_name(), query, |id| {
        Some(build_statistics(cluster, now, &cluster.volumes[id]))
    })
}

pub fn get_node(cluster: &Cluster, name: &str) -> Result<NodeInfo, ApiError> {
    Ok(describe_node(cluster, cluster.nodes.find_node(name)?))
}

pub fn list_nodes(cluster: &Cluster, query: &PageQuery) -> Page<NodeInfo> {
    build_page(&cluster.nodes, query, |node| {
        (!node.record.is_removed()).then(|| describe_node(cluster, node))
    })
}

pub fn get_status(cluster: &Cluster) -> ClusterStatus {
    let (cluster_id, leader) =
        (cluster.term.get_options().cluster_id, cluster.term.get_options().name.clone());
    let mut status = ClusterStatus {
        cluster_id,
        leader,
        feature_level: cluster.feature_gate.get_level(),
        feature_level_obstacle: find_level_obstacle(cluster),
        recovering_volume_count: cluster.recovery.count_volumes(),
        growth_bytes_per_day: cluster.growth.get_cluster_bytes_per_day(),
        slow: super::slowness::list_slow_resources(cluster),
        ..ClusterStatus::default()
    };
    for node in cluster.nodes.values().filter(|node| !node.record.is_removed()) {
        let counts = match node.record.role {
            NodeRole::Manager => &mut status.managers,
            NodeRole::Controller => &mut status.controllers,
            NodeRole::Replica => &mut status.replicas,
        };
        counts.up += usize::from(node.is_up());
        counts.down += usize::from(!node.is_up());
    }
    for volume in cluster.volumes.values() {
        match volumes::get_volume_state(cluster, volume) {
            // A base volume counts only while it needs attention.
            VolumeState::Healthy if volume.record.is_base_volume() => {}
            VolumeState::Healthy => status.volumes.healthy += 1,
            VolumeState::Degraded => status.volumes.degraded += 1,
            VolumeState::Unavailable => status.volumes.unavailable += 1,
        }
    }
    for disk in cluster.disks.values() {
        status.provisioned_bytes += disk.provisioned_bytes;
        if let Some(report) = disk.report.as_ref().filter(|_| disk.is_usable()) {
            status.capacity_bytes = status.capacity_bytes.saturating_add(report.capacity_bytes);
            status.available_bytes = status.available_bytes.saturating_add(report.available_bytes);
        }
    }
    status
}

pub fn describe_volume(cluster: &Cluster, volume: &Volume) -> VolumeInfo {
    let record = &volume.record;
    let state = volumes::get_volume_state(cluster, volume);
    let mut replicas = Vec::from_iter(record.iter_disks().map(|disk| ReplicaInfo {
        node: cluster.disks[&disk].record.node.clone(),
        state: volumes::get_replica_state(&cluster.disks, volume, disk),
        rebuild_percent: volume.get_replica_status(disk).and_then(|status| status.rebuild_percent),
        disk,
    }));
    replicas.sort_by(|first, second| first.node.cmp(&second.node));
    let statuses = volume.get_status().into_iter().flat_map(|status| &status.replicas);
    VolumeInfo {
        name: record.name.clone(),
        is_encrypted: record.wrapped_key.is_some(),
        size_bytes: record.size_bytes,
        state,
        reason: (state != VolumeState::Healthy)
            .then(|| volumes::explain_volume_state(cluster, volume))
            .or_else(|| cluster.recovery.explain_state(cluster, record.id)),
        eviction_count: record.membership.eviction_count,
        uri: record.find_export(View::Head).and_then(|export| export.uri.clone()),
        migration: record.describe_migration(),
        controller: record.get_export_node().clone(),
        replicas,
        id: record.id,
        used_bytes: statuses.map(|status| status.statistics.used_bytes).max().unwrap_or(0),
        replica_count: record.replica_count,
        min_replica_count: record.min_replica_count,
        shard_count: record.shard_count,
        image: images::find_image_name(cluster, record),
        snapshot_count: record.snapshots.len(),
        io_timeout_ms: record.io_timeout_ms,
        failure_domain: record.failure_domain,
        limits: record.limits,
        labels: record.labels.clone(),
    }
}

fn build_statistics(cluster: &Cluster, now: Instant, volume: &Volume) -> VolumeStatistics {
    let observation = volume.observation.as_ref();
    let recent = observation.and_then(|observation| observation.get_recent_activity(now));
    let mut replicas =
        Vec::from_iter(volume.record.iter_disks().map(|disk| NodeReplicaStatistics {
            node: cluster.disks[&disk].record.node.clone(),
            disk,
            state: volumes::get_replica_state(&cluster.disks, volume, disk),
            statistics:
                volume.get_replica_status(disk).map(|status| status.statistics).unwrap_or_default(),
            recent_latencies:
                recent.map(|activity| activity.get_latencies(disk)).unwrap_or_default(),
        }));
    replicas.sort_by(|first, second| first.node.cmp(&second.node));
    VolumeStatistics {
        name: volume.record.name.clone(),
        state: volumes::get_volume_state(cluster, volume),
        counters: observation
            .map(|observation| observation.report.counters.clone())
            .unwrap_or_default(),
        rates: recent.map(|activity| activity.rates).unwrap_or_default(),
        replicas,
        stages: Vec::new(),
    }
}

pub fn describe_node(cluster: &Cluster, node: &Node) -> NodeInfo {
    let registration = &node.record.registration;
    let disks = node.disks.iter().map(|disk| &cluster.disks[disk]);
    let volume_count =
        node.volumes.len() + disks.clone().map(|disk| disk.volumes.len()).sum::<usize>();
    let state = match node.record.mode {
        _ if !node.is_up() => NodeState::Down,
        NodeMode::Cordoned => NodeState::Cordoned,
        NodeMode::Draining
            if nodes::measure_drain(cluster, node, &node.disks).remaining_count == 0 =>
        {
            NodeState::Drained
        }
        NodeMode::Draining => NodeState::Draining,
        NodeMode::Active if node.record.is_in_maintenance() => NodeState::Cordoned,
        NodeMode::Active | NodeMode::Removed => NodeState::Up,
    };
    NodeInfo {
        name: node.record.name.clone(),
        role: node.record.role,
        state,
        address: registration.address,
        pid: registration.pid,
        data_dir: registration.data_dir.clone(),
        host: registration.host.clone(),
        rack: registration.rack.clone(),
        version: node.software_version.clone(),
        lacks_staging_ring: node.session.as_ref().is_some_and(|session| session.lacks_staging_ring),
        refusal: node.refusal.as_ref().map(|refusal| refusal.error.message.clone()),
        certificate_expires_at_ms: node.certificate_expires_at_ms,
        maintenance_ends_at_ms: node.record.maintenance_ends_at_ms,
        volume_count,
        duplicate_disks: node.list_duplicate_disks().to_vec(),
        disks: disks
            .filter(|disk| !disk.record.is_lost)
            .map(|disk| nodes::describe_disk(cluster, disk))
            .collect(),
    }
}
