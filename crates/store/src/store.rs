//! The public interface of a store: inputs go in through `handle_*`, outputs come from `poll_*`.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Instant;

use pipevol_protocol::{
    EncodedRecordCopy, Fence, Position, Progress, ShardKey, ShardState, SpaceReport, SpaceShortage,
    StoreError, StoreRequest, StoreResponse,
};

use crate::admission::Admission;
use crate::concurrent_syncs::ConcurrentSyncs;
use crate::context::{Context, Job};
use crate::directory::build_io_error;
use crate::disk::{DiskOutput, DiskRequest, DiskRequestId, DiskResult};
use crate::log::commit::commit_batches;
use crate::log::reserve::{LogPressure, extend_log_reserve, get_log_pressure, has_log_reserve};
use crate::log::sync::sync_written_batches;
use crate::maintenance::{needs_round, run_round};
use crate::manifest::StoreMetadata;
use crate::pacing::{MaintenanceBudget, Pacer};
use crate::recovery::open_store;
use crate::slot::SLOT_BYTES;
use crate::space::budget::SpaceBudget;
use crate::space::monitor::Pressure;
use crate::space::reserve::{count_lookahead_slots, extend_slot_reserve, poll_reserve_check};
use crate::space::slots::prefetch_segment;
use crate::staging::{StagedCopies, StagingRing};
use crate::superblock::{StoreStatus, save_superblock};
use crate::tasks::{Outcome, Tasks};
use crate::timers::Timers;
use crate::validation::accept_request;
use crate::{IndexCache, Result, StoreTuning, WitnessId};

#[derive(Clone, Debug)]
pub struct StoreOptions {
    pub key: ShardKey,
    pub tuning: StoreTuning,
    pub cache: IndexCache,
    pub maintenance_budget: MaintenanceBudget,
    pub space_budget: SpaceBudget,
    /// Replace the store with an empty one if its metadata is damaged.
    pub discards_damaged: bool,
    /// See [`pipevol_protocol::OpenRequest::accepts_loss`].
    pub accepts_loss: bool,
    /// Makes the log of a new store differ from that of any other.
    pub random_seed: u64,
    /// Without one, a change is held only once it is in the store's files.
    pub staging_ring: Option<StagingRing>,
    /// The epoch of the fence and the last sequence that were acknowledged, unless the store may have lost
    /// unsynced writes since. If the log reaches it, a bad block before it is damage and not a torn tail.
    pub witness: Option<(WitnessId, Position)>,
}

