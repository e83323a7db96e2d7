//! The faults that a script or the fault injector can apply to a cluster.

use std::collections::BTreeSet;
use std::time::Duration;

use pipevol_checker::Request;
use pipevol_manager::rules::{Records, contains_volumes, prepare_restored_records};
use pipevol_protocol::{BLOCK_SIZE, CpuShortage, ShardKey, VolumeId};
use pipevol_store::disk::{FileId, FileKind};
use pipevol_store::memory_disk::MemoryDisk;
use pipevol_supervision::HandoverStep;

use super::controller_node::ControllerProcess;
use super::{ClientInfo, Cluster, DiskFaults, DiskImage, RequestQueue, build_inspector};
use crate::checkers::{CheckResult, DiskFault};
use crate::environment::{HostState, NetworkFaults};
use crate::message::{Message, NodeId, Route};
use crate::random::RandomExt;

/// The time in which a resumed process handles its overdue timers and messages, in any order.
const RESUME_DURATION: Duration = Duration::from_millis(1);
const MAX_RETRANSMISSION_DELAY: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, Default)]
pub struct CommitFaults {
    /// The manager executes the commit, and the controller sees a failure.
    pub lost_reply_probability: f64,
    /// The controller sees a failure, and the commit arrives `late_request_delay` later.
    pub late_request_probability: f64,
    pub late_request_delay: Duration,
    /// Commits pass the assignments of a controller node, as while it drains a client.
    pub assignment_delay: Duration,
}

#[derive(Clone, Copy, Debug)]
pub enum Damage {
    FlipBit {
        bit_offset: u64,
    },
    /// The page cache keeps the intact bytes.
    FlipDeviceBit {
        bit_offset: u64,
    },
    Truncate {
        size_bytes: u64,
    },
    Delete,
    /// Reads of the page at `offset` fail until it is written again.
    BadSector {
        offset: u64,
    },
}

impl Cluster {
    /// Starts or resumes the node's process, unless it is running.
    pub fn start_node(&mut self, node: NodeId) {
        if self.context.environment.get_host(node).clock.rate_percent() == 0 {
            self.set_clock_rate(node, None);
        }
        let environment = &mut self.context.environment;
        if !matches!(environment.get_host(node).state, HostState::Running | HostState::Paused) {
            environment.old_nodes.record_start(node);
        }
        let now = self.context.environment.read_clock(node);
        let host = self.context.environment.get_host(node);
        let previous_state = std::mem::replace(&mut host.state, HostState::Running);
        let resume_duration = RESUME_DURATION * 100 / host.clock.rate_percent().max(100) as u32;
        match (previous_state, node) {
            (HostState::Running, _) => return,
            (HostState::Paused, _) => host.resumed_at = now,
            (_, NodeId::Manager) => self.manager.start_process(&mut self.context),
            (_, NodeId::Controller(_)) => {
                self.controllers.insert(node, ControllerProcess::start(&mut self.context, node));
            }
            (_, NodeId::Replica(_)) => {
                let (replica, context) = self.get_replica(node);
                replica.start_process(context);
            }
        }
        tracing::trace!("fault: {node} runs after being {previous_state:?}");
        self.context.environment.release_events(resume_duration);
    }

    pub fn pause_node(&mut self, node: NodeId) {
        let host = self.context.environment.get_host(node);
        if host.state == HostState::Running {
            tracing::trace!("fault: {node} pauses");
            host.state = HostState::Paused;
        }
    }

    /// Pauses the node together with its clock, as a hypervisor can.
    pub fn freeze_node(&mut self, node: NodeId) {
        self.pause_node(node);
        self.set_clock_rate(node, Some(0));
    }

    /// `None` restores the normal rate. Only a node that is not running may have the rate 0.
    pub fn set_clock_rate(&mut self, node: NodeId, rate_percent: Option<u64>) {
        let environment = &mut self.context.environment;
        let rate_percent = rate_percent.unwrap_or(environment.get_host(node).normal_rate_percent);
        if environment.get_host(node).clock.rate_percent() != rate_percent {
            tracing::trace!("fault: the clock of {node} runs at {rate_percent}%");
            environment.set_clock_rate(node, rate_percent);
        }
    }

