//! Read-only descriptions of volumes, nodes and the cluster.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Bound;
use std::time::Instant;

use pipevol_api::{
    ApiError, ClusterStatus, Event, EventKind, EventQuery, MAX_PAGE_LENGTH, NodeInfo,
    NodeReplicaStatistics, NodeRole, NodeState, PageQuery, ReplicaInfo, VolumeInfo,
    VolumeStatistics,
};
use pipevol_protocol::{DiskId, ReplicaState, View, VolumeState};

use super::Manager;
use super::records::NodeMode;
use super::state::{Node, Volume};

#[derive(Clone, Debug)]
pub struct Page<T> {
    pub items: Vec<T>,
    /// The [`PageQuery::after`] of the next page, if there is one.
    pub next_after: Option<String>,
}

pub(super) fn build_page<V, T>(
    map: &BTreeMap<String, V>,
    query: &PageQuery,
    describe: impl Fn(&V) -> Option<T>,
) -> Page<T> {
    let limit = query.limit.unwrap_or(MAX_PAGE_LENGTH).clamp(1, MAX_PAGE_LENGTH);
    let start = query.after.as_deref().map_or(Bound::Unbounded, Bound::Excluded);
    let range = map.range::<str, _>((start, Bound::Unbounded));
    let mut entries = range.filter_map(|(name, value)| Some((name, describe(value)?)));
    let (mut names, items): (Vec<_>, Vec<_>) = entries.by_ref().take(limit).unzip();
    Page { items, next_after: entries.next().and(names.pop().cloned()) }
}

impl Manager {
    pub fn get_volume(&self, name: &str) -> Result<VolumeInfo, ApiError> {
        Ok(self.describe_volume(self.find_volume(name)?))
    }

    pub fn list_volumes(&self, query: &PageQuery) -> Page<VolumeInfo> {
        build_page(&self.volume_ids, query, |id| Some(self.describe_volume(&self.volumes[id])))
    }

    pub fn get_volume_statistics(
        &self,
        now: Instant,
        name: &str,
    ) -> Result<VolumeStatistics, ApiError> {
        let volume = self.find_volume(name)?;
        let stages = self.list_volume_stages(volume);
        Ok(VolumeStatistics { stages, ..self.build_statistics(now, volume) })
    }

    pub fn list_volume_statistics(
        &self,
        now: Instant,
        query: &PageQuery,
    ) -> Page<VolumeStatistics> {
        build_page(&self.volume_ids, query, |id| {
            Some(self.build_statistics(now, &self.volumes[id]))
        })
    }

    pub fn get_node(&self, name: &str) -> Result<NodeInfo, ApiError> {
        Ok(self.describe_node(self.find_node(name)?))
    }

    pub fn list_nodes(&self, query: &PageQuery) -> Page<NodeInfo> {
        build_page(&self.nodes, query, |node| {
            (!node.record.is_removed()).then(|| self.describe_node(node))
        })
    }

    pub fn list_events(&self, query: &EventQuery) -> Vec<Event> {
        self.event_log.list_events(query)
    }

    /// The number of events of each kind in this term.
    pub fn get_event_counts(&self) -> Vec<(EventKind, u64)> {
        self.event_log.get_counts().to_vec()
    }

    pub fn list_latest_event_times(&self) -> Vec<(EventKind, u64)> {
        self.event_log.list_latest_times()
    }

    /// The other managers of the cluster, running or not.
    pub fn list_standby_addresses(&self) -> Vec<SocketAddr> {
        self.standby_addresses.values().copied().collect()
    }

    pub fn get_status(&self) -> ClusterStatus {
        let (cluster_id, leader) = (self.options.cluster_id, self.options.name.clone());
        let mut status = ClusterStatus {
            cluster_id,
            leader,
            recovering_volume_count: self.recovery.count_volumes(),
            ..ClusterStatus::default()
        };
        for node in self.nodes.values().filter(|node| !node.record.is_removed()) {
            let counts = match node.record.role {
                NodeRole::Manager => &mut status.managers,
                NodeRole::Controller => &mut status.controllers,
                NodeRole::Replica => &mut status.replicas,
            };
            counts.up += usize::from(node.is_up());
            counts.down += usize::from(!node.is_up());
        }
        for volume in self.volumes.values() {
            match self.get_volume_state(volume) {
                VolumeState::Healthy => status.volumes.healthy += 1,
                VolumeState::Degraded => status.volumes.degraded += 1,
                VolumeState::Unavailable => status.volumes.unavailable += 1,
            }
        }
        for disk in self.disks.values() {
            status.provisioned_bytes += disk.provisioned_bytes;
            if let Some(report) = disk.report.as_ref().filter(|_| disk.is_usable()) {
                status.capacity_bytes = status.capacity_bytes.saturating_add(report.capacity_bytes);
                status.available_bytes =
                    status.available_bytes.saturating_add(report.available_bytes);
            }
        }
        status
    }

