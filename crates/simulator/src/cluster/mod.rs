//! The simulated processes. Each module does for one production state machine what its daemon
//! does, and tells the checkers what crosses the network.

mod agent;
mod client_socket;
mod client_task;
mod controller_node;
mod copy_links;
mod damaged_copies;
mod disk;
mod faults;
mod forwarded_task;
mod link_end;
mod manager_node;
mod pipeline_output;
mod replica_node;
mod shard_task;
mod volume_task;

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::{Duration, Instant};

use pipevol_api::{ManagerPolicy, RecoveryAction};
use pipevol_checker::{OperationId, Request};
use pipevol_manager::rules::{Manager, Records};
use pipevol_protocol::{
    BootId, DiskId, Epoch, Membership, Operation, OperationResult, Position, ShardKey,
    VolumeEventKind, VolumeId, VolumeStatus,
};
use pipevol_replication::{ClientId, ShardLimits};
use pipevol_store::StoreTuning;
use pipevol_store::disk::{FileId, FileKind};
use pipevol_supervision::VolumeMarkers;
use rand::{Rng, SeedableRng};

pub use self::client_socket::Transport;
use self::client_task::ClientTask;
pub use self::client_task::{ClientInfo, Completion, RequestQueue};
use self::controller_node::ControllerProcess;
use self::disk::VirtualDisk;
pub use self::disk::{DiskFaults, DiskImage};
pub use self::faults::{CommitFaults, Damage};
pub use self::link_end::ChannelConfig;
use self::manager_node::ManagerNode;
pub(crate) use self::manager_node::create_master_keys;
use self::replica_node::ReplicaNode;
use crate::checkers::identity::{Comparison, check_members};
use crate::checkers::{CheckResult, Checkers, InspectedHost, Inspector, Invocation};
use crate::environment::{Environment, HostState, Step, Time, Turn};
use crate::message::{Endpoint, Message, NodeId, Route};
use crate::random::{Random, RandomExt};
use crate::recorder::set_trace_time;
use crate::releases::OldNodes;

#[derive(Clone, Debug)]
pub struct ClusterConfig {
    pub seed: u64,
    pub controller_node_count: usize,
    pub replica_node_count: usize,
    /// Mean latencies: one way between nodes, between the machines of a process, and of a disk.
    pub network_latency: Duration,
    pub thread_latency: Duration,
    pub disk_latency: Duration,
    pub transport: Transport,
    pub channels: ChannelConfig,
    /// The share of the replies on copy links that are delayed, damaged or replaced by a reset.
    pub copy_fault_probability: f64,
    /// Each node's clock runs faster or slower than true time by up to this much.
    pub max_clock_drift_percent: u64,
    /// The share of flushes, takeovers and joins after which the checkers recover copies of the
    /// disks and read their bytes. A tenth of that share applies to writes.
    pub inspection_probability: f64,
    pub index_cache_bytes: u64,
    pub shard_limits: ShardLimits,
    pub store_tuning: StoreTuning,
    pub has_staging_rings: bool,
    /// The chunks of 20 blocks that a process adds to its ring at its start.
    pub added_staging_chunk_count: usize,
    /// The rings grow and shrink at random, down to no chunk.
    pub resizes_staging_rings: bool,
    pub manager_policy: ManagerPolicy,
    pub old_nodes: OldNodes,
}

impl Default for ClusterConfig {
    fn default() -> Self {
        Self {
            seed: 0,
            controller_node_count: 2,
            replica_node_count: 3,
            network_latency: Duration::from_micros(50),
            thread_latency: Duration::from_micros(5),
            disk_latency: Duration::from_micros(100),
            transport: Transport::UnixSocket,
            channels: ChannelConfig::default(),
            copy_fault_probability: 0.0,
            max_clock_drift_percent: 0,
            inspection_probability: 0.05,
            index_cache_bytes: 64 << 20,
            shard_limits: ShardLimits::default(),
            store_tuning: StoreTuning::default(),
            has_staging_rings: true,
            added_staging_chunk_count: 0,
            resizes_staging_rings: false,
            manager_policy: ManagerPolicy::default(),
            old_nodes: OldNodes::default(),
        }
    }
}

