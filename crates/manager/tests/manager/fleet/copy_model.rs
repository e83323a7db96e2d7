//! Gives the simulated rebuilds max-min fair shares of their links and disks, as the controllers' windows do.

use super::*;

/// In bytes per second. A link has its rate in each direction.
#[derive(Clone, Default)]
pub struct CopyRates {
    pub stream: u64,
    pub link: u64,
    pub disk: u64,
    /// Replaces `disk` for some disks.
    pub slow_disks: BTreeMap<DiskId, u64>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Resource {
    Stream(VolumeId, DiskId),
    Disk(DiskId),
    Inbound(String),
    Outbound(String),
}

impl CopyRates {
    fn get_capacity(&self, resource: &Resource) -> f64 {
        (match resource {
            Resource::Stream(..) => self.stream,
            Resource::Disk(disk) => self.slow_disks.get(disk).copied().unwrap_or(self.disk),
            Resource::Inbound(_) | Resource::Outbound(_) => self.link,
        }) as f64
    }

    /// Each path has its resources, with the fraction of the copy that passes through each.
    fn compute_fair_rates(&self, paths: &[Vec<(Resource, f64)>]) -> Vec<f64> {
        let mut indexes = BTreeMap::new();
        let paths = Vec::from_iter(paths.iter().map(|path| {
            Vec::from_iter(path.iter().map(|(resource, fraction)| {
                let next_index = indexes.len();
                (*indexes.entry(resource).or_insert(next_index), *fraction)
            }))
        }));
        let mut free_rates = vec![0.0; indexes.len()];
        indexes.iter().for_each(|(key, index)| free_rates[*index] = self.get_capacity(key));
        let mut rates = vec![0.0; paths.len()];
        let mut rising = Vec::from_iter(0..paths.len());
        while !rising.is_empty() {
            let mut demands = vec![0.0; free_rates.len()];
            for (resource, fraction) in rising.iter().flat_map(|index| &paths[*index]) {
                demands[*resource] += fraction;
            }
            let limits = free_rates.iter().zip(&demands).filter(|(_, demand)| **demand > 0.0);
            let step = limits.map(|(free, demand)| free / demand).fold(f64::MAX, f64::min);
            free_rates.iter_mut().zip(&demands).for_each(|(free, demand)| *free -= step * demand);
            rising.iter().for_each(|index| rates[*index] += step);
            rising.retain(|index| paths[*index].iter().all(|(key, _)| free_rates[*key] > 1.0));
        }
        rates
    }
}

impl Fleet {
    /// Copies for one second.
    pub(super) fn advance_copies(&mut self) {
        let Some(rates) = &self.copy_rates else { return };
        let (mut keys, mut paths) = (Vec::new(), Vec::new());
        for (name, node) in self.nodes.iter().filter(|(_, node)| !node.rebuilds.is_empty()) {
            self.active_controllers.insert(name.clone());
            for &(id, target) in node.rebuilds.keys() {
                keys.push((id, target));
                paths.push(self.list_resources(node, id, target));
            }
        }
        for (key, rate) in keys.into_iter().zip(rates.compute_fair_rates(&paths)) {
            *self.copied_bytes.entry(key).or_default() += rate as u64;
        }
    }

    fn list_resources(
        &self,
        node: &FakeNode,
        id: VolumeId,
        target: DiskId,
    ) -> Vec<(Resource, f64)> {
        let volume = node.assignments.volumes.iter().find(|volume| volume.spec.id == id).unwrap();
        let sources = &volume.membership.healthy_set;
        let mut resources = vec![(Resource::Stream(id, target), 1.0)];
        let find_host = |disk| {
            let replica = volume.spec.replicas.iter().find(|replica| replica.disk == disk)?;
            Some(&self.nodes[&replica.node].registration.host)
        };
        let Some(receiver) = find_host(target) else { return resources };
        resources.push((Resource::Disk(target), 1.0));
        let fraction = 1.0 / sources.len() as f64;
        for (source, sender) in sources.iter().filter_map(|disk| Some((*disk, find_host(*disk)?))) {
            resources.push((Resource::Disk(source), fraction));
            if sender != receiver {
                resources.push((Resource::Outbound(sender.clone()), fraction));
                resources.push((Resource::Inbound(receiver.clone()), fraction));
            }
        }
        resources
    }

    pub(super) fn has_copied_all_data(&self, key @ (id, _): (VolumeId, DiskId)) -> bool {
        self.copy_rates.is_none() || self.copied_bytes.get(&key) >= self.data_bytes.get(&id)
    }
}
