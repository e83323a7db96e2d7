//! The replica side of one shard: fencing, ordering and continuity in front of a store.

mod continuity;
mod copy_links;
mod copy_readers;
mod fetcher;
mod inspector;
mod link_monitor;
mod load_reporter;
mod opening;
mod pending_flushes;
mod received_request;

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use pipevol_protocol::{
    CopyReply, CpuShortage, Epoch, Fence, Frame, JoinRequest, ProtocolVersion, Refusal, Request,
    Response, Sequence, ShardKey, StoreError, StoreReply, StoreRequest, StoreResponse,
    StoreSummary, Tag, VerifiedRequest,
};
use pipevol_store::disk::{DiskRequest, DiskRequestId, DiskResult};
use pipevol_store::staging::{StagedCopies, StagingRing};
use pipevol_store::{IndexCache, MaintenanceBudget, SpaceBudget, Store, StoreEvent, StoreTuning};

use self::continuity::ContinuityTracker;
pub use self::continuity::Witness;
use self::copy_links::CopyLinks;
pub use self::copy_links::{CopyAction, CopyInput, CopyLinkId};
use self::inspector::Inspector;
use self::link_monitor::LinkMonitor;
use self::load_reporter::LoadReporter;
pub use self::load_reporter::{CpuMeter, LoadMeters};
use self::pending_flushes::PendingFlushes;
pub use self::received_request::ReceivedRequest;
use crate::directory_locks::{DirectoryLock, DirectoryLocks};
use crate::exchange::LinkId;
use crate::timing::DEPARTURE_TIMEOUT;

/// A volume in recovery mode may be waiting for the summary.
const INSPECTION_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Bounds the requests that wait for the store's reply.
const MAX_PENDING_REPLY_COUNT: usize = 1 << 16;

pub struct ReplicaShardConfig {
    pub key: ShardKey,
    pub tuning: StoreTuning,
    pub cache: IndexCache,
    pub staging_ring: Option<StagingRing>,
    pub maintenance_budget: MaintenanceBudget,
    pub load_meters: LoadMeters,
    pub space_budget: SpaceBudget,
    pub directory_locks: DirectoryLocks,
    pub random_seed: u64,
    /// The last value of [`ReplicaAction::RecordWitness`], unless the host has rebooted since.
    pub witness: Witness,
}

#[derive(Debug)]
pub enum ReplicaAction {
    Send {
        link: LinkId,
        frame: Frame<Response>,
    },
    /// Close the link after sending what is queued on it.
    Close {
        link: LinkId,
    },
    Disk(DiskRequest),
    Copy(CopyAction),
    /// Before the next action, store this outside the data directory, in memory that survives a
    /// process crash and not a reboot.
    RecordWitness(Witness),
    /// Report this to the manager. An error means that the store did not open.
    PublishSummary(Result<StoreSummary, StoreError>),
}

/// The link that most recently sent an acceptable `Open`.
struct Session {
    link: LinkId,
    fence: Fence,
    link_number: u64,
    /// Send only what this version has.
    version: ProtocolVersion,
    is_open: bool,
    reported_cpu_shortage: CpuShortage,
    /// That of the last mutation in the store.
    last_sequence: Sequence,
    flushes: PendingFlushes,
}

/// The recipient of a store reply. Tags are translated because each link chooses its own.
enum Recipient {
    Controller { link: LinkId, tag: Tag },
    Reader { link: CopyLinkId, tag: Tag },
    Open { link: LinkId },
    Stop,
}

#[derive(PartialEq, Eq)]
enum Lifecycle {
    Running,
    Stopping,
    Stopped,
}

/// Keep one for each store until the process exits or the volume is deleted, even without a link:
/// it remembers that the store has not restarted.
pub struct ReplicaShard {
    config: ReplicaShardConfig,
    store: Option<Store>,
    is_recovered: bool,
    inspector: Inspector,
    link_monitor: LinkMonitor,
    load_reporter: LoadReporter,
    inspection_retry_at: Option<Instant>,
    /// A failed store is opened again only once these have completed.
    disk_request_count: usize,
    directory_lock: Option<DirectoryLock>,
    /// The target directories of the unfinished `Clone` requests, by store tag.
    clone_locks: BTreeMap<Tag, DirectoryLock>,
    /// Valid while the store is recovered. The store's own fence lags while a `SetFence` is queued.
    accepted_fence: Fence,
    /// The epoch of the fence before that one.
    previous_epoch: Epoch,
    session: Option<Session>,
    copy_links: CopyLinks,
    recipients: foldhash::HashMap<Tag, Recipient>,
    last_tag: Tag,
    continuity: ContinuityTracker,
    /// Since the store last opened or was reset, a controller has confirmed that it is complete.
    is_confirmed: bool,
    lifecycle: Lifecycle,
    /// Present from [`Self::announce_stop`] until the stop.
    departure_deadline: Option<Instant>,
    actions: VecDeque<ReplicaAction>,
}

