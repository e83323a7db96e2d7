//! Drives the [`ReplicaShard`]s of one node with one disk.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use pipevol_api::{Assignments, DiskReport, NodeReport, Permissions, ReplicaDeletion};
use pipevol_protocol::{
    CpuShortage, DiskId, Epoch, Frame, OpenRequest, Refusal, Request, Response, ShardKey,
    VerifiedRequest,
};
use pipevol_replication::{
    DirectoryLocks, LinkId, LoadMeters, ReceivedRequest, ReplicaAction, ReplicaShard,
    ReplicaShardConfig, Witness,
};
use pipevol_store::staging::StagingRing;
use pipevol_store::{IndexCache, MaintenanceBudget, SpaceBudget};
use pipevol_supervision::StoreInventory;
use rand::Rng;

use super::Context;
use super::agent::Agent;
use super::copy_links::CopyLinks;
use super::disk::{DiskImage, VirtualDisk};
use super::link_end::{LinkEnd, LinkInput};
use crate::checkers::{CheckResult, LinkKey};
use crate::environment::Turn;
use crate::message::{Endpoint, Machine, Message, NodeId, Route};

const MAX_RING_CHUNK_COUNT: usize = 16;

pub(super) struct ReplicaNode {
    pub node: NodeId,
    pub address: SocketAddr,
    pub disk: VirtualDisk,
    /// Memory that survives a process crash and not a reboot.
    pub witnesses: BTreeMap<(DiskId, ShardKey), Witness>,
    /// In the same memory.
    pub staging_rings: BTreeMap<DiskId, StagingRing>,
    /// Stored on the host, outside the disk.
    pub permissions: Permissions,
    pub process: Option<ReplicaProcess>,
}

pub(super) struct ReplicaProcess {
    agent: Agent,

    cache: IndexCache,
    maintenance_budget: MaintenanceBudget,
    load_meters: LoadMeters,
    space_budget: SpaceBudget,
    directory_locks: DirectoryLocks,
    shards: BTreeMap<ShardKey, ReplicaShard>,
    links: BTreeMap<LinkId, LinkEnd<Response, VerifiedRequest>>,
    copy_links: CopyLinks,
    assignments: Assignments,
    pending_deletions: Vec<ReplicaDeletion>,
    inventory: StoreInventory,
    target_chunk_count: usize,
    is_stopping: bool,
}

impl ReplicaNode {
    pub fn start_process(&mut self, context: &mut Context) {
        self.disk.recover_journal(&context.environment);
        let DiskImage { id, files, .. } = &self.disk.image;
        if context.config.has_staging_rings {
            let ring =
                self.staging_rings.entry(*id).or_insert_with(|| StagingRing::create_tiny(*id));
            *ring = ring.reopen_copy();
            (0..context.config.added_staging_chunk_count)
                .for_each(|_| ring.resize_tiny(usize::MAX));
        }
        let inventory =
            StoreInventory::new(files.list_directories().into_iter().map(|key| (*id, key)));
        let stores = inventory.list_uninspected_stores();
        self.permissions.disks.retain(|disk| disk == id);
        self.process = Some(ReplicaProcess {
            agent: Agent::start(&mut context.environment, self.node, self.address, None),

            cache: IndexCache::new(context.config.index_cache_bytes),
            maintenance_budget: MaintenanceBudget::default(),
            load_meters: LoadMeters::default(),
            space_budget: SpaceBudget::default(),
            directory_locks: DirectoryLocks::default(),
            shards: BTreeMap::new(),
            links: BTreeMap::new(),
            copy_links: CopyLinks::default(),
            assignments: Assignments {
                permissions: self.permissions.clone(),
                ..Assignments::default()
            },
            pending_deletions: Vec::new(),
            inventory,
            target_chunk_count: MAX_RING_CHUNK_COUNT / 2,
            is_stopping: false,
        });
        let now = context.environment.read_clock(self.node);
        for (_, key) in stores {
            self.find_or_start_shard(context, key).inspect_store(now);
            self.execute_actions(context, key);
        }
    }

    /// Returns the open connections.
    pub fn end_process(&mut self, context: &mut Context) -> Vec<Route> {
        let Some(process) = self.process.take() else { return Vec::new() };
        self.disk.interrupt_requests(&mut context.environment.random, |_| true);
        self.disk.journal = None;
        let links = process.links.values().flat_map(LinkEnd::iter_routes);
        links.chain(process.copy_links.iter_routes()).chain([process.agent.route]).collect()
    }

