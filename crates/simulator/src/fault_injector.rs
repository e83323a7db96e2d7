//! Injects random faults, and ends each one after a random time.

use std::collections::BTreeMap;
use std::time::Duration;

use pipevol_manager::rules::SnapshotAction;
use pipevol_protocol::View;
use pipevol_store::disk::FileKind;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::admin_client::AdminRequest;
use crate::checkers::CheckResult;
use crate::cluster::{Cluster, CommitFaults, Damage, DiskFaults, DiskImage};
use crate::environment::{NetworkFaults, Time};
use crate::message::NodeId;
use crate::random::{Random, RandomExt};
use crate::simulation::Simulation;

/// Long enough for a takeover that evicts an unreached member.
const TAKEOVER_DURATION: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FaultKind {
    Delay,
    LinkReset,
    OneWayCut,
    Isolation,
    Pause,
    Crash,
    Shutdown,
    PowerLoss,
    IoErrors,
    FailedSyncs,
    SlowDisk,
    StalledDisk,
    FullDisk,
    DataDamage,
    MetadataDamage,
    Wipe,
    OldImage,
    // The following faults affect more than one replica node.
    SwappedAddresses,
    ClusterCrash,
    ClusterPowerLoss,
    ControllerCrash,
    /// The controller crashes when its latest mutations have reached only one replica.
    PartialReplication,
    /// A replica and the controllers lose power, and the takeover reaches only that replica.
    TakeoverAfterPowerLoss,
    ManagerOutage,
    UnreliableCommits,
    ForcedTakeover,
}

impl FaultKind {
    #[rustfmt::skip]
    pub const ALL: &[Self] = &[
        Self::Delay, Self::LinkReset, Self::OneWayCut, Self::Isolation, Self::Pause, Self::Crash,
        Self::Shutdown, Self::PowerLoss, Self::IoErrors, Self::FailedSyncs, Self::SlowDisk,
        Self::StalledDisk, Self::FullDisk, Self::DataDamage, Self::MetadataDamage, Self::Wipe,
        Self::OldImage, Self::SwappedAddresses, Self::ClusterCrash, Self::ClusterPowerLoss,
        Self::ControllerCrash, Self::PartialReplication, Self::TakeoverAfterPowerLoss,
        Self::ManagerOutage, Self::UnreliableCommits, Self::ForcedTakeover,
    ];

    pub fn affects_one_replica(self) -> bool {
        self < Self::SwappedAddresses
    }
}

#[derive(Debug)]
pub(crate) struct FaultConfig {
    pub kinds: Vec<FaultKind>,
    /// The replica node that receives every fault.
    pub only_node: Option<NodeId>,
    pub max_duration: Duration,
    /// Whether a disk may be wiped, rolled back or damaged while no other member has every flushed
    /// write. A salvage ends the check of a volume's history, so most runs avoid that.
    pub may_destroy_last_copy: bool,
    pub reorder_probability: f64,
}

enum Repair {
    StartNode(NodeId),
    /// Kills the nodes, and starts each after a random time.
    RestartNodes(Vec<NodeId>),
    RemoveCuts(Vec<(NodeId, NodeId)>),
    RemoveDelay(NodeId),
    RemoveDiskFaults(NodeId),
    FreeSpace(NodeId),
    RemoveCommitFaults,
}

pub(crate) struct FaultInjector {
    config: FaultConfig,
    random: Random,
    repairs: Vec<(Time, Repair)>,
    images: BTreeMap<NodeId, DiskImage>,
    /// Damage stays on one node, so that an intact copy usually exists.
    damaged_node: Option<NodeId>,
}

impl FaultInjector {
    pub fn start(config: FaultConfig, random: Random, cluster: &mut Cluster) -> Self {
        let injector = Self {
            config,
            random,
            repairs: Vec::new(),
            images: BTreeMap::new(),
            damaged_node: None,
        };
        for node in cluster.list_replica_nodes() {
            injector.set_delay(cluster, node, Duration::ZERO);
        }
        injector
    }

    pub fn poll_timeout(&self) -> Time {
        self.repairs.iter().map(|(time, _)| *time).min().unwrap_or(Time::MAX)
    }