impl ReplicaShard {
    pub fn new(config: ReplicaShardConfig) -> Self {
        Self {
            continuity: ContinuityTracker::new(config.witness),
            is_confirmed: false,
            config,
            store: None,
            is_recovered: false,
            inspector: Inspector::default(),
            link_monitor: LinkMonitor::default(),
            load_reporter: LoadReporter::default(),
            inspection_retry_at: None,
            disk_request_count: 0,
            directory_lock: None,
            clone_locks: BTreeMap::new(),
            accepted_fence: Fence::default(),
            previous_epoch: Epoch::default(),
            session: None,
            copy_links: CopyLinks::default(),
            recipients: Default::default(),
            last_tag: Tag(0),
            lifecycle: Lifecycle::Running,
            departure_deadline: None,
            actions: VecDeque::new(),
        }
    }

    pub fn handle_request(&mut self, now: Instant, link: LinkId, frame: Frame<Request>) {
        self.handle_verified_request(now, link, frame.map_message(VerifiedRequest::verify_request));
    }

    /// The frames of one link must arrive in the order of their numbers. See [`crate::channels`].
    pub fn handle_verified_request(
        &mut self,
        now: Instant,
        link: LinkId,
        frame: Frame<impl Into<ReceivedRequest>>,
    ) {
        let (epoch, ReceivedRequest { request, copies }) = (frame.epoch, frame.message.into());
        let result = match (request.into_intact_request(), &self.session) {
            _ if self.lifecycle != Lifecycle::Running => {
                return self.actions.push_back(ReplicaAction::Close { link });
            }
            (request, Some(session)) if session.link == link => {
                if session.is_open && session.fence.epoch == epoch {
                    if self.link_monitor.record_frame(now) {
                        self.publish_summary();
                    }
                    let cause = "block data does not match its checksum";
                    let request = request.ok_or_else(|| Refusal::InvalidRequest(cause.to_owned()));
                    request.and_then(|request| self.execute_request(now, link, request, copies))
                } else {
                    Err(Refusal::InvalidRequest(format!("epoch {epoch} is not open on this link")))
                }
            }
            (Some(Request::Open(request)), _) => self.start_session(now, link, epoch, &request),
            // The link was refused or replaced, and is closing.
            _ => Ok(()),
        };
        if let Err(refusal) = result {
            self.refuse_link(link, epoch, refusal);
        }
    }

    /// The link that a connection joins if its first frame has `epoch` and `request`. Without one, drop it.
    pub fn find_channel_link(&self, epoch: Epoch, request: &JoinRequest) -> Option<LinkId> {
        let session = self.session.as_ref().filter(|session| session.is_open)?;
        let is_same_link = session.fence == Fence { epoch, owner: request.owner }
            && session.link_number == request.link_number;
        (is_same_link && session.version >= ProtocolVersion::V6).then_some(session.link)
    }

    /// Leads to a [`ReplicaAction::PublishSummary`], unless the shard stops first. It changes nothing
    /// on the disk. A directory without a store has the default summary.
    pub fn inspect_store(&mut self, _now: Instant) {
        if self.is_recovered {
            self.publish_summary();
        } else if self.store.is_none() && self.lifecycle == Lifecycle::Running {
            let durable_witness = self.continuity.get_witness().durable;
            self.actions.extend(self.inspector.start_inspection(self.config.key, durable_witness));
        }
    }

    pub fn handle_link_closed(&mut self, link: LinkId) {
        if self.session.as_ref().is_some_and(|session| session.link == link) {
            self.take_session();
        }
    }

    pub fn handle_disk_completion(&mut self, now: Instant, id: DiskRequestId, result: DiskResult) {
        if Inspector::is_own_request(id) {
            return self.actions.extend(self.inspector.handle_disk_completion(id, result));
        }
        self.disk_request_count -= 1;
        self.continuity.handle_disk_completion(id, &result);
        if let Some(store) = &mut self.store {
            store.handle_disk_completion(now, id, result);
        }
        self.unlock_abandoned_clones();
    }