    /// The routes to other replica nodes.
    pub fn iter_copy_links(&self) -> impl Iterator<Item = Route> {
        self.process.iter().flat_map(|process| process.copy_links.iter_routes())
    }

    pub fn set_cpu_shortage(&self, shortage: CpuShortage) {
        let process = self.process.as_ref().expect("the node is running");
        process.load_meters.cpu.set_shortage(shortage);
    }

    pub fn begin_shutdown(&mut self, context: &mut Context) {
        let Some(process) = &mut self.process else { return };
        process.is_stopping = true;
        process.agent.request_heartbeat(&mut context.environment);
    }

    pub fn has_shut_down(&self) -> bool {
        self.process.as_ref().is_some_and(|process| {
            process.is_stopping && process.shards.values().all(ReplicaShard::is_stopped)
        })
    }

    pub fn run_turn(&mut self, context: &mut Context, turn: Turn) -> CheckResult {
        let Machine::Store(volume, shard) = turn.route.to.machine else {
            self.run_control_turn(context, turn);
            return Ok(());
        };
        let key = ShardKey { volume, shard };
        self.resize_staging_ring(context);
        if matches!(turn.route.from.node, NodeId::Replica(_)) && turn.route.from.node != self.node {
            self.run_copy_turn(context, key, turn);
            return Ok(());
        }
        let link = self.find_or_accept_link(context, key, &turn)?;
        if link.is_none() {
            context.refuse_connection(&turn);
        }
        let Some(process) = &mut self.process else { return Ok(()) };
        let Some(shard) = process.shards.get_mut(&key) else { return Ok(()) };
        let now = context.environment.read_clock(self.node);
        let mut link = link.and_then(|link| Some((link, process.links.get_mut(&link)?)));
        for message in turn.messages {
            match (message, &mut link) {
                (Message::DiskCompletion(id, result), _) => {
                    self.disk.record_delivery(context, key, id, &result);
                    shard.handle_disk_completion(now, id, result);
                }
                (_, None) => {}
                (Message::Request(frame), Some((link, end))) => match frame.message {
                    Request::Open(_) => shard.handle_request(now, *link, frame),
                    Request::JoinChannel(_) => {}
                    _ => {
                        let frame = frame.map_message(VerifiedRequest::verify_request);
                        end.receive_input(turn.route, LinkInput::Frame(frame));
                    }
                },
                (Message::ConnectionClosed, Some((_, end))) => {
                    end.receive_input(turn.route, LinkInput::Closed);
                }
                (message, _) => unreachable!("a replica received {message:?}"),
            }
        }
        if let Some((link, end)) = link {
            while let Some(input) = end.poll_input(context)? {
                let LinkInput::Frame(frame) = input else {
                    process.links.remove(&link);
                    shard.handle_link_closed(link);
                    break;
                };
                let mut frame = frame.map_message(ReceivedRequest::from);
                // A link's subtask copies the blocks, and its owner does not.
                let ring = self.staging_rings.get(&self.disk.image.id);
                if let Some(ring) = ring.filter(|_| frame.number % 8 < 4) {
                    frame.message.copy_blocks(ring);
                }
                shard.handle_verified_request(now, link, frame);
            }
        }
        self.execute_actions(context, key);
        Ok(())
    }

    fn run_copy_turn(&mut self, context: &mut Context, key: ShardKey, turn: Turn) {
        let Some(process) = &mut self.process else { return context.refuse_connection(&turn) };
        let (now, shard) =
            (context.environment.read_clock(self.node), process.shards.get_mut(&key));
        process.copy_links.deliver_messages(context, now, (self.disk.image.id, key), shard, turn);
        self.execute_actions(context, key);
    }

    /// The target is the same for many turns, so that the ring reaches every size under load.
    fn resize_staging_ring(&mut self, context: &mut Context) {
        let ring = self.staging_rings.get(&self.disk.image.id);
        if let Some((ring, process)) = ring.zip(self.process.as_mut())
            && context.config.resizes_staging_rings
        {
            let random = &mut context.environment.random;
            if random.random_ratio(1, 64) {
                process.target_chunk_count = random.random_range(0..=MAX_RING_CHUNK_COUNT);
            }
            ring.resize_tiny(process.target_chunk_count);
        }
    }

