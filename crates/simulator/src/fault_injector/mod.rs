//! Injects random faults, and ends each one after a random time.

mod connections;
mod destruction;
mod kinds;
mod metadata;
mod migration;

use std::collections::BTreeMap;
use std::time::Duration;

use pipevol_checker::Request;
use pipevol_manager::rules::{Records, SnapshotAction};
use pipevol_protocol::View;
use rand::Rng;
use rand::seq::IteratorRandom;

pub(crate) use self::kinds::FaultKind;
use crate::admin_client::AdminRequest;
use crate::checkers::CheckResult;
use crate::cluster::{ClientInfo, Cluster, CommitFaults, DiskFaults, DiskImage};
use crate::environment::{NetworkFaults, Time};
use crate::message::NodeId;
use crate::random::{Random, RandomExt};
use crate::simulation::Simulation;

/// Long enough for a takeover that evicts an unreached member.
const TAKEOVER_DURATION: Duration = Duration::from_secs(3);
/// Long enough for the replicas to report that no link is alive, and for a repair owner's takeover.
const LOST_SERVER_DURATION: Duration = Duration::from_secs(12);

#[derive(Debug)]
pub(crate) struct FaultConfig {
    pub kinds: Vec<FaultKind>,
    /// The replica node that receives every fault.
    pub only_node: Option<NodeId>,
    pub max_duration: Duration,
    /// Whether a disk may be wiped, rolled back or damaged while no other member has every flushed
    /// write. A salvage ends the check of a volume's history, so most runs avoid that.
    pub may_destroy_last_copy: bool,
}

/// The end of a fault, or its next step.
enum Repair {
    CutPower(NodeId),
    KillNode {
        node: NodeId,
        start_at: Time,
    },
    AbandonConnection {
        client: ClientInfo,
        stall_ends_at: Time,
    },
    SubmitRequests(ClientInfo, Vec<Request>),
    RestoreClockRate(NodeId),
    /// Resumes a deposed controller, with new reads in its sockets.
    ResumeWithReads(NodeId),
    StartNode(NodeId),
    /// Kills the nodes, and starts each after a random time.
    RestartNodes(Vec<NodeId>),
    RemoveCuts(Vec<(NodeId, NodeId)>),
    RemoveNetworkFaults(NodeId),
    ResumeConnections(NodeId),
    RemoveDiskFaults(NodeId),
    FreeSpace(NodeId),
    RemoveCommitFaults,
    RecoverMetadata,
    AddRequests(u64),
    ContinueMigration(migration::Migration),
}

pub(crate) struct FaultInjector {
    config: FaultConfig,
    random: Random,
    repairs: Vec<(Time, Repair)>,
    images: BTreeMap<NodeId, DiskImage>,
    metadata_copy: Option<Records>,
    /// Damage stays on one node, so that an intact copy usually exists.
    damaged_node: Option<NodeId>,
    /// When the last stall of a client's requests ends, which needs no repair.
    stalls_end_at: Time,
}

impl FaultInjector {
    pub fn start(config: FaultConfig, random: Random, cluster: &mut Cluster) -> Self {
        let injector = Self {
            config,
            random,
            repairs: Vec::new(),
            images: BTreeMap::new(),
            metadata_copy: None,
            damaged_node: None,
            stalls_end_at: Time::ZERO,
        };
        injector.announce_end_of_faults(cluster);
        injector
    }

    pub fn poll_timeout(&self) -> Time {
        self.repairs.iter().map(|(time, _)| *time).min().unwrap_or(Time::MAX)
    }