/// What every simulated process shares.
struct Context {
    config: ClusterConfig,
    environment: Environment,
    checkers: Checkers,
    listeners: BTreeMap<SocketAddr, NodeId>,
    /// What each controller node keeps on its disk.
    controller_markers: BTreeMap<NodeId, VolumeMarkers>,
    synced_epochs: BTreeMap<(NodeId, VolumeId), Epoch>,
    boot_counts: BTreeMap<NodeId, u64>,
    commit_faults: CommitFaults,
    completions: Vec<Completion>,
    /// See [`Cluster::submit_recorded_operation`].
    recorded_results: BTreeMap<OperationId, Option<OperationResult>>,
    volume_events: Vec<VolumeEventKind>,
    client_change_count: u64,
    transition_count: u64,
    relayed_block_count: u64,
}

impl Context {
    /// No two controller hosts, and no two boots of one, share it.
    fn get_boot_id(&self, node: NodeId) -> BootId {
        let NodeId::Controller(index) = node else { panic!("{node} is no controller node") };
        let boot_count = self.boot_counts.get(&node).copied().unwrap_or_default();
        BootId((index as u128) << 64 | u128::from(boot_count))
    }

    /// Answers network traffic for a connection that no process has open.
    fn refuse_connection(&mut self, Turn { route, messages }: &Turn) {
        let is_closed = messages.iter().any(|message| matches!(message, Message::ConnectionClosed));
        if route.from.node != route.to.node && !messages.is_empty() && !is_closed {
            self.environment.send_message(route.to_reverse(), Message::ConnectionClosed);
        }
    }
}

pub struct Cluster {
    context: Context,
    manager: ManagerNode,
    /// The running processes.
    controllers: BTreeMap<NodeId, ControllerProcess>,
    replicas: BTreeMap<NodeId, ReplicaNode>,
    step_count: u64,
}

impl Cluster {
    /// Starts every node.
    pub(crate) fn start(config: ClusterConfig) -> Self {
        let mut random = Random::seed_from_u64(config.seed);
        let checkers = Checkers::new(random.fork_generator(), config.inspection_probability);
        let mut environment =
            Environment::new(random, config.network_latency, config.thread_latency);
        environment.old_nodes = config.old_nodes.clone();
        let mut replicas = BTreeMap::new();
        for index in 0..config.replica_node_count {
            let node = NodeId::Replica(index);
            // No socket is opened: the address is only a key of `listeners`.
            let address = SocketAddr::from((Ipv4Addr::LOCALHOST, 7000 + index as u16));
            let image = DiskImage::create_empty(&mut environment);
            let disk = VirtualDisk::new(node, config.disk_latency, image);
            let (witnesses, staging_rings, process) = Default::default();
            replicas.insert(
                node,
                ReplicaNode {
                    node,
                    address,
                    disk,
                    witnesses,
                    staging_rings,
                    permissions: Default::default(),
                    process,
                },
            );
        }
        let controllers = (0..config.controller_node_count).map(NodeId::Controller);
        for node in replicas.keys().copied().chain(controllers).chain([NodeId::Manager]) {
            let drift = config.max_clock_drift_percent;
            let clock_rate_percent = environment.random.random_range(100 - drift..=100 + drift);
            environment.add_host(node, clock_rate_percent);
        }
        let policy = config.manager_policy.clone();
        let context = Context {
            config,
            environment,
            checkers,
            listeners: replicas.values().map(|replica| (replica.address, replica.node)).collect(),
            controller_markers: BTreeMap::new(),
            synced_epochs: BTreeMap::new(),
            boot_counts: BTreeMap::new(),
            commit_faults: CommitFaults::default(),
            completions: Vec::new(),
            recorded_results: BTreeMap::new(),
            volume_events: Vec::new(),
            client_change_count: 0,
            transition_count: 0,
            relayed_block_count: 0,
        };
        let manager = ManagerNode { policy, records: Records::new(), process: None };
        let mut cluster =
            Self { context, manager, controllers: BTreeMap::new(), replicas, step_count: 0 };
        cluster.list_nodes().into_iter().for_each(|node| cluster.start_node(node));
        cluster
    }

    pub fn get_time(&self) -> Time {
        self.context.environment.now
    }

    pub fn list_nodes(&self) -> Vec<NodeId> {
        self.context.environment.list_nodes()
    }

    pub fn list_replica_nodes(&self) -> Vec<NodeId> {
        self.replicas.keys().copied().collect()
    }

    pub fn list_controller_nodes(&self) -> Vec<NodeId> {
        (0..self.context.config.controller_node_count).map(NodeId::Controller).collect()
    }

    /// The connections to every export, those of a deposed controller included.
    pub fn iter_clients(&self) -> impl Iterator<Item = ClientInfo> {
        self.iter_client_tasks().filter(|client| client.is_open()).map(ClientTask::get_info)
    }

