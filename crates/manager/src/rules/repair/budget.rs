//! The bytes of rebuilds that each link and disk may have admitted.
//!
//! The controllers' windows set the rate of each copy, so admission needs only to keep a resource busy, and to
//! keep its rebuilds few enough that the urgent ones end early. A budget is what its resource has copied in the
//! last few seconds. It therefore grows until the windows hold the copies back. See journal/repair-budget.md.

use std::collections::BTreeMap;

use pipevol_protocol::{Checksum, DiskId, VolumeId};

use crate::rules::cluster::Cluster;
use crate::rules::nodes::Node;

/// The charge of a rebuild with little to copy, which still opens, scans, syncs and commits.
const MIN_CHARGE_BYTES: u64 = 256 << 20;
/// The charge of a large rebuild. A budget stops growing when each of those copies this much in
/// [`RATE_HORIZON_SWEEP_COUNT`] seconds.
pub(super) const MAX_CHARGE_BYTES: u64 = 1 << 30;
const RATE_HORIZON_SWEEP_COUNT: u64 = 4;
const MIN_DISK_BUDGET_BYTES: u64 = 4 << 30;
const MIN_LINK_BUDGET_BYTES: u64 = 8 << 30;

/// The hash of a host label. A host's controller node and replica node share its link.
type HostHash = u64;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Resource {
    Disk(DiskId),
    InboundLink(HostHash),
    OutboundLink(HostHash),
}

fn hash_host(node: &Node) -> HostHash {
    Checksum::compute(node.record.registration.host.as_bytes()).0
}

/// The resources that one rebuild uses. Each has the divisor of the rebuild's bytes that pass through it.
pub(super) struct CopyPath(Vec<(Resource, u64)>);

impl CopyPath {
    /// `target` fetches about equally from all members.
    pub fn new(cluster: &Cluster, id: VolumeId, target: DiskId) -> Self {
        let sources = &cluster.volumes[&id].record.membership.healthy_set;
        let (receiver, divisor) = (hash_host(cluster.get_disk_node(target)), sources.len() as u64);
        let mut entries = vec![(Resource::Disk(target), 1)];
        for &disk in sources {
            let sender = hash_host(cluster.get_disk_node(disk));
            entries.push((Resource::Disk(disk), divisor));
            if sender != receiver {
                entries.push((Resource::OutboundLink(sender), divisor));
                entries.push((Resource::InboundLink(receiver), divisor));
            }
        }
        Self(entries)
    }

    /// Only the disk of `target`, and the link into its host.
    pub fn for_target(cluster: &Cluster, target: DiskId) -> Self {
        let link = Resource::InboundLink(hash_host(cluster.get_disk_node(target)));
        Self(vec![(Resource::Disk(target), 1), (link, 1)])
    }

    pub fn iter_resources(&self) -> impl Iterator<Item = Resource> {
        self.0.iter().map(|(resource, _)| *resource)
    }

    /// The part of `bytes` that passes through each resource.
    pub fn split_bytes(&self, bytes: u64) -> impl Iterator<Item = (Resource, u64)> {
        self.0.iter().map(move |(resource, divisor)| (*resource, bytes / divisor))
    }
}

/// What a rebuild of `size_bytes` takes from the budgets of its path.
pub(super) fn compute_charge_bytes(size_bytes: u64) -> u64 {
    size_bytes.clamp(MIN_CHARGE_BYTES, MAX_CHARGE_BYTES)
}

/// The unfinished rebuilds that use one resource, admitted or not.
#[derive(Clone, Copy, Default)]
pub(super) struct Backlog {
    pub missing_bytes: u64,
    pub charge_bytes: u64,
}

#[derive(Default)]
pub(super) struct Budgets {
    /// The copied bytes, with an exponential decay over [`RATE_HORIZON_SWEEP_COUNT`] sweeps.
    recent_bytes: BTreeMap<Resource, u64>,
    backlogs: BTreeMap<Resource, Backlog>,
}

impl Budgets {
    pub fn get_budget_bytes(&self, resource: Resource) -> u64 {
        let floor_bytes = match resource {
            Resource::Disk(_) => MIN_DISK_BUDGET_BYTES,
            Resource::InboundLink(_) | Resource::OutboundLink(_) => MIN_LINK_BUDGET_BYTES,
        };
        self.recent_bytes.get(&resource).map_or(floor_bytes, |bytes| floor_bytes.max(*bytes))
    }

    pub fn get_backlog(&self, resource: Resource) -> Backlog {
        self.backlogs.get(&resource).copied().unwrap_or_default()
    }

    /// The sweep then records each rebuild's copied bytes and backlog again.
    pub fn start_sweep(&mut self) {
        self.backlogs.clear();
        self.recent_bytes.retain(|_, bytes| {
            *bytes -= bytes.div_ceil(RATE_HORIZON_SWEEP_COUNT);
            *bytes > 0
        });
    }

    pub fn record_copied_bytes(&mut self, path: &CopyPath, copied_bytes: u64) {
        for (resource, bytes) in path.split_bytes(copied_bytes) {
            let recent_bytes = self.recent_bytes.entry(resource).or_default();
            *recent_bytes = recent_bytes.saturating_add(bytes);
        }
    }

    pub fn add_backlog(&mut self, path: &CopyPath, added: Backlog) {
        let charges = path.split_bytes(added.charge_bytes);
        for ((resource, missing_bytes), (_, charge_bytes)) in
            path.split_bytes(added.missing_bytes).zip(charges)
        {
            let backlog = self.backlogs.entry(resource).or_default();
            backlog.missing_bytes = backlog.missing_bytes.saturating_add(missing_bytes);
            backlog.charge_bytes += charge_bytes;
        }
    }
}
