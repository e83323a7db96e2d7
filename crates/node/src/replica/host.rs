//! The node's table of shard tasks: starts them for links, and stops them for deletions.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use pipevol_api::{
    Assignments, FaultSettings, NodeAgent, NodeIdentity, NodeRole, ReplicaConfig, ReplicaDeletion,
    StallKind, TlsCredential,
};
use pipevol_io::{
    AcceptedLink, DiskFaults, EventLoopPool, Link, LinkConnector, Mailbox, Stall, lock_mutex,
};
use pipevol_protocol::{
    DiskId, Frame, Refusal, Request, Response, ShardKey, StageScope, StoreSummary,
};
use pipevol_replication::copy_budget::LoadMeter;
use pipevol_replication::{LoadMeters, ReplicaShardConfig};
use pipevol_store::IndexCache;
use pipevol_supervision::StoreInventory;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::task::JoinSet;

use super::ReplicaError;
use super::copy_connections::SourceDialer;
use super::cpu_shortage::CpuMonitor;
use super::deletions::{RunningDeletions, is_volume_live};
use super::disk_opener::OpenedDisk;
use super::disk_set::{DiskChange, DiskSet};
use super::link_authorization::{authorize_link, identify_peer};
use super::mount_instance::find_mount_instance;
use super::shard_task::{JoiningChannel, ShardMessage, ShardTask, SummarySender};
use crate::descriptor_limit::create_channel_permits;
use crate::memory_size::{
    MIN_INDEX_CACHE_BYTES, compute_buffer_share_bytes, compute_index_cache_bytes,
};

pub(super) struct ReplicaHost {
    event_loops: EventLoopPool,
    disks: DiskSet,
    shards: BTreeMap<(DiskId, ShardKey), ShardHandle>,
    index_cache: IndexCache,
    is_cache_size_configured: bool,
    link_meter: LoadMeter,
    cpu_monitor: CpuMonitor,
    channel_permits: Arc<Semaphore>,
    agent: NodeAgent,
    credential: TlsCredential,
    source_dialer: SourceDialer,
    assignments: Arc<Assignments>,
    running_deletions: RunningDeletions,
    inventory: StoreInventory,
    summary_sender: SummarySender,
    summaries: mpsc::UnboundedReceiver<(DiskId, ShardKey, Option<StoreSummary>)>,
}

struct ShardHandle {
    mailbox: Mailbox<ShardMessage>,
    /// Closes once the task has ended and none of its disk requests is running.
    activity: oneshot::Sender<()>,
}

impl ReplicaHost {
    pub fn new(
        config: &ReplicaConfig,
        disks: DiskSet,
        agent: NodeAgent,
        credential: TlsCredential,
        inventory: StoreInventory,
    ) -> Self {
        let (summary_sender, summaries) = mpsc::unbounded_channel();
        Self {
            event_loops: EventLoopPool::new(config.event_loop_count),
            disks,
            shards: BTreeMap::new(),
            index_cache: IndexCache::new(config.index_cache_bytes.unwrap_or(MIN_INDEX_CACHE_BYTES)),
            is_cache_size_configured: config.index_cache_bytes.is_some(),
            link_meter: LoadMeter::default(),
            cpu_monitor: CpuMonitor::default(),
            channel_permits: create_channel_permits(),
            assignments: agent.get_assignments(),
            source_dialer: SourceDialer {
                connector: LinkConnector::new(config.cluster.encrypt_loopback),
                credential: credential.clone(),
                agent: agent.clone(),
            },
            agent,
            credential,
            running_deletions: RunningDeletions::default(),
            inventory,
            summary_sender,
            summaries,
        }
    }

    /// The node's report and the inventory must already list the disk and its stores.
    pub fn serve_disk(&mut self, OpenedDisk { monitor, stores, .. }: OpenedDisk) {
        let disk = monitor.directory.id;
        let scope = StageScope { disk: Some(disk), ..StageScope::default() };
        monitor
            .directory
            .disk
            .recorders
            .register_stages(self.event_loops.get_stage_registry(), scope);
        self.disks.insert_disk(monitor);
        if !self.is_cache_size_configured {
            let capacity_bytes =
                self.disks.iter_disks().map(|monitor| monitor.get_report().capacity_bytes).sum();
            self.index_cache.set_budget_bytes(compute_index_cache_bytes(
                capacity_bytes,
                compute_buffer_share_bytes(),
            ));
        }
        for key in stores {
            if !self.send_to_shard(disk, key, ShardMessage::Inspect) {
                let _ = self.summary_sender.send((disk, key, None));
            }
        }
    }

    /// Reports until the result is dropped.
    pub fn start_reporters(&self) -> JoinSet<Infallible> {
        self.cpu_monitor.start_reporters(self.event_loops.get_stage_registry(), &self.agent)
    }