    pub fn count_outstanding_requests(&self) -> usize {
        self.iter_clients().map(|client| client.outstanding_count).sum()
    }

    pub fn submit_request(&mut self, client: &ClientInfo, request: Request) -> OperationId {
        let (invocation, operation) = self.context.checkers.observe_invocation(client, request);
        tracing::trace!("{invocation:?}");
        self.submit_operation(client, invocation.id, operation, Some(invocation));
        invocation.id
    }

    /// Bypasses the history, which cannot hold gigabytes. Checked requests must avoid the range.
    pub fn submit_unchecked_operation(&mut self, client: &ClientInfo, operation: Operation) {
        let id = OperationId(u64::MAX - self.context.environment.allocate_id());
        self.submit_operation(client, id, operation, None);
    }

    /// Also bypasses the history, and keeps the result for [`Self::take_recorded_result`].
    pub fn submit_recorded_operation(
        &mut self,
        client: &ClientInfo,
        operation: Operation,
    ) -> OperationId {
        let id = OperationId(u64::MAX - self.context.environment.allocate_id());
        self.context.recorded_results.insert(id, None);
        self.submit_operation(client, id, operation, None);
        id
    }

    pub fn take_recorded_result(&mut self, id: OperationId) -> Option<OperationResult> {
        self.context.recorded_results.remove(&id)?
    }

    /// The replies to all checked requests, in order of arrival.
    pub fn list_completions(&self) -> &[Completion] {
        &self.context.completions
    }

    /// Whether a failed request is a violation, whichever faults are injected.
    pub fn set_errors_forbidden(&mut self, are_errors_forbidden: bool) {
        self.context.checkers.are_errors_forbidden = are_errors_forbidden;
    }

    pub fn count_events(&self, kind: VolumeEventKind) -> usize {
        self.context.volume_events.iter().filter(|event| **event == kind).count()
    }

    /// The data blocks that controllers have sent in repairs.
    pub fn count_relayed_blocks(&self) -> u64 {
        self.context.relayed_block_count
    }

    /// The record in the metadata store, or the default before the first commit.
    pub fn get_membership(&self, volume: VolumeId) -> Membership {
        self.context.checkers.observations.get_membership(volume).cloned().unwrap_or_default()
    }

    /// The nodes whose disks are in the committed healthy set.
    pub fn list_member_nodes(&self, volume: VolumeId) -> Vec<NodeId> {
        let members = self.get_membership(volume).healthy_set;
        let nodes = self.replicas.keys().copied();
        nodes.filter(|node| members.contains(&self.get_disk(*node).id)).collect()
    }

    /// The status from the controller that the metadata store names, if it runs.
    /// Whether each link to a member has a node that started with the previous release. A link that was
    /// dialed before an upgrade keeps its version.
    pub(crate) fn has_only_old_links(&self, volume: VolumeId) -> bool {
        let is_old = |node| self.context.config.old_nodes.0.contains_key(&node);
        let owner = self.get_membership(volume).owner;
        self.iter_clients().any(|client| client.owner == owner && is_old(client.node))
            || self.list_member_nodes(volume).into_iter().all(is_old)
    }

    pub fn get_volume_status(&self, volume: VolumeId) -> Option<VolumeStatus> {
        let owner = self.get_membership(volume).owner;
        let task = self.controllers.values().find_map(|process| process.tasks.get(&owner))?;
        Some(task.driver.get_controller()?.get_status())
    }

    pub fn get_disk(&self, node: NodeId) -> &DiskImage {
        &self.replicas[&node].disk.image
    }

    pub fn get_metadata(&self) -> &Records {
        &self.manager.records
    }

    /// Compares the stored bytes of every view on all members. No mutation may be in flight.
    pub fn check_identical_replicas(&self, volume: VolumeId) -> CheckResult {
        self.compare_members(volume, Comparison::AllDisks)
    }

    pub(crate) fn compare_members(&self, volume: VolumeId, comparison: Comparison) -> CheckResult {
        let inspector = build_inspector(&self.replicas, &self.context.config);
        check_members(&self.context.checkers, &inspector, volume, comparison)
    }

    /// The size of each segment of `volume` on a disk that has had damage.
    pub(crate) fn list_damaged_segment_sizes(
        &self,
        volume: VolumeId,
    ) -> BTreeMap<(DiskId, ShardKey, FileId), u64> {
        let Checkers { observations, losses, .. } = &self.context.checkers;
        let (images, mut sizes) =
            (self.replicas.values().map(|replica| &replica.disk.image), BTreeMap::new());
        for image in images.filter(|image| losses.has_damaged_data(image.id)) {
            for key in observations.iter_shards(volume) {
                let segments = image
                    .files
                    .list_files(key)
                    .into_iter()
                    .filter(|info| info.file.kind == FileKind::Segment);
                sizes.extend(segments.map(|info| ((image.id, key, info.file), info.size_bytes)));
            }
        }
        sizes
    }