    /// Both the controller and the record must say so, because each can be ahead of the other.
    pub(super) fn is_healthy(&self, volume: &Volume) -> bool {
        volume.get_status().is_some_and(|status| status.state == VolumeState::Healthy)
            && self.has_all_copies(volume)
    }

    /// Whether the volume is healthy, or would be if none of its disks were full.
    pub(super) fn has_all_copies(&self, volume: &Volume) -> bool {
        volume
            .get_status()
            .is_some_and(|status| status.state == VolumeState::Healthy || status.lacks_only_space)
            && !self.recovery.is_recovering(volume.record.id)
            && self.count_confirmed_copies(volume) >= volume.record.replica_count.into()
    }

    fn get_volume_state(&self, volume: &Volume) -> VolumeState {
        if self.recovery.is_recovering(volume.record.id) {
            let is_serving = self.recovery.is_serving(self.get_view(), volume.record.id);
            if is_serving { VolumeState::Degraded } else { VolumeState::Unavailable }
        } else if volume.record.has_failed_export() || self.is_below_min_replicas(&volume.record) {
            VolumeState::Unavailable
        } else if let Some((view, _)) = volume.find_listener_failure()
            && volume.is_available()
        {
            if view == View::Head { VolumeState::Unavailable } else { VolumeState::Degraded }
        } else if self.is_healthy(volume) && volume.describe_retention().is_none() {
            VolumeState::Healthy
        } else if volume.is_available() {
            VolumeState::Degraded
        } else {
            VolumeState::Unavailable
        }
    }

    pub(super) fn get_replica_state(&self, volume: &Volume, id: DiskId) -> ReplicaState {
        let disk = &self.disks[&id];
        let is_member = volume.record.is_member(id) && !disk.record.is_lost && disk.fault.is_none();
        match volume.get_replica_status(id).map(|status| status.state) {
            Some(ReplicaState::Healthy) if is_member => ReplicaState::Healthy,
            Some(ReplicaState::Rebuilding) => ReplicaState::Rebuilding,
            None if is_member && disk.is_reachable() && volume.get_status().is_none() => {
                ReplicaState::Healthy
            }
            _ => ReplicaState::Stale,
        }
    }

    /// Why a volume that is not healthy is in its state.
    pub(super) fn explain_volume_state(&self, volume: &Volume) -> String {
        let record = &volume.record;
        let (name, controller) = (&record.name, &record.controller);
        if self.recovery.is_recovering(record.id) {
            return self.recovery.explain_state(self.get_view(), record.id).unwrap_or_default();
        }
        if let Some(source) = record.clone_source {
            return format!("it is being cloned from volume {}", self.volumes[&source].record.name);
        }
        if let Some(refusal) = self.find_active_refusal(&self.nodes[controller]) {
            return format!("its controller {refusal}");
        }
        if self.nodes[controller].session.is_none() {
            return format!(
                "its controller node {controller} is down or cut off from the manager; flushed data is \
                 not at risk. Start that node, or stop its client and run \
                 `pipevol volume attach {name} --node NODE --force`"
            );
        }
        let Some(status) = volume.get_status() else {
            return format!("its controller is starting on node {controller}");
        };
        if record.has_failed_export() && volume.is_available() {
            let mut members = record.membership.unreached_members.iter();
            let has_lost_flush =
                members.any(|member| member.lost_write_count > 0 && !member.predates_salvage);
            let retention = volume.describe_retention().filter(|_| has_lost_flush);
            return retention.unwrap_or_else(|| record.describe_failed_export());
        }
        if let Some((reason, outage)) = status.reason.as_ref().zip(status.outage.as_ref()) {
            return format!("{reason}; {}", self.advise_on_outage(record, outage));
        }
        let mut reasons = Vec::from_iter(volume.find_listener_failure().map(|(_, reason)| reason));
        if !self.is_healthy(volume) || (reasons.is_empty() && volume.describe_retention().is_none())
        {
            reasons.push(status.reason.clone().unwrap_or_else(|| {
                format!("fewer than {} replicas are healthy", record.replica_count)
            }));
        }
        for id in record.iter_disks() {
            let disk = &self.disks[&id];
            let node = &disk.record.node;
            if disk.fault.is_some() && !disk.record.is_lost {
                reasons.push(disk.describe_health());
            } else if !self.is_rebuild_deferred(record.id, id)
                && (disk.is_reachable() || !record.is_member(id))
            {
                continue;
            } else if let Some(refusal) = self.find_active_refusal(&self.nodes[node]) {
                reasons.push(refusal.into());
            } else if !disk.is_reachable() && !disk.record.is_lost {
                reasons.push(format!("node {node} is down or lacks its disk, so check that node"));
            } else if self.lacks_rebuild_space(record.id, id) {
                reasons.push(format!(
                    "the rebuild on node {node} waits for free space at {:?}",
                    disk.record.path
                ));
            } else if disk.is_reachable() && volume.is_available() && !volume.is_kept(id) {
                reasons.push(format!("the rebuild on node {node} is queued, and starts by itself"));
            }
        }
        reasons.extend(volume.placement_refusal.clone());
        reasons.extend(volume.describe_retention());
        reasons.join("; ")
    }