    /// Call this after each measurement of [`ReplicaShardConfig::space_budget`].
    pub fn handle_space_change(&mut self, now: Instant) {
        if let Some(store) = &mut self.store {
            store.handle_space_change(now);
        }
    }

    /// Leads to [`Self::stop`] once the controller has closed the link, which it does after it has
    /// evicted this replica. Accept no further link.
    pub fn announce_stop(&mut self, now: Instant) {
        let session = self.session.as_ref().filter(|session| session.is_open);
        if session.is_none_or(|session| session.version < ProtocolVersion::V6) {
            return self.stop(now);
        }
        if self.departure_deadline.is_none() {
            self.departure_deadline = Some(now + DEPARTURE_TIMEOUT);
            self.send_response(Response::Stopping);
        }
    }

    /// Closes the link and syncs the store.
    pub fn stop(&mut self, now: Instant) {
        self.departure_deadline = None;
        if self.lifecycle != Lifecycle::Running {
            return;
        }
        self.close_session();
        self.lifecycle = Lifecycle::Stopping;
        self.inspector.cancel_inspection();
        if self.is_recovered {
            self.request_sync(now, Recipient::Stop);
        } else {
            self.close_store();
        }
    }

    /// Whether [`Self::stop`] has finished and no disk request is outstanding.
    pub fn is_stopped(&self) -> bool {
        self.lifecycle == Lifecycle::Stopped
            && self.disk_request_count == 0
            && !self.inspector.has_pending_request()
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        if self.link_monitor.handle_timeout(now)
            | self.inspection_retry_at.take_if(|time| *time <= now).is_some()
        {
            self.inspect_store(now);
        }
        self.copy_links.fetcher.handle_timeout(now, &mut self.copy_links.output);
        if let Some(store) = &mut self.store {
            store.handle_timeout(now);
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.store
            .as_ref()
            .and_then(Store::poll_timeout)
            .into_iter()
            .chain(self.inspection_retry_at)
            .chain(self.link_monitor.poll_timeout())
            .chain(self.departure_deadline)
            .chain(self.copy_links.fetcher.poll_timeout())
            .min()
    }

    pub fn poll_action(&mut self, now: Instant) -> Option<ReplicaAction> {
        if self.departure_deadline.is_some_and(|deadline| deadline <= now || self.session.is_none())
        {
            self.stop(now);
        }
        loop {
            if let Some(witness) = self.continuity.poll_witness() {
                return Some(ReplicaAction::RecordWitness(witness));
            }
            if let Some(action) = self.poll_copy_action().or_else(|| self.actions.pop_front()) {
                if let ReplicaAction::PublishSummary(summary) = &action {
                    self.inspection_retry_at = matches!(summary, Err(StoreError::Io(_)))
                        .then(|| now + INSPECTION_RETRY_DELAY);
                }
                return Some(action);
            }
            let store = self.store.as_mut()?;
            // The deletion of a volume must not wait for the space that it frees.
            if self.lifecycle == Lifecycle::Stopping && store.has_blocked_change() {
                self.close_store();
                return None;
            }
            if let Some(request) = store.poll_disk_request(now) {
                self.disk_request_count += 1;
                self.continuity.record_disk_request(&request);
                return Some(ReplicaAction::Disk(request));
            }
            match store.poll_event()? {
                StoreEvent::Opened => self.finish_recovery(now),
                StoreEvent::Response(response) => self.forward_response(response),
                StoreEvent::Failed(error) => self.fail_store(error),
            }
        }
    }

    fn get_store(&mut self) -> &mut Store {
        self.store.as_mut().expect("a session or a store event implies a store")
    }

    fn answer_ping(&mut self) {
        let shortage = self.config.load_meters.cpu.get_shortage();
        if let Some(session) = &mut self.session
            && session.version >= ProtocolVersion::V6
            && std::mem::replace(&mut session.reported_cpu_shortage, shortage) != shortage
        {
            self.send_response(Response::CpuShortage(shortage));
        }
        self.send_response(Response::Pong);
    }

    fn execute_request(
        &mut self,
        now: Instant,
        link: LinkId,
        mut request: Request,
        copies: StagedCopies,
    ) -> Result<(), Refusal> {
        if let Request::Store(request) = &mut request {
            let CopyLinks { fetcher, output, .. } = &mut self.copy_links;
            match request {
                StoreRequest::Repair { versions, .. } => fetcher.resolve_versions(versions),
                StoreRequest::SetLineage(lineage) if lineage.rebuild.is_none() => {
                    fetcher.close_links(output)
                }
                _ => {}
            }
            self.report_load(now, request);
        }
        let refuse = |cause: &str| Err(Refusal::InvalidRequest(cause.to_owned()));
        match request {
            Request::JoinChannel(_) | Request::LeaveChannel => {
                return refuse("a link's first connection is no channel");
            }
            Request::Open(_) | Request::Store(StoreRequest::SetFence(_)) => {
                return refuse("the fence cannot change on an open link");
            }
            Request::OpenReader { .. } => return refuse("a controller's link is no copy link"),
            Request::SetCopyReaders(nodes) => {
                self.copy_links.readers.set_permitted_nodes(nodes, &mut self.copy_links.output)
            }
            Request::Fetch(request) => {
                self.copy_links.fetcher.start_fetch(now, *request, &mut self.copy_links.output)
            }
            Request::AllowPolling => {}
            Request::SetBackgroundViews(views) => self.load_reporter.background_views = views,
            Request::Ping => self.answer_ping(),
            Request::Flush { through, round } => {
                self.get_store().handle_request(now, StoreRequest::Sync { through });
                self.session
                    .iter_mut()
                    .for_each(|session| session.flushes.add_flush(through, round));
                let durable = self.get_store().get_progress().durable;
                self.answer_flushes(durable.sequence);
            }
            Request::Confirm => {
                self.is_confirmed = true;
                self.continuity.handle_confirmation();
                self.advance_witness();
            }
            Request::Store(StoreRequest::SetRecordCopy(copy)) => {
                if copy != self.get_store().get_record_copy() {
                    self.get_store().handle_request(now, StoreRequest::SetRecordCopy(copy));
                    self.publish_summary();
                }
            }
            Request::Store(StoreRequest::Mutate { first_sequence, mutations }) => {
                let session = self.session.as_mut().expect("only an open link executes requests");
                let expected = session.last_sequence.successor();
                if first_sequence != expected {
                    return refuse(&format!(
                        "received sequence {first_sequence}, expected {expected}"
                    ));
                }
                session.last_sequence.0 += mutations.len() as u64;
                let request = StoreRequest::Mutate { first_sequence, mutations };
                self.get_store().handle_copied_request(now, request, copies);
            }
            Request::Store(_) if self.recipients.len() >= MAX_PENDING_REPLY_COUNT => {
                return refuse("too many requests are outstanding");
            }
            Request::Store(mut request) if let Some((tag, volume)) = request.get_clone_target() => {
                let (source, locks) = (self.config.key, &self.config.directory_locks);
                if let Some(lock) = locks.try_lock(ShardKey { volume, ..source }, source.volume) {
                    let tag = self.register_recipient(Recipient::Controller { link, tag });
                    self.clone_locks.insert(tag, lock);
                    request.get_tag_mut().into_iter().for_each(|own_tag| *own_tag = tag);
                    self.get_store().handle_request(now, request);
                } else {
                    // A clone is opened only after its intent is complete, so nothing waits for this.
                    let reply = StoreResponse::Reply { tag, reply: StoreReply::Done };
                    self.send_response(Response::Store(reply));
                }
            }
            Request::Store(mut request) => {
                if let (StoreRequest::Reset(state), Some(session)) = (&request, &mut self.session) {
                    session.last_sequence = state.position.sequence;
                    self.is_confirmed = false;
                    if state.lineage.rebuild.is_some() {
                        self.continuity.handle_rebuild_start();
                    }
                }
                if let Some(tag) = request.get_tag_mut() {
                    *tag = self.register_recipient(Recipient::Controller { link, tag: *tag });
                }
                self.get_store().handle_request(now, request);
            }
        }
        Ok(())
    }

    fn report_load(&mut self, now: Instant, request: &StoreRequest) {
        if let Some(report) = self.load_reporter.record_request(now, &self.config, request)
            && self.session.as_ref().is_some_and(|session| session.version >= ProtocolVersion::V6)
        {
            self.send_response(Response::Load(report));
        }
    }

    fn forward_response(&mut self, mut response: StoreResponse) {
        let current_link = self.session.as_ref().map(|session| session.link);
        if let StoreResponse::Reply { tag, .. } = &response {
            self.clone_locks.remove(tag);
        }
        match &mut response {
            StoreResponse::Progress(progress) => {
                if !self.session.as_ref().is_some_and(|session| session.is_open) {
                    return;
                }
                self.advance_witness();
                self.answer_flushes(progress.durable.sequence);
            }
            StoreResponse::Reply { tag, reply } => match self.recipients.remove(tag) {
                Some(Recipient::Reader { link, tag }) if let StoreReply::Blocks(runs) = reply => {
                    let CopyLinks { readers, output, .. } = &mut self.copy_links;
                    let reply = CopyReply { tag, runs: std::mem::take(runs) };
                    return readers.send_reply(link, reply, output);
                }
                Some(Recipient::Controller { link, tag: link_tag })
                    if Some(link) == current_link =>
                {
                    *tag = link_tag;
                }
                Some(Recipient::Open { link }) if Some(link) == current_link => {
                    return self.finish_open();
                }
                Some(Recipient::Stop) => return self.close_store(),
                _ => return,
            },
        }
        self.send_response(Response::Store(response));
    }

    fn answer_flushes(&mut self, durable: Sequence) {
        let session = self.session.as_mut();
        if let Some(round) =
            session.and_then(|session| session.flushes.take_finished_round(durable))
        {
            self.send_response(Response::Flushed(round));
        }
    }

    fn fail_store(&mut self, error: StoreError) {
        let ShardKey { volume, shard } = self.config.key;
        tracing::warn!(%volume, %shard, %error, "store failed");
        self.continuity.handle_failure(&error);
        if !self.is_recovered {
            self.actions.push_back(ReplicaAction::PublishSummary(Err(error.clone())));
        }
        self.close_store();
        if let Some(Session { link, fence, .. }) = self.session {
            self.refuse_link(link, fence.epoch, Refusal::Store(error));
        }
    }

    fn take_session(&mut self) -> Option<Session> {
        self.copy_links.end_session();
        self.session.take()
    }

    fn close_session(&mut self) {
        if let Some(Session { link, .. }) = self.take_session() {
            self.actions.push_back(ReplicaAction::Close { link });
        }
    }

    fn close_store(&mut self) {
        self.store = None;
        (self.is_recovered, self.is_confirmed) = (false, false);
        self.recipients.clear();
        self.unlock_abandoned_clones();
        if self.lifecycle == Lifecycle::Stopping {
            self.lifecycle = Lifecycle::Stopped;
        }
    }

    fn unlock_abandoned_clones(&mut self) {
        if self.store.is_none() && self.disk_request_count == 0 {
            self.clone_locks.clear();
        }
    }

    fn register_recipient(&mut self, recipient: Recipient) -> Tag {
        self.last_tag = self.last_tag.successor();
        self.recipients.insert(self.last_tag, recipient);
        self.last_tag
    }

    fn request_sync(&mut self, now: Instant, recipient: Recipient) {
        let tag = self.register_recipient(recipient);
        self.get_store().handle_request(now, StoreRequest::SyncAll { tag });
    }

    fn advance_witness(&mut self) {
        let (progress, fence) = (self.get_store().get_progress(), self.get_store().get_fence());
        let durable = self.is_confirmed.then_some(progress.durable);
        self.continuity.record_progress(fence.epoch, progress.held, durable);
    }

    fn publish_summary(&mut self) {
        let is_below_witness =
            self.get_store().get_progress().held < self.continuity.get_witness().durable;
        let summary = StoreSummary {
            fence_epoch: self.accepted_fence.epoch,
            record_copy: self.get_store().get_record_copy(),
            is_rolled_back: is_below_witness || self.get_store().is_rolled_back(),
            has_live_link: self.link_monitor.is_alive(),
        };
        self.actions.push_back(ReplicaAction::PublishSummary(Ok(summary)));
    }

    fn send_response(&mut self, message: Response) {
        if let Some(Session { link, fence, .. }) = self.session {
            let frame = Frame::new(fence.epoch, message);
            self.actions.push_back(ReplicaAction::Send { link, frame });
        }
    }

    fn refuse_link(&mut self, link: LinkId, epoch: Epoch, refusal: Refusal) {
        self.handle_link_closed(link);
        let frame = Frame::new(epoch, Response::Refused(refusal));
        self.actions.extend([ReplicaAction::Send { link, frame }, ReplicaAction::Close { link }]);
    }
}