    /// Whether the faults have left no data in some shard on any placed replica.
    pub(crate) fn is_volume_destroyed(&mut self, volume: VolumeId) -> bool {
        let mut disks = match self.get_volume_status(volume) {
            Some(status) => Vec::from_iter(status.replicas.iter().map(|replica| replica.disk)),
            None => self.replicas.values().map(|replica| replica.disk.image.id).collect(),
        };
        let plan = self.call_manager(|manager, now| manager.get_recovery_plan(now, None));
        let mut recoveries = plan.into_iter().flatten().flat_map(|plan| plan.volumes);
        let (observations, mut base) = (&self.context.checkers.observations, Position::default());
        // A recovery selects no replica that the record has removed, and no clone that never served.
        if recoveries
            .any(|recovery| (recovery.id, recovery.action) == (volume, RecoveryAction::Wait))
        {
            disks.retain(|disk| !observations.is_removed_replica(volume, *disk));
            base.epoch = observations
                .list_commits(volume)
                .first()
                .map_or(base.epoch, |(_, commit)| commit.epoch);
        }
        let keys = Vec::from_iter(observations.iter_shards(volume));
        !build_inspector(&self.replicas, &self.context.config)
            .has_copy_of_every_shard(&disks, &keys, base)
    }

    /// The volumes that keep a replica for a block that their members' files really lack, each with the
    /// block count that it reports.
    pub(crate) fn list_confirmed_losses(&self) -> Vec<(VolumeId, u64)> {
        let Checkers { observations, .. } = &self.context.checkers;
        let inspector = build_inspector(&self.replicas, &self.context.config);
        let find_loss = |volume| {
            let loss = self.get_volume_status(volume)?.retention?.loss?;
            let members = self.get_membership(volume).healthy_set;
            let mut keys = observations.iter_shards(volume);
            keys.any(|key| inspector.has_block_without_copy(&members, key))
                .then_some((volume, loss.block_count))
        };
        observations.list_volumes().into_iter().filter_map(find_loss).collect()
    }

    /// The volumes that keep a replica for writes that a salvage or a recovery has given up, and the count of those.
    pub(crate) fn list_salvage_losses(&self) -> Vec<(VolumeId, u64)> {
        let find_loss = |volume| {
            let retention = self.get_volume_status(volume)?.retention?;
            let membership = self.get_membership(volume);
            let member = membership.find_unreached_member(*retention.disks.first()?)?;
            let Checkers { losses, metadata, .. } = &self.context.checkers;
            let was_salvaged = losses.get_allowances(volume).old_data
                || metadata.volumes_with_listed_loss.contains(&volume);
            (was_salvaged && member.predates_salvage && member.lost_write_count > 0)
                .then_some((volume, member.lost_write_count))
        };
        self.context
            .checkers
            .observations
            .list_volumes()
            .into_iter()
            .filter_map(find_loss)
            .collect()
    }

    pub(crate) fn find_overdue_operation(&self) -> Option<OperationId> {
        self.iter_client_tasks().find_map(|client| client.find_overdue_operation(&self.context))
    }

    pub(crate) fn get_checkers(&mut self) -> &mut Checkers {
        &mut self.context.checkers
    }

    /// Whether clients survive a power loss of the controller's host.
    pub(crate) fn has_remote_clients(&self) -> bool {
        matches!(self.context.config.transport, Transport::Tcp)
    }

    pub(crate) fn get_step_count(&self) -> u64 {
        self.step_count
    }

    /// Increases when a client connects or completes a request.
    pub(crate) fn get_client_change_count(&self) -> u64 {
        self.context.client_change_count
    }

    /// Increases when a reconciliation, rebuild, join or intent starts.
    pub(crate) fn get_transition_count(&self) -> u64 {
        self.context.transition_count
    }

    /// Calls the manager's rules as an API request does. Returns `None` if the manager is down or
    /// the result depends on writes that are not stored yet.
    pub fn call_manager<T>(&mut self, call: impl FnOnce(&mut Manager, Instant) -> T) -> Option<T> {
        let environment = &mut self.context.environment;
        let is_running = environment.get_host(NodeId::Manager).state == HostState::Running;
        let process = self.manager.process.as_mut();
        let process = process.filter(|process| is_running && process.has_stored_all_writes())?;
        let now = environment.read_clock(NodeId::Manager);
        let result = call(&mut process.rules, now);
        environment.set_timer(Endpoint::MANAGER, Some(now));
        process.has_stored_all_writes().then_some(result)
    }