    fn find_or_accept_link(
        &mut self,
        context: &mut Context,
        key: ShardKey,
        turn: &Turn,
    ) -> CheckResult<Option<LinkId>> {
        let Some(process) = self.process.as_mut().filter(|_| turn.route.from.node != self.node)
        else {
            return Ok(None);
        };
        let reply_route = turn.route.to_reverse();
        match turn.messages.first() {
            Some(Message::Request(Frame { epoch, message: Request::Open(request), .. })) => {
                Ok(self.accept_link(context, reply_route, *epoch, request))
            }
            Some(Message::Request(Frame {
                epoch, message: Request::JoinChannel(request), ..
            })) => {
                let shard = process.shards.get(&key).filter(|_| request.disk == self.disk.image.id);
                let link = shard.and_then(|shard| shard.find_channel_link(*epoch, request));
                let Some(end) = link.and_then(|link| process.links.get_mut(&link)) else {
                    tracing::debug!("replica refused a channel of a closed link");
                    return Ok(None);
                };
                let is_accepted = end.accept_channel(context, reply_route)?;
                Ok(link.filter(|_| is_accepted))
            }
            _ => {
                let mut links = process.links.iter();
                let entry =
                    links.find(|(_, end)| end.iter_routes().any(|route| route == reply_route));
                Ok(entry.map(|(link, _)| *link))
            }
        }
    }

    fn accept_link(
        &mut self,
        context: &mut Context,
        reply_route: Route,
        epoch: Epoch,
        request: &OpenRequest,
    ) -> Option<LinkId> {
        let (process, key) = (self.process.as_mut()?, request.key);
        if request.disk != self.disk.image.id {
            tracing::debug!("connection reached a node without the replica's disk");
            let frame = Frame::new(epoch, Response::Refused(Refusal::UnknownDisk));
            context.environment.send_message(reply_route, Message::Response(frame));
            return None;
        }
        if process.is_stopping {
            return None;
        }
        if !process.assignments.permits_replica(request.disk, key.volume) {
            tracing::debug!("connection reached a replica whose deletion is ordered");
            return None;
        }
        let link = LinkId(context.environment.allocate_id());
        process.links.insert(link, LinkEnd::new(context, reply_route));
        self.find_or_start_shard(context, key);
        Some(link)
    }

    fn find_or_start_shard(&mut self, context: &mut Context, key: ShardKey) -> &mut ReplicaShard {
        let process = self.process.as_mut().expect("the process is running");
        process.shards.entry(key).or_insert_with(|| {
            ReplicaShard::new(ReplicaShardConfig {
                key,
                tuning: context.config.store_tuning.clone(),
                cache: process.cache.clone(),
                staging_ring: self.staging_rings.get(&self.disk.image.id).cloned(),
                maintenance_budget: process.maintenance_budget.clone(),
                load_meters: process.load_meters.clone(),
                space_budget: process.space_budget.clone(),
                directory_locks: process.directory_locks.clone(),
                random_seed: context.environment.random.random(),
                witness: self
                    .witnesses
                    .get(&(self.disk.image.id, key))
                    .copied()
                    .unwrap_or_default(),
            })
        })
    }

    fn execute_actions(&mut self, context: &mut Context, key: ShardKey) {
        let Some(process) = &mut self.process else { return };
        let Some(shard) = process.shards.get_mut(&key) else { return };
        let (now, disk) = (context.environment.read_clock(self.node), self.disk.image.id);
        let available_bytes = self.disk.image.files.get_available_bytes();
        process.space_budget.start_measurement().record_result(available_bytes);
        shard.handle_space_change(now);
        if process.is_stopping {
            shard.announce_stop(now);
        }
        if shard.poll_timeout().is_some_and(|deadline| deadline <= now) {
            shard.handle_timeout(now);
        }
        let endpoint = Endpoint { node: self.node, machine: Machine::Store(key.volume, key.shard) };
        while let Some(action) = shard.poll_action(now) {
            match action {
                ReplicaAction::Copy(action) => {
                    process.copy_links.execute_action(context, endpoint, key, action)
                }
                ReplicaAction::Send { link, frame } => {
                    if let Some(end) = process.links.get_mut(&link) {
                        let link = LinkKey::new(disk, key, frame.epoch, end.route);
                        context.checkers.observe_sent_response(link, &frame.message);
                        end.send_frame(context, frame);
                    }
                }
                ReplicaAction::Close { link } => {
                    process.links.remove(&link).into_iter().for_each(|end| end.close_link(context));
                }
                ReplicaAction::Disk(request) => {
                    self.disk.start_request(&mut context.environment, key, request)
                }
                ReplicaAction::PublishSummary(summary) => {
                    if !process.inventory.list_uninspected_stores().is_empty() {
                        process.agent.request_heartbeat(&mut context.environment);
                    }
                    process.inventory.handle_summary(disk, key, summary.ok());
                }
                ReplicaAction::RecordWitness(witness) => {
                    self.witnesses.insert((disk, key), witness);
                }
            }
        }
        context.environment.set_timer(endpoint, shard.poll_timeout());
    }