    pub fn handle_timeout(&mut self, cluster: &mut Cluster) -> CheckResult {
        let now = cluster.get_time();
        for (_, repair) in Vec::from_iter(self.repairs.extract_if(.., |(time, _)| *time <= now)) {
            match repair {
                Repair::StartNode(node) => cluster.start_node(node),
                Repair::RemoveCuts(cuts) => cluster.remove_cuts(&cuts),
                Repair::RemoveDelay(node) => self.set_delay(cluster, node, Duration::ZERO),
                Repair::RemoveDiskFaults(node) => {
                    let reverses_stalled_requests = self.random.random();
                    cluster.set_disk_faults(
                        node,
                        DiskFaults { reverses_stalled_requests, ..Default::default() },
                    );
                }
                Repair::FreeSpace(node) => cluster.limit_free_space(node, None),
                Repair::RemoveCommitFaults => cluster.set_commit_faults(CommitFaults::default()),
                Repair::RestartNodes(nodes) => {
                    for node in nodes {
                        cluster.kill_node(node)?;
                        self.schedule_repair(now, Repair::StartNode(node));
                    }
                }
            }
        }
        Ok(())
    }

    pub fn inject_fault(&mut self, simulation: &mut Simulation) -> CheckResult {
        let Some(&kind) = self.config.kinds.choose(&mut self.random) else { return Ok(()) };
        tracing::trace!("fault: {kind:?} is chosen");
        let cluster = &mut simulation.cluster;
        let [node, replica] = [cluster.list_nodes(), cluster.list_replica_nodes()]
            .map(|nodes| self.config.only_node.unwrap_or_else(|| self.random.choose_value(&nodes)));
        let repairs = match kind {
            FaultKind::ForcedTakeover => Vec::from_iter(self.force_takeover(simulation)),
            FaultKind::ClusterCrash | FaultKind::ClusterPowerLoss => {
                self.stop_most_nodes(cluster, kind)?
            }
            FaultKind::SwappedAddresses => {
                let other = self.random.choose_value(&cluster.list_replica_nodes());
                cluster.swap_addresses(replica, other)?;
                vec![Repair::StartNode(replica), Repair::StartNode(other)]
            }
            FaultKind::ControllerCrash => {
                let controller = cluster
                    .iter_clients()
                    .choose(&mut self.random)
                    .map_or(node, |client| client.node);
                Vec::from_iter(self.inject_node_fault(cluster, FaultKind::Crash, controller)?)
            }
            FaultKind::PartialReplication => {
                self.replicate_partially(cluster, replica);
                Vec::new()
            }
            FaultKind::TakeoverAfterPowerLoss => reboot_with_controllers(cluster, replica)?,
            FaultKind::ManagerOutage => {
                let kind = self.random.choose_value(&[
                    FaultKind::Crash,
                    FaultKind::Pause,
                    FaultKind::Isolation,
                ]);
                Vec::from_iter(self.inject_node_fault(cluster, kind, NodeId::Manager)?)
            }
            FaultKind::UnreliableCommits => {
                cluster.set_commit_faults(CommitFaults {
                    lost_reply_probability: self.random.choose_value(&[0.0, 0.5, 1.0]),
                    late_request_probability: self.random.choose_value(&[0.0, 0.5, 1.0]),
                    late_request_delay: self.sample_duration(),
                });
                vec![Repair::RemoveCommitFaults]
            }
            FaultKind::LinkReset => {
                cluster.reset_links(replica, || self.random.random_ratio(2, 3));
                Vec::new()
            }
            _ if kind <= FaultKind::PowerLoss => {
                let node = self.random.choose_value(&[node, replica]);
                Vec::from_iter(self.inject_node_fault(cluster, kind, node)?)
            }
            _ if kind <= FaultKind::FullDisk => {
                vec![self.inject_disk_fault(cluster, kind, replica)]
            }
            _ => Vec::from_iter(self.destroy_data(cluster, kind, replica)?),
        };
        let outlasts_takeover = kind == FaultKind::TakeoverAfterPowerLoss
            || (kind == FaultKind::ForcedTakeover && self.random.random());
        let min_duration = if outlasts_takeover { TAKEOVER_DURATION } else { Duration::ZERO };
        for repair in repairs {
            self.schedule_repair(simulation.cluster.get_time() + min_duration, repair);
        }
        Ok(())
    }