    /// Holds the later requests of `client` in `queue` until `duration` from now.
    pub fn stall_requests(&mut self, client: &ClientInfo, queue: RequestQueue, duration: Duration) {
        tracing::trace!("fault: {queue:?} stalls client {} for {duration:?}", client.id);
        let until = self.get_time() + duration;
        self.get_clients(client)
            .0
            .entry(client.id)
            .and_modify(|task| task.stall_queue(queue, until));
    }

    /// Opens another connection to the export of `client`.
    pub fn add_connection(&mut self, client: &ClientInfo) -> ClientInfo {
        let process = self.controllers.get_mut(&client.node).expect("the controller is running");
        let volume = process.tasks.get_mut(&client.owner).expect("the volume is running");
        let task = volume.clients[&client.id].connect_again(&mut self.context);
        let info = task.get_info();
        volume.add_client(&mut self.context, task);
        info
    }

    /// The client closes its connection without waiting for the returned requests.
    pub fn abandon_connection(&mut self, client: &ClientInfo) -> Vec<Request> {
        tracing::trace!("fault: client {} closes its connection", client.id);
        let (clients, context) = self.get_clients(client);
        clients.retain(|_, task| !task.is_finished());
        clients.get_mut(&client.id).expect("the client is connected").close_client_end(context)
    }

    /// SIGTERM: the process exits once it has stopped its volumes or stores, and starts again.
    pub fn restart_node(&mut self, node: NodeId) -> CheckResult {
        tracing::trace!("fault: {node} shuts down");
        if let Some(replica) = self.replicas.get_mut(&node) {
            replica.begin_shutdown(&mut self.context);
        } else if let Some(process) = self.controllers.get_mut(&node) {
            process.begin_shutdown(&mut self.context);
        } else {
            self.kill_node(node)?;
            self.start_node(node);
        }
        Ok(())
    }

    /// The controller node passes its clients to its next process, unless it cancels that.
    pub fn begin_handover(&mut self, node: NodeId) {
        tracing::trace!("fault: {node} begins a handover");
        if let Some(process) = self.controllers.get_mut(&node) {
            process.begin_handover(&mut self.context);
        }
    }

    pub fn get_handover_step(&self, node: NodeId) -> Option<HandoverStep> {
        self.controllers.get(&node)?.get_handover_step()
    }

    /// Whether `node` knows that it is the source or the destination of a migration of `volume`.
    pub(crate) fn is_migrating(&self, node: NodeId, volume: VolumeId) -> bool {
        let mut tasks =
            self.controllers.get(&node).into_iter().flat_map(|process| process.tasks.values());
        tasks.any(|task| task.volume == volume && task.driver.get_assignment().migration.is_some())
    }

    /// SIGKILL: the page cache survives, and the kernel closes the connections.
    pub fn kill_node(&mut self, node: NodeId) -> CheckResult {
        for route in self.end_process(node, HostState::Crashed)? {
            self.context.environment.send_message(route, Message::ConnectionClosed);
        }
        Ok(())
    }

    /// Keeps a random subset of the unsynced sectors, and closes no connection.
    pub fn cut_power(&mut self, node: NodeId) -> CheckResult {
        self.end_process(node, HostState::PoweredOff)?;
        *self.context.boot_counts.entry(node).or_default() += 1;
        self.context.checkers.own_writes.record_power_loss(node);
        if let Some(replica) = self.replicas.get_mut(&node) {
            // A disk that is out of the host loses its witnesses too.
            let disks = std::mem::take(&mut replica.witnesses).into_keys().map(|(disk, _)| disk);
            replica.staging_rings.clear();
            replica.disk.image.files.lose_power(&mut self.context.environment.random);
            for disk in BTreeSet::from_iter(disks.chain([replica.disk.image.id])) {
                self.context.checkers.observe_fault(disk, DiskFault::PowerLoss);
            }
        }
        Ok(())
    }

    /// Makes one store of a stopped process unproven.
    pub fn delete_witness(&mut self, node: NodeId, key: ShardKey) {
        self.get_replica(node).0.witnesses.retain(|(_, other), _| *other != key);
    }

    /// The node registers `rack` at the next start of its process.
    pub fn set_rack(&mut self, node: NodeId, rack: &str) {
        tracing::trace!("fault: {node} moves to rack {rack}");
        self.context.environment.get_host(node).rack = rack.into();
    }