    pub fn handle_timeout(&mut self, simulation: &mut Simulation) -> CheckResult {
        let now = simulation.cluster.get_time();
        simulation.cluster.get_checkers().faults_end_at = Time::MAX;
        for (_, repair) in Vec::from_iter(self.repairs.extract_if(.., |(time, _)| *time <= now)) {
            let Simulation { cluster, workload, operator, .. } = simulation;
            match repair {
                Repair::AddRequests(count) => workload.add_requests(count),
                Repair::ContinueMigration(migration) => {
                    self.execute_migration_step(simulation, migration)?
                }
                Repair::StartNode(node) => cluster.start_node(node),
                Repair::KillNode { node, start_at } => {
                    cluster.kill_node(node)?;
                    self.repairs.push((start_at, Repair::StartNode(node)));
                }
                Repair::CutPower(node) => {
                    cluster.cut_power(node)?;
                    cluster.set_disk_faults(node, DiskFaults::default());
                    self.schedule_repair(now, Repair::StartNode(node));
                }
                Repair::AbandonConnection { client, .. } | Repair::SubmitRequests(client, _)
                    if cluster.iter_clients().all(|other| other.id != client.id) => {}
                Repair::AbandonConnection { client, stall_ends_at } => {
                    self.replace_connection(cluster, &client, stall_ends_at)
                }
                Repair::SubmitRequests(client, requests) => {
                    requests
                        .into_iter()
                        .for_each(|request| _ = cluster.submit_request(&client, request));
                }
                Repair::RestoreClockRate(node) => cluster.set_clock_rate(node, None),
                Repair::RemoveCuts(cuts) => cluster.remove_cuts(&cuts),
                Repair::ResumeWithReads(node) => {
                    workload.read_through_deposed_controllers(cluster);
                    cluster.start_node(node);
                }
                Repair::RemoveNetworkFaults(node) => {
                    cluster.set_network_faults(node, NetworkFaults::default())
                }
                Repair::ResumeConnections(node) => cluster.resume_connections(node),
                Repair::RemoveDiskFaults(node) => {
                    let reverses_stalled_requests = self.random.random();
                    cluster.set_disk_faults(
                        node,
                        DiskFaults { reverses_stalled_requests, ..Default::default() },
                    );
                }
                Repair::FreeSpace(node) => cluster.limit_free_space(node, None),
                Repair::RemoveCommitFaults => cluster.set_commit_faults(CommitFaults::default()),
                Repair::RecoverMetadata => {
                    let accepts_losses = self.config.may_destroy_last_copy && self.random.random();
                    operator.queue_request(AdminRequest::RecoverMetadata { accepts_losses });
                }
                Repair::RestartNodes(nodes) => {
                    for node in nodes {
                        cluster.kill_node(node)?;
                        self.schedule_repair(now, Repair::StartNode(node));
                    }
                }
            }
        }
        self.announce_end_of_faults(&mut simulation.cluster);
        Ok(())
    }

    /// Drops the scheduled steps, before [`Cluster::remove_all_faults`].
    pub fn stop_injection(mut self, cluster: &mut Cluster) {
        self.repairs.clear();
        self.announce_end_of_faults(cluster);
    }

    fn announce_end_of_faults(&self, cluster: &mut Cluster) {
        let ends_at = if self.repairs.is_empty() { cluster.get_time() } else { Time::MAX };
        cluster.get_checkers().faults_end_at = ends_at.max(self.stalls_end_at);
    }

