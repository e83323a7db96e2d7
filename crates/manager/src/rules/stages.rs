//! Describes the nodes' reports of latency by stage.

use std::collections::BTreeSet;

use pipevol_api::{PageQuery, StageInfo};
use pipevol_protocol::{StageReport, StageScope};

use super::cluster::Cluster;
use super::descriptions::{Page, build_page};
use super::nodes::{Disks, Node};
use super::volumes::{Volume, Volumes};

/// A controller node reports hundreds of stages, and commits wait while a page is built.
const NODES_PER_PAGE: usize = 32;

pub fn list_node_stages(cluster: &Cluster, query: &PageQuery) -> Page<Vec<StageInfo>> {
    let query =
        PageQuery { after: query.after.clone(), limit: Some(NODES_PER_PAGE), project: None };
    build_page(&cluster.nodes, &query, |node| {
        Some(describe_stages(&cluster.disks, &cluster.volumes, node, |_| true))
    })
}

/// Includes the disks and event loops that the volume shares. The controller node comes first.
pub fn list_volume_stages(cluster: &Cluster, volume: &Volume) -> Vec<StageInfo> {
    let record = &volume.record;
    let is_used = |scope: &StageScope| {
        scope.volume.is_none_or(|id| id == record.id)
            && scope.disk.is_none_or(|id| record.iter_disks().any(|disk| disk == id))
    };
    let replica_nodes = record.iter_disks().map(|disk| &cluster.disks[&disk].record.node);
    let names = BTreeSet::from_iter(replica_nodes.chain([&record.controller]));
    let nodes = names.into_iter().filter_map(|name| cluster.nodes.get(name));
    let mut stages = Vec::from_iter(
        nodes.flat_map(|node| describe_stages(&cluster.disks, &cluster.volumes, node, is_used)),
    );
    stages.sort_by_cached_key(|info| {
        (info.node != record.controller, info.node.clone(), info.event_loop, info.stage)
    });
    stages
}

/// Ignores reports about unknown volumes and disks.
fn describe_stages(
    disks: &Disks,
    volumes: &Volumes,
    node: &Node,
    filter: impl Fn(&StageScope) -> bool,
) -> Vec<StageInfo> {
    let describe_stage = |&StageReport { scope, stage, latency }| {
        let node = match scope.disk {
            Some(disk) => disks.get(&disk)?.record.node.clone(),
            None => node.record.name.clone(),
        };
        let volume = match scope.volume {
            Some(id) => Some(volumes.get(&id)?.record.name.clone()),
            None => None,
        };
        Some(StageInfo {
            stage,
            node,
            volume,
            disk: scope.disk,
            event_loop: scope.event_loop,
            latency,
        })
    };
    let reports = node.session.iter().flat_map(|session| &session.stages);
    reports.filter(|report| filter(&report.scope)).filter_map(describe_stage).collect()
}