    fn inject_node_fault(
        &mut self,
        cluster: &mut Cluster,
        kind: FaultKind,
        node: NodeId,
    ) -> CheckResult<Option<Repair>> {
        match kind {
            FaultKind::Delay => {
                let delay = self.sample_delay();
                self.set_delay(cluster, node, delay);
                return Ok(Some(Repair::RemoveDelay(node)));
            }
            FaultKind::OneWayCut => {
                let controllers = cluster.iter_clients().map(|client| client.node);
                let peers = controllers.chain([NodeId::Manager]).filter(|peer| *peer != node);
                let Some(peer) = peers.choose(&mut self.random) else { return Ok(None) };
                let (from, to) = self.random.choose_value(&[(node, peer), (peer, node)]);
                cluster.cut_one_way(from, to);
                return Ok(Some(Repair::RemoveCuts(vec![(from, to)])));
            }
            FaultKind::Isolation => {
                return Ok(Some(Repair::RemoveCuts(cluster.partition_network(&[node]))));
            }
            FaultKind::Pause => cluster.pause_node(node),
            FaultKind::Shutdown => cluster.restart_node(node)?,
            FaultKind::PowerLoss => cluster.cut_power(node)?,
            _ => cluster.kill_node(node)?,
        }
        Ok(Some(Repair::StartNode(node)))
    }

    fn inject_disk_fault(
        &mut self,
        cluster: &mut Cluster,
        kind: FaultKind,
        node: NodeId,
    ) -> Repair {
        let mut faults = DiskFaults::default();
        let probability = self.random.choose_value(&[0.02, 0.2, 1.0]);
        match (kind, self.random.random()) {
            (FaultKind::IoErrors, true) => faults.read_error_probability = probability,
            (FaultKind::IoErrors, false) => faults.write_error_probability = probability,
            (FaultKind::FailedSyncs, _) => faults.sync_error_probability = probability,
            (FaultKind::SlowDisk, _) => faults.extra_latency = self.sample_delay(),
            (FaultKind::StalledDisk, true) => faults.stalls_all_requests = true,
            (FaultKind::StalledDisk, false) => faults.stalls_syncs = true,
            _ => {
                let available_kib = self.random.choose_value(&[0, 64, 1500, 2200]);
                cluster.limit_free_space(node, Some(available_kib << 10));
                return Repair::FreeSpace(node);
            }
        }
        cluster.set_disk_faults(node, faults);
        Repair::RemoveDiskFaults(node)
    }

    fn destroy_data(
        &mut self,
        cluster: &mut Cluster,
        kind: FaultKind,
        node: NodeId,
    ) -> CheckResult<Option<Repair>> {
        let is_damage = matches!(kind, FaultKind::DataDamage | FaultKind::MetadataDamage);
        let node = if is_damage && !self.config.may_destroy_last_copy {
            *self.damaged_node.get_or_insert(node)
        } else {
            node
        };
        if !self.config.may_destroy_last_copy && holds_last_copy(cluster, node) {
            return Ok(None);
        }
        if is_damage {
            self.damage_file(cluster, node, kind == FaultKind::DataDamage);
            return Ok(None);
        }
        if kind == FaultKind::Wipe {
            cluster.wipe_disk(node)?;
        } else if let Some(image) = self.images.remove(&node) {
            cluster.restore_disk(node, image)?;
        } else {
            self.images.insert(node, cluster.get_disk(node).clone());
            return Ok(None);
        }
        Ok(Some(Repair::StartNode(node)))
    }

    fn damage_file(&mut self, cluster: &mut Cluster, node: NodeId, is_data: bool) {
        let disk = &cluster.get_disk(node).files;
        let Some(&key) = disk.list_directories().choose(&mut self.random) else { return };
        let files = disk.list_files(key).into_iter().filter(|info| info.size_bytes > 0);
        let files = files.filter(|info| (info.file.kind == FileKind::Segment) == is_data);
        let Some(info) = files.choose(&mut self.random) else { return };
        let damage = match self.random.random_range(0..8) {
            0 => Damage::Delete,
            1 => Damage::Truncate { size_bytes: self.random.random_range(0..info.size_bytes) },
            _ => Damage::FlipBit { bit_offset: self.random.random_range(0..8 * info.size_bytes) },
        };
        cluster.damage_file(node, key, info.file, damage);
    }