    pub fn inject_fault(&mut self, simulation: &mut Simulation) -> CheckResult {
        let Some(&kind) = self.config.kinds.iter().choose(&mut self.random) else { return Ok(()) };
        tracing::trace!("fault: {kind:?} is chosen");
        let cluster = &mut simulation.cluster;
        cluster.get_checkers().faults_end_at = Time::MAX;
        let [node, replica] = [cluster.list_nodes(), cluster.list_replica_nodes()]
            .map(|nodes| self.config.only_node.unwrap_or_else(|| self.random.choose_value(&nodes)));
        let repairs = match kind {
            FaultKind::AbandonedConnection
            | FaultKind::ExtraConnection
            | FaultKind::StalledRequests => {
                self.inject_connection_fault(simulation, kind);
                Vec::new()
            }
            FaultKind::ForcedTakeover => self.force_takeover(simulation).unwrap_or_default(),
            FaultKind::Handover => {
                self.begin_handover(cluster, node);
                Vec::new()
            }
            FaultKind::Migration => {
                self.start_migration(simulation);
                Vec::new()
            }
            FaultKind::StaggeredPowerLoss => {
                self.stagger_power_loss(cluster, replica);
                Vec::new()
            }
            FaultKind::PowerLossAfterEviction => self.cut_power_after_eviction(cluster, replica),
            FaultKind::ClusterDamage => {
                self.damage_cluster(cluster, replica);
                Vec::new()
            }
            FaultKind::ClusterFullDisks => {
                let nodes = cluster.list_replica_nodes().into_iter();
                nodes.inspect(|node| cluster.fill_disk(*node)).map(Repair::FreeSpace).collect()
            }
            FaultKind::ClusterRollback => self.roll_back_cluster(cluster)?,
            FaultKind::ClusterCrash | FaultKind::ClusterPowerLoss => {
                self.stop_most_nodes(cluster, kind)?
            }
            FaultKind::SwappedAddresses => {
                let other = self.random.choose_value(&cluster.list_replica_nodes());
                cluster.swap_addresses(replica, other)?;
                vec![Repair::StartNode(replica), Repair::StartNode(other)]
            }
            FaultKind::LostServer => {
                let controller = self.random.choose_value(&cluster.list_controller_nodes());
                let kinds = [
                    FaultKind::Crash,
                    FaultKind::PowerLoss,
                    FaultKind::Pause,
                    FaultKind::Isolation,
                ];
                let mut repairs = Vec::new();
                for node in [controller, replica] {
                    let kind = self.random.choose_value(&kinds);
                    repairs.extend(self.inject_node_fault(cluster, kind, node)?);
                }
                repairs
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
            FaultKind::RestoredMetadata
            | FaultKind::UnmarkedMetadata
            | FaultKind::EmptyMetadata => self.replace_metadata(simulation, kind)?,
            FaultKind::ForkedHistory => self.fork_history(simulation, replica)?,
            FaultKind::ManagerOutage => {
                let kind = self.random.choose_value(&[
                    FaultKind::Crash,
                    FaultKind::Pause,
                    FaultKind::Isolation,
                ]);
                Vec::from_iter(self.inject_node_fault(cluster, kind, NodeId::Manager)?)
            }
            FaultKind::UnreliableCommits => {
                let mut faults = CommitFaults {
                    lost_reply_probability: self.random.choose_value(&[0.0, 0.5, 1.0]),
                    late_request_probability: self.random.choose_value(&[0.0, 0.5, 1.0]),
                    late_request_delay: self.sample_duration(),
                    ..Default::default()
                };
                // Either the commits or the assignments are late.
                if faults.late_request_probability == 0.0 {
                    faults.assignment_delay = faults.late_request_delay;
                }
                cluster.set_commit_faults(faults);
                vec![Repair::RemoveCommitFaults]
            }
            FaultKind::LinkReset => {
                let probability = self.random.choose_value(&[0.2, 0.7]);
                cluster.reset_links(replica, || self.random.random_bool(probability));
                Vec::new()
            }
            FaultKind::StalledConnections => {
                cluster.stall_connections(replica, || self.random.random_ratio(1, 4));
                vec![Repair::ResumeConnections(replica)]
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
        let min_duration = match kind {
            FaultKind::LostServer => LOST_SERVER_DURATION,
            _ if outlasts_takeover => TAKEOVER_DURATION,
            _ => Duration::ZERO,
        };
        for repair in repairs {
            self.schedule_repair(simulation.cluster.get_time() + min_duration, repair);
        }
        self.announce_end_of_faults(&mut simulation.cluster);
        Ok(())
    }

    fn begin_handover(&mut self, cluster: &mut Cluster, other_node: NodeId) {
        let Some(client) = cluster.iter_clients().choose(&mut self.random) else { return };
        cluster.begin_handover(client.node);
        let time = cluster.get_time()
            + self.random.sample_log_uniform(Duration::from_micros(100), Duration::from_millis(50));
        let node = self.random.choose_value(&[client.node, NodeId::Manager, other_node]);
        let repair = match self.random.random_range(0..6) {
            0 => Repair::KillNode { node, start_at: time + self.sample_duration() },
            1 if matches!(node, NodeId::Replica(_)) => Repair::CutPower(node),
            2 => Repair::AbandonConnection { client, stall_ends_at: time },
            _ => return,
        };
        self.repairs.push((time, repair));
    }

    fn inject_node_fault(
        &mut self,
        cluster: &mut Cluster,
        kind: FaultKind,
        node: NodeId,
    ) -> CheckResult<Option<Repair>> {
        match kind {
            FaultKind::Delay | FaultKind::DegradedLink => {
                let mut faults = NetworkFaults::default();
                match (kind, self.random.random()) {
                    (FaultKind::Delay, _) => faults.delay = self.sample_delay(),
                    (_, true) => faults.constant_delay = self.sample_delay() / 10,
                    (_, false) => faults.loss_probability = self.random.choose_value(&[0.03, 0.2]),
                }
                cluster.set_network_faults(node, faults);
                return Ok(Some(Repair::RemoveNetworkFaults(node)));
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
            FaultKind::ClockRate => {
                cluster
                    .set_clock_rate(node, Some(self.random.choose_value(&[1, 10, 50, 200, 1000])));
                return Ok(Some(Repair::RestoreClockRate(node)));
            }
            FaultKind::Freeze => cluster.freeze_node(node),
            FaultKind::Pause => cluster.pause_node(node),
            FaultKind::Shutdown => cluster.restart_node(node)?,
            FaultKind::PowerLoss => cluster.cut_power(node)?,
            _ => cluster.kill_node(node)?,
        }
        Ok(Some(Repair::StartNode(node)))
    }

    fn stagger_power_loss(&mut self, cluster: &mut Cluster, last_node: NodeId) {
        cluster.set_disk_faults(last_node, DiskFaults { stalls_syncs: true, ..Default::default() });
        let others = cluster.list_replica_nodes().into_iter().filter(|node| *node != last_node);
        let mut time = cluster.get_time();
        for node in others.chain([last_node]) {
            time += self.sample_duration();
            self.repairs.push((time, Repair::CutPower(node)));
        }
    }

    fn cut_power_after_eviction(
        &mut self,
        cluster: &mut Cluster,
        evicted_node: NodeId,
    ) -> Vec<Repair> {
        let crash_at = cluster.get_time() + self.sample_delay();
        let power_loss_at = crash_at + self.sample_duration();
        for node in cluster.list_replica_nodes() {
            cluster.set_disk_faults(node, DiskFaults { stalls_syncs: true, ..Default::default() });
            self.repairs.push(match node == evicted_node {
                true => (crash_at, Repair::KillNode { node, start_at: power_loss_at }),
                false => (power_loss_at, Repair::CutPower(node)),
            });
        }
        self.repairs.push((power_loss_at, Repair::RemoveDiskFaults(evicted_node)));
        self.repairs.push((power_loss_at, Repair::RestartNodes(cluster.list_controller_nodes())));
        Vec::new()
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

    /// The old controller stays reachable, is paused, or is frozen or cut off together with a replica.
    fn force_takeover(&mut self, simulation: &mut Simulation) -> Option<Vec<Repair>> {
        if !may_move_volume(simulation) {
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
        Some(match self.random.random_range(0..7) {
            0 => Vec::new(),
            1 => {
                cluster.pause_node(side[0]);
                vec![Repair::StartNode(side[0])]
            }
            2 | 3 => {
                side.into_iter().for_each(|node| cluster.freeze_node(node));
                vec![Repair::StartNode(side[1]), Repair::ResumeWithReads(side[0])]
            }
            4 => vec![Repair::RemoveCuts(cluster.partition_network(&side[..1]))],
            _ => vec![Repair::RemoveCuts(cluster.partition_network(&side))],
        })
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

    fn sample_duration(&mut self) -> Duration {
        self.random.sample_log_uniform(self.config.max_duration / 100, self.config.max_duration)
    }

    fn sample_delay(&mut self) -> Duration {
        self.random.sample_log_uniform(Duration::from_millis(1), Duration::from_millis(500))
    }
}

/// An export that opens before the administrator has seen a revert end cannot be checked.
fn may_move_volume(simulation: &Simulation) -> bool {
    let is_revert =
        |request: &_| matches!(request, AdminRequest::Snapshot(_, _, SnapshotAction::Revert));
    simulation.operator.is_idle() && !simulation.administrator.iter_requests().any(is_revert)
}

fn reboot_with_controllers(cluster: &mut Cluster, replica: NodeId) -> CheckResult<Vec<Repair>> {
    for node in cluster.list_controller_nodes().into_iter().chain([replica]) {
        cluster.cut_power(node)?;
        cluster.start_node(node);
    }
    let others = cluster.list_replica_nodes().into_iter().filter(|node| *node != replica);
    Ok(others.inspect(|node| cluster.pause_node(*node)).map(Repair::StartNode).collect())
}