    pub fn cut_one_way(&mut self, from: NodeId, to: NodeId) {
        tracing::trace!("fault: cut from {from} to {to}");
        self.context.environment.cuts.insert((from, to));
    }

    /// Cuts `side` off from all other nodes, and returns the cuts.
    pub fn partition_network(&mut self, side: &[NodeId]) -> Vec<(NodeId, NodeId)> {
        let mut cuts = Vec::new();
        for other in self.list_nodes().into_iter().filter(|node| !side.contains(node)) {
            cuts.extend(side.iter().flat_map(|node| [(*node, other), (other, *node)]));
        }
        cuts.iter().for_each(|(from, to)| self.cut_one_way(*from, *to));
        cuts
    }

    /// Loses what crashed nodes have sent into a cut, as TCP does once it gives up.
    pub fn discard_held_traffic(&mut self) {
        let environment = &mut self.context.environment;
        let mut cuts = environment.cuts.clone();
        cuts.retain(|(from, _)| environment.get_host(*from).state == HostState::Crashed);
        environment.discard_messages(|route| cuts.contains(&(route.from.node, route.to.node)));
    }

    pub fn remove_cuts(&mut self, cuts: &[(NodeId, NodeId)]) {
        tracing::trace!("fault: cuts end: {cuts:?}");
        let environment = &mut self.context.environment;
        environment.cuts.retain(|cut| !cuts.contains(cut));
        let delay =
            environment.random.sample_log_uniform(RESUME_DURATION, MAX_RETRANSMISSION_DELAY);
        environment.release_events(delay);
    }

    /// The routes of the controllers' links and of the replicas' copy links.
    fn list_data_links(&self) -> Vec<Route> {
        let links = self.controllers.values().flat_map(ControllerProcess::iter_links);
        links.chain(self.replicas.values().flat_map(|replica| replica.iter_copy_links())).collect()
    }

    /// Resets each connection of a data link to the replica node `node` for which `is_selected` returns true.
    pub fn reset_links(&mut self, node: NodeId, mut is_selected: impl FnMut() -> bool) {
        let links = self.list_data_links().into_iter();
        for link in links.filter(|link| link.to.node == node && is_selected()) {
            tracing::trace!("fault: reset of the link from {} to {}", link.from, link.to);
            for route in [link, link.to_reverse()] {
                self.context.environment.truncate_route(route);
                self.context.environment.send_message(route, Message::ConnectionClosed);
            }
        }
    }

    /// Holds one or both directions of each connection of a data link to `node` for which `is_selected`
    /// returns true, until [`Self::resume_connections`].
    pub fn stall_connections(&mut self, node: NodeId, mut is_selected: impl FnMut() -> bool) {
        let links = self.list_data_links().into_iter();
        let routes =
            links.filter(|link| link.to.node == node).flat_map(|link| [link, link.to_reverse()]);
        for route in routes.filter(|_| is_selected()) {
            tracing::trace!(
                "fault: stall from {} to {} on channel {}",
                route.from,
                route.to,
                route.channel
            );
            self.context.environment.stalled_routes.insert(route);
        }
    }

    pub fn resume_connections(&mut self, node: NodeId) {
        tracing::trace!("fault: the connections of {node} resume");
        let environment = &mut self.context.environment;
        environment.stalled_routes.retain(|route| route.from.node != node && route.to.node != node);
        environment.release_events(RESUME_DURATION);
    }

    pub fn set_network_faults(&mut self, node: NodeId, faults: NetworkFaults) {
        tracing::trace!("fault: {node} has {faults:?}");
        self.context.environment.get_host(node).network_faults = faults;
    }

    pub fn set_commit_faults(&mut self, faults: CommitFaults) {
        tracing::trace!("fault: {faults:?}");
        self.context.commit_faults = faults;
    }

    pub fn set_disk_faults(&mut self, node: NodeId, faults: DiskFaults) {
        tracing::trace!("fault: {node} has {faults:?}");
        let (replica, context) = self.get_replica(node);
        replica.disk.set_faults(&mut context.environment, faults);
    }