    fn stop_most_nodes(
        &mut self,
        cluster: &mut Cluster,
        kind: FaultKind,
    ) -> CheckResult<Vec<Repair>> {
        let kind =
            if kind == FaultKind::ClusterCrash { FaultKind::Crash } else { FaultKind::PowerLoss };
        let nodes =
            if self.random.random() { cluster.list_nodes() } else { cluster.list_replica_nodes() };
        let mut repairs = Vec::new();
        for node in nodes {
            if self.random.random_ratio(7, 8) {
                repairs.extend(self.inject_node_fault(cluster, kind, node)?);
            }
        }
        Ok(repairs)
    }

    /// The old controller stays reachable, is paused, or is cut off with some replicas.
    fn force_takeover(&mut self, simulation: &mut Simulation) -> Option<Repair> {
        // An export that opens before the administrator has seen a revert end cannot be checked.
        let is_revert =
            |request: &_| matches!(request, AdminRequest::Snapshot(_, _, SnapshotAction::Revert));
        if !simulation.operator.is_idle() || simulation.administrator.iter_requests().any(is_revert)
        {
            return None;
        }
        let volume = self.random.choose_value(&simulation.list_volumes());
        let old_node = simulation.find_client(volume, View::Head).map(|client| client.node);
        let cluster = &mut simulation.cluster;
        let others =
            cluster.list_controller_nodes().into_iter().filter(|node| Some(*node) != old_node);
        simulation
            .operator
            .queue_request(AdminRequest::for_attach(volume, others.choose(&mut self.random)));
        let side = [old_node?, self.random.choose_value(&cluster.list_replica_nodes())];
        match self.random.random_range(0..5) {
            0 => None,
            1 => {
                cluster.pause_node(side[0]);
                Some(Repair::StartNode(side[0]))
            }
            2 => Some(Repair::RemoveCuts(cluster.partition_network(&side[..1]))),
            _ => Some(Repair::RemoveCuts(cluster.partition_network(&side))),
        }
    }

    fn replicate_partially(&mut self, cluster: &mut Cluster, receiver: NodeId) {
        let mut nodes = cluster.list_replica_nodes();
        nodes.retain(|node| *node != receiver);
        nodes.iter().for_each(|node| cluster.pause_node(*node));
        nodes.extend(cluster.list_controller_nodes());
        nodes.extend(self.random.random_bool(0.5).then_some(receiver));
        let delay = self.random.sample_latency(Duration::from_millis(20));
        self.repairs.push((cluster.get_time() + delay, Repair::RestartNodes(nodes)));
    }

    fn schedule_repair(&mut self, now: Time, repair: Repair) {
        let time = now + self.sample_duration();
        self.repairs.push((time, repair));
    }

    fn set_delay(&self, cluster: &mut Cluster, node: NodeId, delay: Duration) {
        let reorder_probability = self.config.reorder_probability;
        cluster.set_network_faults(node, NetworkFaults { delay, reorder_probability });
    }

    fn sample_duration(&mut self) -> Duration {
        self.random.sample_log_uniform(self.config.max_duration / 100, self.config.max_duration)
    }

    fn sample_delay(&mut self) -> Duration {
        self.random.sample_log_uniform(Duration::from_millis(1), Duration::from_millis(500))
    }
}

fn reboot_with_controllers(cluster: &mut Cluster, replica: NodeId) -> CheckResult<Vec<Repair>> {
    for node in cluster.list_controller_nodes().into_iter().chain([replica]) {
        cluster.cut_power(node)?;
        cluster.start_node(node);
    }
    let others = cluster.list_replica_nodes().into_iter().filter(|node| *node != replica);
    Ok(others.inspect(|node| cluster.pause_node(*node)).map(Repair::StartNode).collect())
}

fn holds_last_copy(cluster: &mut Cluster, node: NodeId) -> bool {
    let disk = cluster.get_disk(node).id;
    let checkers = cluster.get_checkers();
    let list_copies = |volume| checkers.losses.list_durable_members(&checkers.observations, volume);
    checkers.observations.list_volumes().into_iter().any(|volume| list_copies(volume) == [disk])
}