    fn run_control_turn(&mut self, context: &mut Context, turn: Turn) {
        let Some(process) = &mut self.process else { return };
        let now = context.environment.read_clock(self.node);
        let keys = Vec::from_iter(process.shards.keys().copied());
        if let Some(assignments) = process.agent.receive_assignments(now, turn) {
            process.pending_deletions.clone_from(&assignments.deletions);
            process.pending_deletions.retain(|deletion| deletion.disk == self.disk.image.id);
            self.permissions.apply_assigned(&assignments.permissions);
            process.assignments = assignments;
        }
        for deletion in std::mem::take(&mut process.pending_deletions) {
            self.delete_replica(context, deletion);
        }
        keys.into_iter().for_each(|key| self.execute_actions(context, key));
        if let Some(process) = &mut self.process {
            let image = &self.disk.image;
            process.agent.send_heartbeat_if_due(&mut context.environment, || {
                let mut report = build_report(image, &process.inventory);
                self.permissions.fill_report(&mut report);
                report
            });
        }
    }

    fn delete_replica(&mut self, context: &mut Context, deletion: ReplicaDeletion) {
        let volume = deletion.volume;
        let Some(process) = &mut self.process else { return };
        if process.directory_locks.try_lock_for_deletion(volume).is_none() {
            tracing::debug!("deletion waits for an unfinished clone");
            return process.pending_deletions.push(deletion);
        }
        tracing::debug!(node = %self.node, ?volume, "manager ordered the deletion of a replica");
        let is_deleted = |endpoint: Endpoint| {
            endpoint.node == self.node
                && matches!(endpoint.machine, Machine::Store(id, _) if id == volume)
        };
        for (_, mut end) in process.links.extract_if(.., |_, end| is_deleted(end.route.from)) {
            end.drop_connections(context);
        }
        process.copy_links.drop_links(context, is_deleted);
        let environment = &mut context.environment;
        environment.discard_messages(|route| is_deleted(route.from) && is_deleted(route.to));
        process.shards.retain(|key, _| key.volume != volume);
        self.witnesses.retain(|(_, key), _| key.volume != volume);
        self.staging_rings.values().for_each(|ring| ring.remove_volume(volume));
        self.disk.interrupt_requests(&mut environment.random, |key| key.volume == volume);
        process.inventory.remove_replica(deletion.disk, volume);
        self.disk.journal.iter_mut().for_each(|journal| journal.remove_volume(volume));
        let DiskImage { files, markers, .. } = &mut self.disk.image;
        deletion.marker.into_iter().for_each(|marker| markers.set_marker(volume, marker));
        for key in files.list_directories().into_iter().filter(|key| key.volume == volume) {
            files.delete_directory(key);
        }
        self.process.iter().for_each(|process| process.space_budget.record_unlink());
    }
}

fn build_report(
    DiskImage { id, files, markers, .. }: &DiskImage,
    inventory: &StoreInventory,
) -> NodeReport {
    let disk = DiskReport {
        id: *id,
        path: "data".into(),
        capacity_bytes: files.get_used_bytes() + files.get_available_bytes(),
        available_bytes: files.get_available_bytes(),
        volumes: files.list_directories().into_iter().map(|key| key.volume).collect(),
        ..DiskReport::default()
    };
    let mut report = NodeReport {
        disks: vec![disk],
        markers: Some(markers.list_evidence(Some(*id))),
        ..NodeReport::default()
    };
    inventory.fill_report(&mut report);
    report
}