    /// Sets only what the running process reports. [`Self::pause_node`] takes its CPU time.
    pub fn set_cpu_shortage(&mut self, node: NodeId, shortage: CpuShortage) {
        tracing::trace!("fault: {node} has the CPU shortage {shortage:?}");
        self.get_replica(node).0.set_cpu_shortage(shortage);
    }

    /// Lets other files fill the disk up to `available_bytes`. `None` removes those files.
    pub fn limit_free_space(&mut self, node: NodeId, available_bytes: Option<u64>) {
        tracing::trace!("fault: {node} has {available_bytes:?} bytes available");
        let (replica, context) = self.get_replica(node);
        replica.disk.loses_released_space = false;
        replica.disk.image.lacks_deallocated_space = false;
        let DiskImage { id, files, .. } = &mut replica.disk.image;
        let change = available_bytes.map_or(DiskFault::SpaceFreed, |_| DiskFault::Full);
        context.checkers.observe_fault(*id, change);
        let available_bytes =
            available_bytes.unwrap_or(MemoryDisk::default().get_available_bytes());
        files.set_capacity_bytes(files.get_used_bytes() + available_bytes);
    }

    /// Another program takes all free space, and whatever is released, until [`Self::limit_free_space`].
    pub fn fill_disk(&mut self, node: NodeId) {
        self.limit_free_space(node, Some(0));
        self.get_replica(node).0.disk.loses_released_space = true;
    }

    pub fn damage_file(&mut self, node: NodeId, key: ShardKey, file: FileId, damage: Damage) {
        tracing::trace!("fault: {damage:?} in {file:?} of {key:?} on {node}");
        let (replica, context) = self.get_replica(node);
        let DiskImage { id, files, damaged_copies, deallocated_slots, deallocated_logs, .. } =
            &mut replica.disk.image;
        let old_bytes = files.read_file(key, file).unwrap_or_default();
        match damage {
            Damage::FlipBit { bit_offset } => files.flip_bit(key, file, bit_offset),
            Damage::FlipDeviceBit { bit_offset } => files.flip_device_bit(key, file, bit_offset),
            Damage::Truncate { size_bytes } => files.truncate_file(key, file, size_bytes),
            Damage::Delete => files.delete_file(key, file),
            Damage::BadSector { offset } => files.add_bad_sector(key, file, offset),
        }
        if file.kind == FileKind::Log && matches!(damage, Damage::Truncate { .. } | Damage::Delete)
        {
            deallocated_logs.insert((key, file));
        }
        let has_intact_copy = !damaged_copies.contains_other_copy(key, file)
            && (file.kind != FileKind::Journal || matches!(damage, Damage::FlipBit { .. }));
        damaged_copies.record_damage(key, file, matches!(damage, Damage::Delete));
        context.checkers.losses.record_damaged_file(context.environment.now, *id, key, file);
        let metadata_fault =
            if has_intact_copy { DiskFault::DamagedCopy } else { DiskFault::DamagedMetadata };
        let fault = match file.kind {
            FileKind::Segment => {
                let new_bytes = files.read_file(key, file).unwrap_or_default();
                context.checkers.unreadable.record_segment_damage(*id, &old_bytes, &new_bytes);
                let offsets = new_bytes.len().next_multiple_of(BLOCK_SIZE)..old_bytes.len();
                deallocated_slots
                    .extend(offsets.step_by(BLOCK_SIZE).map(|offset| (key, file, offset as u64)));
                DiskFault::DamagedData
            }
            FileKind::Index => DiskFault::DamagedIndex,
            FileKind::Manifest | FileKind::Log => metadata_fault,
            FileKind::Journal => {
                context.checkers.observe_fault(*id, DiskFault::DamagedData);
                metadata_fault
            }
        };
        context.checkers.observe_fault(*id, fault);
    }

    /// Kills the process and empties its data directory.
    pub fn wipe_disk(&mut self, node: NodeId) -> CheckResult {
        let image = DiskImage::create_empty(&mut self.context.environment);
        self.replace_disk(node, image)
    }

    /// Copies the data directory at this instant, without the writes in flight.
    pub fn save_disk_image(&self, node: NodeId) -> DiskImage {
        self.replicas[&node].disk.image.clone()
    }