    pub fn route_link(&mut self, link: AcceptedLink) {
        let Some(peer) = identify_peer(&link) else { return };
        if peer.role == NodeRole::Replica {
            return self.route_reader(link, peer);
        }
        let authorized = authorize_link(&link, &peer, &self.credential, &self.assignments);
        let AcceptedLink { stream, first_frame: frame, .. } = link;
        let build_refusal = |refusal| Frame::new(frame.epoch, Response::Refused(refusal));
        let (disk, key) = match authorized {
            Ok(shard) => shard,
            Err(cause) => {
                tracing::warn!(cause, "refused a link");
                return Link::refuse_stream(stream, build_refusal(Refusal::InvalidRequest(cause)));
            }
        };
        if self.disks.find_disk(disk).is_none() {
            return Link::refuse_stream(stream, build_refusal(Refusal::UnknownDisk));
        }
        if !self.assignments.permits_replica(disk, key.volume)
            || self.running_deletions.contains(disk, key.volume)
        {
            return;
        }
        if let Request::JoinChannel(request) = frame.message {
            // A channel starts no task. If it is dropped here, its link continues without it.
            if let Some(handle) = self.shards.get(&(disk, key))
                && let Ok(permit) = self.channel_permits.clone().try_acquire_owned()
            {
                let channel = JoiningChannel { stream, epoch: frame.epoch, request, permit };
                handle.mailbox.send(ShardMessage::AddChannel(Box::new(channel)));
            }
        } else {
            self.send_to_shard(disk, key, ShardMessage::AddLink(stream, Box::new(frame)));
        }
    }

    /// A reader starts no task. The shard accepts it only if its controller has named that node.
    fn route_reader(&self, link: AcceptedLink, peer: NodeIdentity) {
        if let Request::OpenReader { disk, key } = link.first_frame.message
            && !self.assignments.permissions.is_revoked(&peer)
            && let Some(handle) = self.shards.get(&(disk, key))
        {
            handle.mailbox.send(ShardMessage::AddReader(link.stream, peer.name));
        }
    }

    /// Returns whether the shard's task is running.
    fn send_to_shard(&mut self, disk: DiskId, key: ShardKey, message: ShardMessage) -> bool {
        let result = self.find_or_start_shard(disk, key).map(|handle| handle.mailbox.send(message));
        result
            .inspect_err(
                |error| tracing::warn!(%disk, ?key, %error, "cannot start a replica shard"),
            )
            .is_ok()
    }

    fn find_or_start_shard(&mut self, disk: DiskId, key: ShardKey) -> io::Result<&ShardHandle> {
        // A task whose activity is closed has panicked.
        if self.shards.get(&(disk, key)).is_some_and(|handle| !handle.activity.is_closed()) {
            return Ok(&self.shards[&(disk, key)]);
        }
        let monitor = self.disks.find_disk(disk).ok_or(io::ErrorKind::NotFound)?.clone();
        let witness = monitor.directory.witnesses.open_witness(key)?;
        lock_mutex(&witness).set_mount_instance(find_mount_instance(&monitor.directory.handle));
        let config = ReplicaShardConfig {
            key,
            tuning: monitor.store_tuning.clone(),
            staging_ring: monitor.directory.witnesses.staging_ring.clone(),
            cache: self.index_cache.clone(),
            maintenance_budget: monitor.maintenance_budget.clone(),
            load_meters: LoadMeters {
                link: self.link_meter.clone(),
                disk: monitor.load_meter.clone(),
                cpu: self.cpu_monitor.meter.clone(),
            },
            space_budget: monitor.space_budget.clone(),
            directory_locks: monitor.directory_locks.clone(),
            random_seed: rand::random(),
            witness: lock_mutex(&witness).load_witness(),
        };
        let (activity, guard) = oneshot::channel();
        let mailbox = self.event_loops.spawn_task(key.volume, |context, _| {
            let (summaries, dialer) = (self.summary_sender.clone(), self.source_dialer.clone());
            ShardTask::new(context, config, monitor, witness, summaries, dialer, guard)
        })?;
        self.shards.insert((disk, key), ShardHandle { mailbox, activity });
        Ok(&self.shards[&(disk, key)])
    }

    pub fn refresh_shards(&self) {
        self.shards.values().for_each(|handle| handle.mailbox.send(ShardMessage::Refresh));
    }

    pub fn report_staging_state(&self) {
        let lacks_ring = self.disks.lacks_staging_ring();
        self.agent.update_report_lazily(|report| report.lacks_staging_ring = lacks_ring);
    }

    pub fn apply_assignments(&mut self, assignments: Arc<Assignments>) {
        self.set_faults(assignments.faults);
        let forbidden = self
            .shards
            .iter()
            .filter(|((disk, _), _)| !assignments.permissions.disks.contains(disk));
        forbidden.for_each(|(_, handle)| handle.mailbox.send(ShardMessage::CloseLinks));
        for (disk, path) in &assignments.removed_disks {
            let shards = self.shards.extract_if(.., |(id, _), _| id == disk);
            let shutdown = stop_tasks(shards.map(|(_, handle)| handle).collect());
            self.disks.start_removal(*disk, path.clone(), shutdown);
        }
        self.disks.start_additions(&assignments.disk_additions);
        self.assignments = assignments;
        self.start_deletions(false);
        self.report_applied_version();
    }