impl StoreOptions {
    /// The witnessed position, if the witness has `id`.
    pub(crate) fn find_witnessed_position(&self, id: WitnessId) -> Option<Position> {
        self.witness.filter(|witness| witness.0 == id).map(|witness| witness.1)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StoreEvent {
    /// Recovery has finished, and the recovered state is durable.
    Opened,
    Response(StoreResponse),
    /// The last event.
    Failed(StoreError),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Recovering,
    Open,
    /// A discard is being recorded in the superblock before it is reported.
    Discarding,
    Failed,
}

/// The blocks and snapshots of one shard of one replica.
///
/// After any group of inputs, drain [`Self::poll_disk_request`] and [`Self::poll_event`], and call
/// [`Self::handle_timeout`] once [`Self::poll_timeout`] has passed. Before opening a directory
/// again, wait for the disk requests of its previous store.
pub struct Store {
    context: Rc<Context>,
    tasks: Tasks,
    phase: Phase,
    admission: Admission,
    /// The state after every request so far, admitted or not.
    accepted: StoreMetadata,
    timers: Timers,
    pacer: Pacer,
    concurrent_syncs: ConcurrentSyncs,
    events: VecDeque<StoreEvent>,
    /// `None` until `Opened` has been polled.
    reported_progress: Option<Progress>,
    last_input_at: Instant,
}

// SAFETY: every `Rc` and every future of a store is reachable only through the store itself. No
// method returns one, and the crate has no thread-local state, so they all move together.
#[allow(unsafe_code)]
unsafe impl Send for Store {}

impl Store {
    /// Starts recovery, which creates the store if it is absent.
    pub fn open(options: StoreOptions, now: Instant) -> Self {
        let context = Rc::new(Context::new(
            options.key,
            options.tuning.clone(),
            options.cache.clone(),
            options.space_budget.clone(),
        ));
        let mut store = Self {
            context: context.clone(),
            tasks: Tasks::default(),
            phase: Phase::Recovering,
            admission: Admission::default(),
            accepted: StoreMetadata::default(),
            timers: Timers::default(),
            pacer: Pacer::new(now, options.maintenance_budget.clone()),
            concurrent_syncs: ConcurrentSyncs::default(),
            events: VecDeque::new(),
            reported_progress: None,
            last_input_at: now,
        };
        store.tasks.spawn_task(&store.context, async move {
            open_store(&context, options).await.map(|()| Outcome::Opened)
        });
        store.handle_timeout(now);
        store
    }

    /// Valid only after `Opened`. Mutations must come in sequence order, without gaps.
    pub fn handle_request(&mut self, now: Instant, request: StoreRequest) {
        if matches!(request, StoreRequest::Mutate { .. } | StoreRequest::Read { .. }) {
            self.pacer.budget.record_client_request(now);
        }
        let result = match self.phase {
            Phase::Open if matches!(request, StoreRequest::Discard) => {
                self.start_discard();
                Ok(())
            }
            Phase::Open => accept_request(&mut self.accepted, &request, self.context.key.volume)
                .and_then(|()| self.admission.enqueue_request(request)),
            Phase::Recovering => {
                Err(StoreError::InvalidRequest("the store is not open".to_owned()))
            }
            Phase::Discarding | Phase::Failed => return,
        };
        match result {
            Ok(()) => self.advance(now),
            Err(error) => self.fail(error),
        }
    }

    /// `copies` must come from [`StagingRing::copy_blocks`] of `request`, on the ring of this store.
    pub fn handle_copied_request(
        &mut self,
        now: Instant,
        request: StoreRequest,
        copies: StagedCopies,
    ) {
        if self.phase == Phase::Open && matches!(request, StoreRequest::Mutate { .. }) {
            self.context.log.borrow_mut().staged_copies.extend(copies.0);
        }
        self.handle_request(now, request);
    }

    pub fn handle_disk_completion(&mut self, now: Instant, id: DiskRequestId, result: DiskResult) {
        if !self.concurrent_syncs.contains_request(id) {
            return self.deliver_result(now, id, result);
        }
        if let Err(error) = result {
            // Its task may await another request first, and a later sync of the file would succeed meanwhile.
            return self.fail(build_io_error("sync", &error));
        }
        for id in self.concurrent_syncs.record_success(id) {
            self.deliver_result(now, id, Ok(DiskOutput::Done));
        }
    }

    fn deliver_result(&mut self, now: Instant, id: DiskRequestId, result: DiskResult) {
        let result = self.context.space_retries.borrow_mut().filter_result(
            id,
            result,
            &mut self.context.durable_names.borrow_mut(),
        );
        match result.and_then(|result| self.context.scheduler.deliver_result(id, result)) {
            None => self.context.scheduler.notify_change(),
            // Its task no longer needs the result.
            Some(_) if self.context.log.borrow().writeback.find_group(id).is_none() => return,
            Some(Err(error)) => self.fail(build_io_error("write batch", &error)),
            Some(Ok(_))
                if self.context.log.borrow_mut().handle_completion(now, &self.context, id) => {}
            Some(Ok(_)) => return,
        }
        self.advance(now);
    }

    /// Call this after each measurement of [`StoreOptions::space_budget`].
    pub fn handle_space_change(&mut self, now: Instant) {
        self.advance(now);
    }

    /// Runs one slice of background work.
    pub fn handle_timeout(&mut self, now: Instant) {
        self.timers.handle_timeout(now, &self.context);
        let slice_ns = self.pacer.handle_timeout(now, &self.context);
        self.context.scheduler.start_slice(slice_ns);
        self.admission.is_deferred = false;
        self.advance(now);
    }

    /// A past instant while background work is waiting, and `None` when the store is idle.
    pub fn poll_timeout(&self) -> Option<Instant> {
        if self.phase == Phase::Failed {
            return None;
        }
        let needs_slice = self.context.scheduler.needs_slice() || self.admission.is_deferred;
        let slice_at = self.pacer.get_slice_time(self.last_input_at, &self.context);
        let deadlines = [
            needs_slice.then_some(self.last_input_at),
            slice_at,
            self.pacer.release_retry_at,
            self.timers.get_deadline(&self.context),
        ];
        deadlines.into_iter().flatten().min()
    }

    /// The changes since the last call form one batch.
    pub fn poll_disk_request(&mut self, now: Instant) -> Option<DiskRequest> {
        if self.phase == Phase::Failed {
            return None;
        }
        self.context.log.borrow_mut().seal_batch(&self.context);
        let has_commit_target =
            self.context.log.borrow().find_commit_target(&self.context.tuning).is_some();
        if self.context.scheduler.has_ready_task() || has_commit_target {
            self.advance(now);
            return self.poll_disk_request(now);
        }
        self.context.log.borrow_mut().writeback.time_groups(now);
        let retries = &mut *self.context.space_retries.borrow_mut();
        retries.poll_request().or_else(|| {
            let mut request = self.context.scheduler.pop_request()?;
            let names = self.context.durable_names.borrow();
            request.requires_file = request.volume == self.context.key.volume
                && request
                    .operation
                    .get_created_file()
                    .is_some_and(|file| names.contains_file(file));
            retries.record_request(&request);
            self.concurrent_syncs.record_request(&request);
            Some(request)
        })
    }

    /// `Progress` is coalesced, and precedes the replies that depend on it.
    pub fn poll_event(&mut self) -> Option<StoreEvent> {
        if let Some(mut reported) = self.reported_progress.filter(|_| self.phase == Phase::Open) {
            let (progress, log) = (self.get_progress(), self.context.log.borrow());
            if log.held.batch < log.appended.batch {
                // The size is reported with the acknowledgement that is about to follow.
                reported.space.used_bytes = progress.space.used_bytes;
            }
            // The flag is reported with the next change of another field.
            reported.has_slow_writeback = progress.has_slow_writeback;
            if progress != reported {
                self.reported_progress = Some(progress);
                return Some(StoreEvent::Response(StoreResponse::Progress(progress)));
            }
        }
        let event = self.events.pop_front()?;
        if matches!(event, StoreEvent::Opened) {
            self.reported_progress = Some(self.get_progress());
        }
        Some(event)
    }

    /// The state after every request that was handled.
    pub fn get_state(&self) -> ShardState {
        self.accepted.state.clone()
    }

    pub fn get_record_copy(&self) -> EncodedRecordCopy {
        self.accepted.record_copy.clone()
    }

    /// Whether a change or a clone is waiting for free space. A takeover's requests would wait behind it.
    pub fn has_blocked_change(&self) -> bool {
        let writeback = &self.context.log.borrow().writeback;
        let awaits_checkpoint =
            self.admission.is_stalled() || self.context.maintenance.borrow().clone_count > 0;
        let is_blocked = (self.context.space_retries.borrow().iter_blocked())
            .any(|id| writeback.find_group(id).is_some() || awaits_checkpoint);
        self.phase == Phase::Open && (is_blocked || self.admission.lacks_space)
    }

    fn get_space_report(&self) -> SpaceReport {
        let context = &*self.context;
        let is_waiting =
            self.admission.lacks_space || context.space_retries.borrow().has_recent_refusal();
        let shortage = match is_waiting {
            true if self.has_blocked_change() => SpaceShortage::BlockedChange,
            true => SpaceShortage::BlockedRequest,
            false if context.is_disk_exhausted() => SpaceShortage::Exhausted,
            false => SpaceShortage::None,
        };
        SpaceReport {
            used_bytes: context.get_used_bytes(),
            shared_bytes: context.slots.borrow().shared_count * SLOT_BYTES,
            is_full: context.get_pressure() == Pressure::Full || shortage > SpaceShortage::None,
            shortage,
            lacks_repair_space: context.space_retries.borrow().is_blocked()
                || context.space.borrow().lacks_repair_space(&context.tuning),
            lacks_log_space: get_log_pressure(context) >= LogPressure::Low,
        }
    }

    /// Whether recovery has found flushed records missing, and no `Reset` has followed.
    pub fn is_rolled_back(&self) -> bool {
        self.context.superblock.borrow().current.is_rolled_back
    }

    /// It equals that of [`StoreOptions::witness`] only if the store has never run without that witness.
    pub fn get_witness_id(&self) -> WitnessId {
        self.context.superblock.borrow().current.witness_id
    }

    #[cfg(test)]
    pub(crate) fn get_peak_slice_ns(&self) -> usize {
        self.context.scheduler.get_peak_slice_ns()
    }

    #[cfg(test)]
    pub(crate) fn get_paced_work_ns(&self) -> u64 {
        self.context.scheduler.get_paced_work_ns()
    }

    pub fn get_fence(&self) -> Fence {
        self.accepted.fence
    }

    pub fn get_progress(&self) -> Progress {
        let (log, space) = (self.context.log.borrow(), self.get_space_report());
        let damage_count = self.context.contents.borrow().damage.count;
        Progress {
            held: log.held.position,
            durable: log.durable.position,
            space,
            damage_count,
            has_slow_writeback: log.writeback.has_slow_group(self.last_input_at),
        }
    }

    /// Runs everything that the latest input has made possible.
    fn advance(&mut self, now: Instant) {
        self.last_input_at = now;
        if self.context.log.borrow().writeback.has_backlog(now) {
            self.pacer.budget.record_backlog(now);
        }
        loop {
            while self.phase != Phase::Failed
                && let Some(result) = self.tasks.poll_outcome(&self.context)
            {
                self.handle_outcome(now, result);
            }
            if self.phase == Phase::Open {
                self.admit_requests(now);
            }
            self.start_jobs();
            if self.phase == Phase::Failed || !self.context.scheduler.has_ready_task() {
                return self.timers.schedule_retry(now, &self.context);
            }
        }
    }

    fn admit_requests(&mut self, now: Instant) {
        let operation_count = self.context.log.borrow().operation_count;
        if !self.admission.is_deferred
            && let Err(error) = self.admission.admit_requests(&self.context, &mut self.tasks)
        {
            self.fail(error);
        }
        if self.context.log.borrow().operation_count > operation_count {
            self.timers.record_change(now, &self.context);
        }
    }

    fn handle_outcome(&mut self, now: Instant, result: Result<Outcome>) {
        match result {
            Ok(Outcome::Opened) => {
                self.phase = Phase::Open;
                self.accepted = self.context.contents.borrow().metadata.clone();
                self.timers.record_change(now, &self.context);
                self.events.push_back(StoreEvent::Opened);
            }
            Ok(Outcome::Reply(tag, reply)) => {
                self.events.push_back(StoreEvent::Response(StoreResponse::Reply { tag, reply }));
            }
            Ok(Outcome::Committed) => {}
            Ok(Outcome::Finished(job)) => self.context.set_running(job, false),
            Err(error) => self.fail(error),
        }
    }

    fn start_jobs(&mut self) {
        let context = &*self.context.clone();
        if !context.is_running(Job::FileSync)
            && context.log.borrow().needs_file_sync(&context.tuning)
        {
            self.spawn_job(Job::FileSync, sync_written_batches);
        }
        if let Some(range) = context.log.borrow_mut().start_commit(&context.tuning) {
            let shared = self.context.clone();
            self.tasks.spawn_task(context, async move {
                commit_batches(&shared, range).await.map(|()| Outcome::Committed)
            });
        }
        if self.phase != Phase::Open {
            return;
        }
        context.charge_growth();
        if context.space.borrow_mut().update_pressure(&context.tuning) {
            context.maintenance.borrow_mut().needs_space_check = true;
        }
        let log_end = context.log.borrow().appended.log;
        if !context.is_running(Job::LogReserve) && !has_log_reserve(context, log_end) {
            self.spawn_job(Job::LogReserve, async move |context| {
                extend_log_reserve(context, log_end).await
            });
        }
        if !context.is_running(Job::Prefetch)
            && let lookahead_count = count_lookahead_slots(context)
            && context.slots.borrow_mut().poll_selection_due(lookahead_count, &context.tuning)
            && let Some(number) = context.evaluate_space_policy(|policy| policy.select_segment())
        {
            self.spawn_job(Job::Prefetch, async move |context| {
                prefetch_segment(context, number).await
            });
        }
        if !context.is_running(Job::SlotReserve)
            && let Some(slot_count) = poll_reserve_check(context)
        {
            self.spawn_job(Job::SlotReserve, async move |context| {
                extend_slot_reserve(context, slot_count).await
            });
        }
        if context.is_running(Job::Maintenance) {
            return;
        }
        self.pacer.pace_release(self.last_input_at, context);
        if needs_round(context) {
            let shared = self.context.clone();
            self.spawn_job(Job::Maintenance, async move |context| {
                context.scheduler.run_paced(run_round(&shared)).await
            });
        }
    }

    fn spawn_job(&mut self, job: Job, run: impl AsyncFnOnce(&Context) -> Result<()> + 'static) {
        let context = self.context.clone();
        context.set_running(job, true);
        let task = async move { run(&context).await.map(|()| Outcome::Finished(job)) };
        self.tasks.spawn_task(&self.context, task);
    }

    fn start_discard(&mut self) {
        self.phase = Phase::Discarding;
        let context = self.context.clone();
        context.superblock.borrow_mut().current.status = StoreStatus::Incomplete;
        self.tasks.spawn_task(&self.context, async move {
            save_superblock(&context).await?;
            Err(StoreError::Discarded)
        });
    }

    fn fail(&mut self, error: StoreError) {
        if std::mem::replace(&mut self.phase, Phase::Failed) != Phase::Failed {
            self.events.push_back(StoreEvent::Failed(error));
        }
    }
}