    /// Kills the process and restores an earlier copy of its data directory.
    pub fn restore_disk(&mut self, node: NodeId, mut image: DiskImage) -> CheckResult {
        let (id, unwritten_blocks) = (image.id, image.list_unwritten_blocks());
        image.files.set_capacity_bytes(MemoryDisk::default().get_available_bytes());
        self.replace_disk(node, image)?;
        self.context.checkers.observe_fault(id, DiskFault::OldImage);
        let inspector = build_inspector(&self.replicas, &self.context.config);
        self.context.checkers.observe_unwritten_blocks(&inspector, id, &unwritten_blocks);
        Ok(())
    }

    /// Kills both processes. Each listens on the other's address when it starts again.
    pub fn swap_addresses(&mut self, first: NodeId, second: NodeId) -> CheckResult {
        let addresses = [second, first].map(|node| self.replicas[&node].address);
        for (node, address) in [first, second].into_iter().zip(addresses) {
            self.kill_node(node)?;
            tracing::trace!("fault: {node} moves to {address}");
            self.get_replica(node).0.address = address;
            self.context.listeners.insert(address, node);
        }
        Ok(())
    }

    /// Kills the manager and replaces the contents of the metadata store.
    pub fn restore_metadata(&mut self, records: Records) -> CheckResult {
        self.kill_node(NodeId::Manager)?;
        let is_marked =
            prepare_restored_records(records.clone()).is_ok_and(|marked| marked == records);
        self.context.checkers.metadata.may_be_unmarked |= contains_volumes(&records) && !is_marked;
        tracing::trace!(
            "fault: the metadata is replaced by {} records (marked: {is_marked})",
            records.len()
        );
        self.manager.records = records;
        self.context.checkers.metadata.was_replaced = true;
        Ok(())
    }

    /// Ends every temporary fault, and starts every node.
    pub fn remove_all_faults(&mut self) {
        self.set_commit_faults(CommitFaults::default());
        self.context.environment.deliver_assignments();
        self.context.environment.stalled_routes.clear();
        self.remove_cuts(&Vec::from_iter(self.context.environment.cuts.iter().copied()));
        for node in self.list_replica_nodes() {
            self.set_disk_faults(node, DiskFaults::default());
            self.limit_free_space(node, None);
        }
        for node in self.list_nodes() {
            self.set_network_faults(node, NetworkFaults::default());
            self.set_clock_rate(node, None);
            self.start_node(node);
        }
    }

    fn replace_disk(&mut self, node: NodeId, image: DiskImage) -> CheckResult {
        self.kill_node(node)?;
        tracing::trace!("fault: {node} gets an image of {:?}", image.id);
        let disk = &mut self.get_replica(node).0.disk;
        disk.loses_released_space = false;
        let previous = std::mem::replace(&mut disk.image, image);
        self.context.checkers.observe_fault(previous.id, DiskFault::Wipe);
        Ok(())
    }

    /// Returns the connections that were open. Each has lost a suffix of what the process sent.
    fn end_process(&mut self, node: NodeId, state: HostState) -> CheckResult<Vec<Route>> {
        tracing::trace!("fault: {node} is {state:?}");
        let routes = match (node, self.controllers.remove(&node)) {
            (NodeId::Manager, _) => self.manager.end_process(&mut self.context)?,
            (NodeId::Controller(_), None) => Vec::new(),
            (NodeId::Controller(_), Some(process)) => process.end_process(&mut self.context),
            (NodeId::Replica(_), _) => {
                let (replica, context) = self.get_replica(node);
                let (disk, dropped_blocks) =
                    (replica.disk.image.id, replica.disk.list_dropped_blocks());
                let routes = replica.end_process(context);
                if state == HostState::Crashed {
                    let inspector = build_inspector(&self.replicas, &self.context.config);
                    self.context.checkers.observe_unwritten_blocks(
                        &inspector,
                        disk,
                        &dropped_blocks,
                    );
                }
                routes
            }
        };
        let environment = &mut self.context.environment;
        environment.get_host(node).state = state;
        environment.discard_messages(|route| route.from.node == node && route.to.node == node);
        routes.iter().for_each(|route| environment.truncate_route(*route));
        environment.release_events(RESUME_DURATION);
        Ok(routes)
    }
}