    fn set_faults(&self, settings: FaultSettings) {
        let faults = DiskFaults {
            latency: Duration::from_micros(settings.latency_us),
            stall: settings.stall.map(|stall| Stall {
                holds_only_syncs: stall.kind == StallKind::Flush,
                duration: Duration::from_micros(stall.duration_us),
                period: Duration::from_micros(stall.period_us),
            }),
            error_rate: settings.io_error_rate,
        };
        let disks = self.disks.iter_disks().map(|monitor| &monitor.directory.disk);
        if disks.filter(|disk| disk.set_faults(faults)).count() > 0 {
            tracing::info!(?faults, "changed the injected disk faults");
            self.refresh_shards();
        }
    }

    /// Starts each deletion that is ordered and not running. A live volume may need its store again by
    /// the time of a retry, so only the manager repeats such an order.
    pub fn start_deletions(&mut self, is_retry: bool) {
        for deletion @ &ReplicaDeletion { disk, volume, .. } in &self.assignments.deletions {
            let Some(monitor) = self.disks.find_disk(disk).cloned() else { continue };
            if self.running_deletions.contains(disk, volume)
                || monitor.get_fault().is_some()
                || (is_retry && is_volume_live(deletion))
            {
                continue;
            }
            let shards =
                self.shards.extract_if(.., |(id, key), _| *id == disk && key.volume == volume);
            let (handles, agent) = (shards.map(|(_, handle)| handle).collect(), self.agent.clone());
            self.running_deletions.start_deletion(
                deletion.clone(),
                monitor,
                agent,
                stop_tasks(handles),
            );
        }
    }

    /// Reports the next summaries of stores, or the end of a deletion or a disk change. Cancel safe.
    pub async fn report_next_change(&mut self) {
        let (summary, deletion) = tokio::select! {
            summary = self.summaries.recv() => (summary, None),
            replica = self.running_deletions.join_next() => (None, Some(replica)),
            change = self.disks.join_next_change() => return self.finish_disk_change(change),
        };
        // The last summaries of a deleted replica must not restore its entry.
        for (disk, key, summary) in
            summary.into_iter().chain(std::iter::from_fn(|| self.summaries.try_recv().ok()))
        {
            if self.disks.find_disk(disk).is_some() {
                self.inventory.handle_summary(disk, key, summary);
            }
        }
        if let Some((disk, volume)) = deletion.flatten() {
            self.inventory.remove_replica(disk, volume);
        }
        let mut has_inspection_ended = false;
        self.agent.update_report_lazily(|report| {
            has_inspection_ended = self.inventory.fill_report(report)
        });
        if deletion.is_some() || has_inspection_ended {
            self.report_applied_version();
        }
    }

    /// One report has both the change and its effect on the inventory.
    fn finish_disk_change(&mut self, change: DiskChange) {
        match &change {
            DiskChange::Added(OpenedDisk { monitor, stores, .. }) => {
                stores.iter().for_each(|key| {
                    self.inventory.add_uninspected_store(monitor.directory.id, *key)
                });
            }
            DiskChange::Refused(..) => {}
            DiskChange::Removed(id, _) => self.inventory.remove_disk(*id),
        }
        self.agent.update_report(|report| {
            report.lacks_staging_ring = self.disks.lacks_staging_ring();
            change.apply_to_report(report);
            self.inventory.fill_report(report);
        });
        if let DiskChange::Added(disk) = change {
            self.serve_disk(disk);
            self.set_faults(self.assignments.faults);
        }
    }

    fn report_applied_version(&self) {
        if self.running_deletions.is_empty() {
            self.agent.update_report(|report| report.applied_version = self.assignments.version);
        }
    }

    pub async fn stop_shards(mut self, timeout: Duration) -> Result<(), ReplicaError> {
        self.disks.stop_monitoring().await;
        self.set_faults(FaultSettings::default());
        let stopped = async {
            let handles = Vec::from_iter(std::mem::take(&mut self.shards).into_values());
            handles.iter().for_each(|handle| handle.mailbox.send(ShardMessage::AnnounceStop));
            wait_for_tasks(handles).await;
            self.running_deletions.join_all().await;
        };
        if tokio::time::timeout(timeout, stopped).await.is_err() {
            // Dropping the event loops would wait for the disk, and the locks must outlive them.
            std::mem::forget(self);
            return Err(ReplicaError::ShutdownTimeout);
        }
        Ok(())
    }
}

async fn stop_tasks(handles: Vec<ShardHandle>) {
    handles.iter().for_each(|handle| handle.mailbox.send(ShardMessage::Stop));
    wait_for_tasks(handles).await
}

async fn wait_for_tasks(handles: Vec<ShardHandle>) {
    for mut handle in handles {
        handle.activity.closed().await;
    }
}