    /// Executes the next event, or advances the time to `deadline` if there is none until then.
    pub(crate) fn run_step(&mut self, deadline: Time) -> CheckResult {
        let step = self.context.environment.poll_step(deadline);
        let Context { checkers, environment, .. } = &mut self.context;
        checkers.now = environment.now;
        checkers.faults_end_at = checkers.faults_end_at.max(environment.delayed_until);
        set_trace_time(self.get_time());
        self.step_count += 1;
        match step {
            Some(Step::Turn(turn)) => self.run_turn(turn)?,
            Some(Step::DiskCompletion { node, request_id }) => {
                let (replica, context) = self.get_replica(node);
                replica.disk.handle_event(context, request_id);
            }
            None => {}
        }
        self.run_inspections()
    }

    fn run_inspections(&mut self) -> CheckResult {
        if !self.context.checkers.has_inspections() {
            return Ok(());
        }
        let inspector = build_inspector(&self.replicas, &self.context.config);
        self.context.checkers.run_inspections(&inspector)
    }

    fn run_turn(&mut self, turn: Turn) -> CheckResult {
        for message in &turn.messages {
            let route = turn.route;
            let Route { from, to, connection, channel } = route;
            tracing::trace!("{from} -> {to} #{connection}.{channel}: {message:?}");
            if let Message::Assignments(assignments) = message {
                self.context.checkers.observe_assignments(route.to.node, assignments);
                self.run_inspections()?;
            }
        }
        let node = turn.route.to.node;
        let has_shut_down = match (node, self.controllers.get_mut(&node)) {
            (NodeId::Manager, _) => return self.manager.run_turn(&mut self.context, turn),
            (NodeId::Controller(_), None) => {
                self.context.refuse_connection(&turn);
                false
            }
            (NodeId::Controller(_), Some(process)) => {
                process.run_turn(&mut self.context, turn)?;
                process.has_shut_down()
            }
            (NodeId::Replica(_), _) => {
                let (replica, context) = self.get_replica(node);
                replica.run_turn(context, turn)?;
                replica.has_shut_down()
            }
        };
        if has_shut_down {
            let process = self.controllers.get_mut(&node);
            let inheritance = process.map(|process| std::mem::take(&mut process.inheritance));
            self.kill_node(node)?;
            self.start_node(node);
            if let Some((process, inheritance)) = self.controllers.get_mut(&node).zip(inheritance) {
                process.adopt_volumes(&mut self.context, inheritance);
            }
        }
        Ok(())
    }

    fn submit_operation(
        &mut self,
        client: &ClientInfo,
        id: OperationId,
        operation: Operation,
        invocation: Option<Invocation>,
    ) {
        let (clients, context) = self.get_clients(client);
        let client = clients.get_mut(&client.id).expect("the client is connected");
        client.submit_operation(context, id, operation, invocation);
    }

    fn iter_client_tasks(&self) -> impl Iterator<Item = &ClientTask> {
        let tasks = self.controllers.values().flat_map(|process| process.tasks.values());
        tasks.flat_map(|task| task.clients.values())
    }

    /// The connections to the controller of `client`.
    fn get_clients(
        &mut self,
        client: &ClientInfo,
    ) -> (&mut BTreeMap<ClientId, ClientTask>, &mut Context) {
        let process = self.controllers.get_mut(&client.node);
        let task = process.and_then(|process| process.tasks.get_mut(&client.owner));
        (&mut task.expect("the controller is running").clients, &mut self.context)
    }

    fn get_replica(&mut self, node: NodeId) -> (&mut ReplicaNode, &mut Context) {
        (self.replicas.get_mut(&node).expect("the node is a replica node"), &mut self.context)
    }
}

fn build_inspector<'a>(
    replicas: &'a BTreeMap<NodeId, ReplicaNode>,
    config: &'a ClusterConfig,
) -> Inspector<'a> {
    let build_host = |replica: &'a ReplicaNode| {
        let DiskImage { id, files, .. } = &replica.disk.image;
        (
            *id,
            InspectedHost {
                files,
                staging_ring: replica.staging_rings.get(id),
                witnesses: &replica.witnesses,
            },
        )
    };
    Inspector { disks: replicas.values().map(build_host).collect(), tuning: &config.store_tuning }
}