    pub(super) fn describe_volume(&self, volume: &Volume) -> VolumeInfo {
        let record = &volume.record;
        let state = self.get_volume_state(volume);
        let mut replicas = Vec::from_iter(record.iter_disks().map(|disk| ReplicaInfo {
            node: self.disks[&disk].record.node.clone(),
            state: self.get_replica_state(volume, disk),
            rebuild_percent:
                volume.get_replica_status(disk).and_then(|status| status.rebuild_percent),
            disk,
        }));
        replicas.sort_by(|first, second| first.node.cmp(&second.node));
        let statuses = volume.get_status().into_iter().flat_map(|status| &status.replicas);
        VolumeInfo {
            name: record.name.clone(),
            size_bytes: record.size_bytes,
            state,
            reason: (state != VolumeState::Healthy)
                .then(|| self.explain_volume_state(volume))
                .or_else(|| self.recovery.explain_state(self.get_view(), record.id)),
            eviction_count: record.membership.eviction_count,
            uri: record.find_export(View::Head).and_then(|export| export.uri.clone()),
            controller: record.controller.clone(),
            replicas,
            id: record.id,
            used_bytes: statuses.map(|status| status.statistics.used_bytes).max().unwrap_or(0),
            replica_count: record.replica_count,
            min_replica_count: record.min_replica_count,
            shard_count: record.shard_count,
            snapshot_count: record.snapshots.len(),
            io_timeout_ms: record.io_timeout_ms,
            failure_domain: record.failure_domain,
            limits: record.limits,
        }
    }

    fn build_statistics(&self, now: Instant, volume: &Volume) -> VolumeStatistics {
        let observation = volume.observation.as_ref();
        let recent = observation.and_then(|observation| observation.get_recent_activity(now));
        let mut replicas = Vec::from_iter(volume.record.iter_disks().map(|disk| {
            NodeReplicaStatistics {
                node: self.disks[&disk].record.node.clone(),
                disk,
                state: self.get_replica_state(volume, disk),
                statistics: volume
                    .get_replica_status(disk)
                    .map(|status| status.statistics)
                    .unwrap_or_default(),
                recent_latencies: recent
                    .map(|activity| activity.get_latencies(disk))
                    .unwrap_or_default(),
            }
        }));
        replicas.sort_by(|first, second| first.node.cmp(&second.node));
        VolumeStatistics {
            name: volume.record.name.clone(),
            state: self.get_volume_state(volume),
            counters: observation
                .map(|observation| observation.report.counters.clone())
                .unwrap_or_default(),
            rates: recent.map(|activity| activity.rates).unwrap_or_default(),
            replicas,
            stages: Vec::new(),
        }
    }

    fn describe_node(&self, node: &Node) -> NodeInfo {
        let registration = &node.record.registration;
        let disks = node.disks.iter().map(|disk| &self.disks[disk]);
        let volume_count =
            node.volumes.len() + disks.clone().map(|disk| disk.volumes.len()).sum::<usize>();
        let state = match node.record.mode {
            _ if !node.is_up() => NodeState::Down,
            NodeMode::Cordoned => NodeState::Cordoned,
            NodeMode::Draining if self.measure_drain(node, &node.disks).remaining_count == 0 => {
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
            lacks_staging_ring: node
                .session
                .as_ref()
                .is_some_and(|session| session.lacks_staging_ring),
            refusal: node.refusal.as_ref().map(|refusal| refusal.error.message.clone()),
            certificate_expires_at_ms: node.certificate_expires_at_ms,
            maintenance_ends_at_ms: node.record.maintenance_ends_at_ms,
            volume_count,
            duplicate_disks: node.list_duplicate_disks().to_vec(),
            disks: disks
                .filter(|disk| !disk.record.is_lost)
                .map(|disk| self.describe_disk(disk))
                .collect(),
        }
    }
}
