//! Pings, probes and failure reports for the replicas of one shard.
//!
//! The shard drops a failed replica by itself only while that replica cannot be in the healthy
//! set. Otherwise it keeps requiring the replica, redials it, and reports it until the volume
//! controller commits an eviction.

use std::time::{Duration, Instant};

use pipevol_protocol::{
    Continuity, DiskId, OpenedShard, Progress, Refusal, ReplicaStatistics, Request, StoreError,
    StoreRequest,
};
use smallvec::SmallVec;

use super::excess_latency::AWAITED_THRESHOLD;
use super::failure_detector::{FailureDetector, Verdict, WaitKind, WaitStarts, Waits};
use super::peer::{LinkState, Peer, Ping, Role, Suspicion};
use super::replica_set::{Query, QueryOwner};
use super::slow_replicas::ClientActivity;
use super::{Phase, ShardController};
use crate::exchange::{
    AttemptStep, Failure, LinkId, OpenedSummary, PeerStatus, Report, ShardStatus,
};
use crate::lineage::{
    count_omitted_mutations, count_unshared_mutations, get_rank, take_flushed_position,
};
use crate::striping::BLOCK_BYTES;
use crate::timing::{
    ACTIVE_CHECK_INTERVAL, ACTIVE_PING_INTERVAL, AWAITED_CHECK_INTERVAL, AWAITED_PING_INTERVAL,
    BLOCKED_CHANGE_TIMEOUT, CONGESTION_ALLOWANCE, DEAD_TIMEOUT, DISK_PROBE_INTERVAL,
    IDLE_EVICTION_DELAY, IDLE_PING_INTERVAL, MAX_REDIAL_INTERVAL, MIN_REDIAL_INTERVAL,
    SHARED_DELAY_TIMEOUT, SLOW_TIMEOUT, STATUS_INTERVAL, SURVIVOR_PROGRESS_DELAY,
    TAKEOVER_MEMBER_TIMEOUT,
};

pub(super) fn is_recent(instant: Option<Instant>, now: Instant, period: Duration) -> bool {
    instant.is_some_and(|instant| now < instant + period)
}

impl ShardController {
    pub(super) fn handle_opened(
        &mut self,
        now: Instant,
        index: usize,
        opened: OpenedShard,
    ) -> Result<(), Failure> {
        let OpenedShard {
            mut state,
            continuity,
            is_proven_target,
            space,
            damage_count,
            known_stamps,
            version,
            has_removal_barrier,
        } = opened;
        let flushed = take_flushed_position(&mut state);
        let (position, rank) = (state.position, get_rank(&state));
        let progress = Progress {
            held: position,
            durable: position,
            space,
            damage_count,
            has_slow_writeback: false,
        };
        let is_complete = state.lineage.rebuild.is_none();
        let peer = &mut self.replicas.peers[index];
        let Some(link) = &mut peer.link else { return Ok(()) };
        (link.is_open, link.version) = (true, version);
        // A node that has restarted may run somewhere else.
        if continuity < Continuity::Uninterrupted {
            self.slow_replicas.get_history_mut(peer.disk).distance = Default::default();
        }
        if peer.role == Role::Candidate {
            let unshared_write_count = count_unshared_mutations(&self.lineage, &state);
            peer.opened_state = Some(state);
            // A slow open is no pause of the member that this candidate becomes.
            peer.detector = FailureDetector::default();
            // A store reports only changes, and a rebuild of an idle volume changes no position.
            self.record_progress(now, index, progress);
            let summary = OpenedSummary {
                rank,
                flushed,
                known_stamps,
                has_removal_barrier,
                is_complete,
                is_proven_target,
                is_full: space.is_full,
                used_bytes: space.used_bytes,
                lacks_durable_writes: rank < self.durability.durable(),
                lacks_released_writes: rank < self.durability.released(),
                lost_write_count: flushed
                    .map_or(0, |flushed| count_omitted_mutations(&self.lineage, flushed)),
                unshared_write_count,
                has_acknowledged_writes: self.durability.is_covered_by(rank),
                continuity,
            };
            self.report_step(index, AttemptStep::Opened(Some(summary)));
            return Ok(());
        }

        // This process was restored from a memory image, and has continued its epoch since that was
        // taken. The writes in its log would replace later ones.
        if position.epoch == self.replicas.outbox.fence.epoch && position.sequence > peer.sent {
            return Err(Failure::Refused(Refusal::Fenced(position.epoch)));
        }
        let resumable = self.log.committed_sequence()..=self.log.last_sequence();
        let is_current = is_complete && position.epoch == self.replicas.outbox.fence.epoch;
        // An unproven store may be an image from before another owner fenced it. Evicting it and
        // taking over both need a commit, which reveals that owner.
        if continuity <= Continuity::Unproven
            || !is_current
            || !resumable.contains(&position.sequence)
        {
            tracing::debug!("member returned unproven or without acknowledged writes");
            return Err(Failure::Regressed);
        }
        tracing::debug!("member resumed after a reconnect");
        link.sent = position.sequence;
        self.replicas.outbox.send_request(link.id, Request::Confirm);
        self.replicas.outbox.send_record_copy(link.id, &self.record_copy);
        (peer.suspicion, peer.redial_interval) = (None, MIN_REDIAL_INTERVAL);
        self.record_progress(now, index, progress);
        self.has_link_change = true;
        self.report_status(now);
        Ok(())
    }

    pub(super) fn handle_pong(&mut self, now: Instant, index: usize) -> Result<(), Failure> {
        let peer = &mut self.replicas.peers[index];
        let link = peer.link.as_mut().ok_or(Failure::InvalidResponse)?;
        let ping = link.pending_ping.take().ok_or(Failure::InvalidResponse)?;
        let previous_ping_at = std::mem::replace(&mut link.answered_ping_at, ping.sent_at);
        let round_trip = now - ping.sent_at;
        link.has_late_answer = round_trip >= DEAD_TIMEOUT;
        link.latency.record_ping(round_trip);
        let min_round_trip = link.min_round_trip.map_or(round_trip, |min| min.min(round_trip));
        link.min_round_trip = Some(min_round_trip);
        peer.confirmed_round = peer.confirmed_round.max(ping.round);
        if self.is_copying() {
            let address = self.replicas.peers[index].address;
            self.copy_budget.record_ping(address, round_trip, min_round_trip);
        }
        self.repeat_reports(Some(previous_ping_at));
        Ok(())
    }

    /// A member keeps its link until it is evicted, if that spares requests a wait. Any other replica loses
    /// it now, so that its node stops at once, and an idle volume can keep a member that restarts quickly.
    pub(super) fn handle_stop_notice(&mut self, now: Instant, index: usize) -> Result<(), Failure> {
        let is_active =
            is_recent(self.last_request_at, now, IDLE_EVICTION_DELAY) || self.has_waiting_request();
        let is_retained = self.is_retained(&self.replicas.peers[index]);
        let peer = &mut self.replicas.peers[index];
        peer.link.iter_mut().for_each(|link| link.is_stopping = true);
        let mut links = self.replicas.peers.iter().filter_map(Peer::get_member_link);
        if !(is_active && is_retained && links.any(|link| !link.is_stopping)) {
            return Err(Failure::Disconnected);
        }
        tracing::debug!("member serves until its eviction, before it stops");
        self.replicas.peers[index].record_failure(now, Failure::Stopping);
        Ok(())
    }

    pub(super) fn handle_probe_reply(&mut self, link: LinkId) {
        if let Some(link) = self.replicas.get_link_mut(link) {
            let previous_probe_at =
                std::mem::replace(&mut link.answered_probe_at, link.pending_probe_at.take());
            self.repeat_reports(previous_probe_at);
        }
    }

    /// One more responsive member may be what an eviction needs. Its previous answer was to a request
    /// from `previous_sent_at`.
    fn repeat_reports(&mut self, previous_sent_at: Option<Instant>) {
        let suspicions = self.replicas.peers.iter_mut().filter_map(|peer| peer.suspicion.as_mut());
        for suspicion in suspicions.filter(|suspicion| previous_sent_at < Some(suspicion.since)) {
            suspicion.reported_at = None;
        }
    }

    pub(super) fn fail_link(&mut self, now: Instant, index: usize, failure: Failure) {
        if !self.is_retained(&self.replicas.peers[index]) {
            let is_opening = self.phase == Phase::Suspended
                && self.replicas.peers[index].get_open_link().is_none();
            let step = match failure {
                // The replica's other shards may still be sources.
                Failure::Refused(Refusal::Store(StoreError::Damaged(_))) if is_opening => {
                    AttemptStep::Opened(None)
                }
                failure => AttemptStep::Failed(failure),
            };
            self.report_step(index, step);
            if self.phase == Phase::Reconciling {
                // Finishing without this member would record a position that it never had.
                (self.phase, self.jobs) = (Phase::Suspended, Default::default());
            }
            return self.remove_peer(index);
        }
        self.close_link(index);
        let peer = &mut self.replicas.peers[index];
        // A replica that failed for a cause of its own is evicted, if it can be, before the redial.
        let is_link_failure = matches!(failure, Failure::Disconnected | Failure::Unresponsive);
        peer.redial_at =
            now + if is_link_failure { peer.redial_interval } else { MAX_REDIAL_INTERVAL };
        peer.redial_interval = (peer.redial_interval * 2).min(MAX_REDIAL_INTERVAL);
        peer.record_failure(now, failure);
    }

    pub(super) fn remove_peer(&mut self, index: usize) {
        self.close_link(index);
        self.replicas.peers.remove(index);
    }

    pub(super) fn report_step(&mut self, index: usize, step: AttemptStep) {
        let Peer { disk, attempt, .. } = self.replicas.peers[index];
        self.replicas.outbox.send_report(Report::Attempt { disk, attempt, step });
    }

    /// Runs after each batch of inputs.
    pub(super) fn monitor_peers(&mut self, now: Instant) {
        let suspicions = self.replicas.peers.iter().filter_map(|peer| peer.suspicion.as_ref());
        let suspected_at = suspicions.map(|suspicion| suspicion.since).max();
        let is_active = is_recent(self.last_request_at, now, STATUS_INTERVAL)
            || self.has_waiting_request()
            || suspected_at.is_some()
            || self.jobs.is_cloning()
            || self.replicas.peers.iter().any(|peer| {
                peer.role != Role::Member
                    || peer
                        .link
                        .as_ref()
                        .is_some_and(|link| link.latency.late_pings_since.is_some())
            });
        self.send_pings(now, is_active, suspected_at);
        if suspected_at.is_some() {
            self.report_failures(now);
        }
        let mut links = self.replicas.iter_required().filter_map(Peer::get_open_link);
        let interval = match is_active {
            false => IDLE_PING_INTERVAL,
            _ if links.any(|link| {
                (AWAITED_THRESHOLD..SLOW_TIMEOUT).contains(&link.latency.excess.silence)
            }) =>
            {
                AWAITED_CHECK_INTERVAL
            }
            true => ACTIVE_CHECK_INTERVAL,
        };
        self.check_timer.schedule_check(now, interval);
    }

    /// Runs at each check interval. See [`super::CheckTimer::poll_check`] for `elapsed`.
    pub(super) fn check_peers(&mut self, now: Instant, elapsed: Duration) {
        self.sample_waits(now, elapsed);
        self.throttle_reads();
        self.record_tenant_bytes(now);
        for index in (0..self.replicas.peers.len()).rev() {
            let peer = &self.replicas.peers[index];
            let Some(link) = &peer.link else {
                if peer.redial_at <= now {
                    self.replicas.dial_peer(now, index, false, false);
                }
                continue;
            };
            let is_open = link.is_open;
            // A link that answers pings still serves reads, and a new one would need a sync to open.
            let is_link_dead = !is_open || link.waits.get_stall(WaitKind::Link) >= 2 * DEAD_TIMEOUT;
            if !is_open
                && peer.role == Role::Candidate
                && peer.detector.get_verdict() >= Some(Verdict::LateLink)
            {
                self.report_step(index, AttemptStep::Late);
            }
            let peer = &self.replicas.peers[index];
            match self.diagnose_peer(now, peer) {
                Some(failure) if is_link_dead || !self.is_retained(peer) => {
                    self.fail_link(now, index, failure);
                }
                Some(failure) => self.replicas.peers[index].record_failure(now, failure),
                None if is_open => self.replicas.peers[index].suspicion = None,
                None => {}
            }
        }
        if self.phase == Phase::Serving {
            self.send_probes(now);
            self.check_learners(now);
            self.slow_replicas.comparison.start_if_due(now, &mut self.replicas);
        }
    }

    /// Whether the copy budget needs pings on this shard's links.
    fn is_copying(&self) -> bool {
        !self.background_clients.is_empty() || self.jobs.has_link_transfer()
    }

    fn record_tenant_bytes(&mut self, now: Instant) {
        self.background_clients.publish_state(now, &mut self.replicas, &self.copy_budget);
        for peer in &mut self.replicas.peers {
            let Some(link) = &mut peer.link else { continue };
            let block_count = std::mem::take(&mut link.written_block_count)
                + std::mem::take(&mut link.read_window.read_block_count);
            if block_count > 0 {
                let bytes = block_count * BLOCK_BYTES;
                self.copy_budget.record_tenant_bytes(now, &peer.list_resources(), bytes);
            }
        }
    }

    /// A sync passes through a disk's queue several times. While a member's disk is late, this shard's
    /// reads must delay neither that disk nor the probes of the other members.
    fn throttle_reads(&mut self) {
        let is_late = |link: &LinkState| link.waits.get_duration(WaitKind::Disk) >= SLOW_TIMEOUT;
        let has_late_disk =
            self.replicas.iter_required().filter_map(Peer::get_open_link).any(is_late);
        let links = self.replicas.peers.iter_mut().filter_map(|peer| peer.link.as_mut());
        links.for_each(|link| link.read_window.update_throttle(has_late_disk));
    }

    pub(super) fn report_status(&mut self, now: Instant) {
        let peers = self.replicas.peers.iter().map(|peer| PeerStatus {
            disk: peer.disk,
            failure: peer.suspicion.as_ref().map(|suspicion| suspicion.failure.clone()),
            has_stalled_disk: peer.has_stalled_disk(),
            slowness: self.slow_replicas.get_history(peer.disk).get_slowness(now),
            rebuild_cursors: self.rebuild_cursors.get(&peer.disk).copied().unwrap_or_default(),
            statistics: ReplicaStatistics {
                used_bytes: peer.used_bytes,
                shared_bytes: peer.shared_bytes,
                latencies: peer.latencies,
                lag_count: match &peer.link {
                    Some(link) if !link.unheld_frames.is_empty() => link.sent.0 - peer.held.0,
                    _ => 0,
                },
                ..self.replicas.statistics.get(&peer.disk).copied().unwrap_or_default()
            },
        });
        let status = ShardStatus {
            durable: self.durability.durable(),
            snapshots: self.catalog.snapshots.iter().map(|(id, _)| *id).collect(),
            completed_intent: self.catalog.completed_intent,
            scrub_cursor: self.jobs.scrub_cursor,
            members: self.replicas.iter_members().map(|peer| peer.disk).collect(),
            sole_durable_member: self.find_sole_durable_member(),
            has_restored_writes: self.has_restored_writes(),
            has_blocked_change: self.has_blocked_change(now, BLOCKED_CHANGE_TIMEOUT),
            has_blocked_trim: self.has_blocked_trim(now),
            blocking_generation: self.repeat_guard.get_blocking_generation(),
            lacks_undo_space: self.lacks_undo_space(),
            has_exhausted_member: self.has_exhausted_member(),
            lacks_log_space: self.lacks_log_space(),
            peers: peers.collect(),
        };
        if status != self.reported_status {
            self.reported_status = status.clone();
            self.replicas.outbox.send_report(Report::Status(status));
            self.next_status_at = Some(now + STATUS_INTERVAL);
        }
    }

    fn find_sole_durable_member(&self) -> Option<DiskId> {
        let released = self.durability.released().sequence;
        let mut synced = self.replicas.iter_members().filter(|peer| peer.durable >= released);
        synced.next().filter(|_| synced.next().is_none()).map(|peer| peer.disk)
    }

    fn close_link(&mut self, index: usize) {
        self.replicas.close_link(index);
        (self.has_link_change, self.has_input) = (true, true);
    }

    /// Whether `peer` may be in the committed healthy set of a serving volume.
    fn is_retained(&self, peer: &Peer) -> bool {
        self.phase >= Phase::Reconciled && peer.role >= Role::Joining
    }

    fn has_waiting_request(&self) -> bool {
        self.log.entry_count() > 0
            || !self.reads.is_empty()
            || self.durability.has_waiter()
            || self.write_fence.has_waiting_change()
            || !self.queued_changes.is_empty()
            || self.durability.has_pending_sync()
    }

    fn find_wait_starts(&self, peer: &Peer, link: &LinkState) -> WaitStarts {
        let link_start = match link.is_open {
            true => link.pending_ping.map(|ping| ping.sent_at),
            false => Some(link.dialed_at),
        };
        // A full store holds its changes until it has space, and still serves reads.
        if peer.is_waiting_for_space() {
            return [link_start, None, None, None, None, None];
        }
        let write_start = (!link.unheld_frames.is_empty()).then_some(link.write_progress_at);
        let sync_start = (link.sync_requested > peer.durable).then_some(link.sync_progress_at);
        let backlog_start = link.timed_write.map(|(_, sent_at)| sent_at);
        let query_start = link.oldest_query_at.map(|start| start.max(link.query_progress_at));
        let [disk_start, queue_start] = [query_start, link.oldest_query_at]
            .map(|start| [write_start, sync_start, start].into_iter().flatten().min());
        let reads = self.iter_pending_queries(link.id);
        let reads = reads.filter(|query| matches!(query.owner, QueryOwner::Read { .. }));
        let read_start = reads.filter_map(|query| query.expected_at).min();
        let read_start = read_start.map(|start| start.max(link.query_progress_at));
        let client_start = sync_start.into_iter().chain(read_start).min();
        [link_start, write_start, backlog_start, disk_start, queue_start, client_start]
    }

    fn iter_pending_queries(&self, link: LinkId) -> impl Iterator<Item = &Query> {
        let queries = self.replicas.queries.values();
        queries.filter(move |query| query.link == link && query.reply.is_none())
    }

    fn find_query_wait_start(&self, link: LinkId) -> Option<Instant> {
        self.iter_pending_queries(link).filter_map(|query| query.expected_at).min()
    }

    fn sample_waits(&mut self, now: Instant, elapsed: Duration) {
        for index in 0..self.replicas.peers.len() {
            let link = self.replicas.peers[index].link.as_ref();
            let oldest_query_at = link.and_then(|link| self.find_query_wait_start(link.id));
            if let Some(link) = &mut self.replicas.peers[index].link {
                link.oldest_query_at = oldest_query_at;
            }
            let peer = &self.replicas.peers[index];
            let starts = peer.link.as_ref().map(|link| self.find_wait_starts(peer, link));
            if let (Some(link), Some(starts)) = (&mut self.replicas.peers[index].link, starts) {
                link.waits.advance(now, elapsed, starts);
                // In a takeover, clients wait for every query.
                let is_congested = self.phase == Phase::Serving
                    && is_recent(link.congested_progress_at, now, DEAD_TIMEOUT);
                link.waits.allowance =
                    if is_congested { CONGESTION_ALLOWANCE } else { Duration::ZERO };
            }
        }
        for index in 0..self.replicas.peers.len() {
            let peer = &self.replicas.peers[index];
            let others = self.replicas.peers.iter().filter(|other| other.disk != peer.disk);
            let links = others.filter_map(|other| match self.phase {
                Phase::Suspended | Phase::Reconciling => other.get_open_link(),
                _ => other.get_member_link(),
            });
            let other_waits: SmallVec<[_; 8]> = links.map(|link| link.waits).collect();
            let waits = match peer.get_open_link() {
                Some(link) => link.waits,
                // This wait continues across redials.
                None => {
                    let failed_at = peer.suspicion.as_ref().map(|suspicion| suspicion.since);
                    let start = failed_at.or(peer.link.as_ref().map(|link| link.dialed_at));
                    Waits::for_closed_link(now - start.unwrap_or(now))
                }
            };
            self.replicas.peers[index].detector.advance(elapsed, &waits, &other_waits);
        }
        if self.phase == Phase::Serving {
            let awaits_sync = self.durability.has_waiter();
            let clients =
                ClientActivity { has_recent_request: self.has_recent_request(now), awaits_sync };
            self.slow_replicas.judge_replicas(now, &mut self.replicas, clients);
        }
    }

    fn has_recent_request(&self, now: Instant) -> bool {
        is_recent(self.last_request_at, now, IDLE_PING_INTERVAL) || self.has_waiting_request()
    }

    /// An attempt ends at this timeout without a verdict, so it must outlast a sync of equally slow disks.
    fn get_dead_timeout(&self, peer: &Peer) -> Duration {
        let answers_pings = (peer.get_open_link())
            .is_some_and(|link| link.waits.get_stall(WaitKind::Link) < DEAD_TIMEOUT);
        // Idle members look prompt, and no request waits for the target of a rebuild.
        let is_dead = peer.detector.get_verdict().is_some_and(Verdict::is_dead)
            && !matches!((self.phase, peer.role), (Phase::Serving, Role::Target | Role::Learner));
        if answers_pings && !is_dead && !self.is_retained(peer) {
            SHARED_DELAY_TIMEOUT
        } else {
            DEAD_TIMEOUT
        }
    }

    /// The failure that the status shows. An eviction also needs the detector's verdict.
    fn diagnose_peer(&self, now: Instant, peer: &Peer) -> Option<Failure> {
        if peer.link.as_ref()?.is_stopping {
            return Some(Failure::Stopping);
        }
        if peer.link.as_ref()?.waits.find_longest() >= self.get_dead_timeout(peer) {
            return Some(Failure::Unresponsive);
        }
        if self.phase == Phase::Reconciling && self.is_blocked_by_full_disk(now, peer) {
            return Some(Failure::Full);
        }
        let link = peer.get_open_link().filter(|_| self.phase == Phase::Serving)?;
        let is_slow = match (peer.role, peer.detector.get_verdict()) {
            (Role::Target, _) => {
                let delays_writes = peer.held < self.log.committed_sequence()
                    && !self.durability.is_below_memory_limit(link.unheld_block_count);
                let is_late = |kind| link.waits.get_duration(kind) >= SLOW_TIMEOUT;
                link.unheld_block_count > self.limits.max_target_lag_block_count
                    || (delays_writes && (is_late(WaitKind::Write) || is_late(WaitKind::Backlog)))
            }
            (Role::Learner, _) => false,
            // A candidate stays out only if it would be evicted as a member.
            (Role::Candidate, verdict) => {
                verdict.is_some() && self.replicas.has_slow_eviction_quorum(|_| true)
            }
            (_, verdict) => {
                verdict.is_some() && (self.has_waiting_request() || link.latency.has_slow_link)
            }
        };
        if is_slow { Some(Failure::Slow) } else { peer.is_full.then_some(Failure::Full) }
    }

    /// Whether a reconciliation would finish sooner without `peer`, which waits for space.
    fn is_blocked_by_full_disk(&self, now: Instant, peer: &Peer) -> bool {
        let Some(link) = peer.get_open_link().filter(|_| peer.is_waiting_for_space()) else {
            return false;
        };
        let is_dispensable = peer.role == Role::Target
            || self.replicas.peers.iter().filter(|other| !other.is_full).count() >= 2;
        is_dispensable
            && self
                .find_query_wait_start(link.id)
                .is_some_and(|start| start + TAKEOVER_MEMBER_TIMEOUT <= now)
    }

    fn send_pings(&mut self, now: Instant, is_active: bool, suspected_at: Option<Instant>) {
        let interval = if is_active { ACTIVE_PING_INTERVAL } else { IDLE_PING_INTERVAL };
        // A round needs every answer, so further pings to the faster members would confirm nothing sooner.
        let may_start_round = self
            .replicas
            .iter_required()
            .filter_map(Peer::get_open_link)
            .all(|link| link.pending_ping.is_none());
        let is_copying = self.is_copying();
        for peer in &mut self.replicas.peers {
            let measures_queue = is_copying && (may_start_round || !peer.is_required());
            let is_compared = peer.is_required();
            let may_confirm = peer.is_required() && may_start_round;
            let link = peer.link.as_mut();
            let Some(link) = link.filter(|link| link.is_open && link.pending_ping.is_none()) else {
                continue;
            };
            let needs_confirmation =
                may_confirm && self.replicas.rounds.needs_ping(&link.rounds, peer.confirmed_round);
            // The answer tells a stalled disk from a stalled process.
            let is_stalled = link.waits.get_duration(WaitKind::Write) >= ACTIVE_CHECK_INTERVAL
                || (link.rounds.carried > peer.confirmed_round
                    && link.waits.get_duration(WaitKind::SyncOrRead) >= ACTIVE_CHECK_INTERVAL);
            let interval = match () {
                _ if measures_queue => link.get_copy_ping_interval().min(interval),
                _ if is_active && link.latency.is_awaited() => AWAITED_PING_INTERVAL,
                _ if is_stalled => ACTIVE_CHECK_INTERVAL,
                _ => interval,
            };
            let comparison = self.slow_replicas.comparison.needs_ping(link.answered_ping_at);
            let is_due = (comparison.filter(|_| is_compared))
                .unwrap_or(link.answered_ping_at + interval <= now)
                || Some(link.answered_ping_at) < suspected_at;
            if needs_confirmation || is_due {
                link.pending_ping =
                    Some(Ping { sent_at: now, round: self.replicas.rounds.close_round() });
                self.replicas.outbox.send_request(link.id, Request::Ping);
            }
        }
    }

    /// Asks members for a sync while another's disk is in doubt. An idle member has no wait that could
    /// show that it shares the stall. It also asks during a clone, whose own timeout is long.
    fn send_probes(&mut self, now: Instant) {
        for index in 0..self.replicas.peers.len() {
            let Some(link) = self.replicas.peers[index].get_member_link() else { continue };
            let is_stalled =
                |link: &LinkState| link.waits.get_duration(WaitKind::Disk) >= DEAD_TIMEOUT / 2;
            let needs_probe = |other: &Peer| {
                let since = other.suspicion.as_ref().map(|suspicion| suspicion.since);
                let is_accused =
                    other.detector.get_verdict().is_some_and(Verdict::needs_disk_probe);
                (is_accused && link.answered_probe_at < since)
                    || ((is_accused || other.get_open_link().is_some_and(is_stalled))
                        && !is_recent(link.answered_probe_at, now, DISK_PROBE_INTERVAL))
            };
            let disk = self.replicas.peers[index].disk;
            let is_due = self.jobs.is_cloning()
                && !is_recent(link.answered_probe_at, now, DISK_PROBE_INTERVAL);
            if link.pending_probe_at.is_none()
                && (is_due
                    || self
                        .replicas
                        .iter_required()
                        .filter(|other| other.disk != disk)
                        .any(needs_probe))
            {
                let id = link.id;
                self.replicas
                    .send_query(now, id, QueryOwner::Probe, |tag| StoreRequest::SyncAll { tag });
                if let Some(link) = &mut self.replicas.peers[index].link {
                    link.pending_probe_at = Some(now);
                }
            }
        }
    }

    fn report_failures(&mut self, now: Instant) {
        // A response may have ended a wait since the last check.
        self.sample_waits(now, Duration::ZERO);
        // Another member's sync may be what an eviction needs.
        let has_changed =
            self.reported_status.sole_durable_member != self.find_sole_durable_member();
        for index in 0..self.replicas.peers.len() {
            let peer = &self.replicas.peers[index];
            let Some(suspicion) = &peer.suspicion else { continue };
            if is_recent(suspicion.reported_at, now, STATUS_INTERVAL) && !has_changed {
                continue;
            }
            if peer.get_open_link().is_some() && self.diagnose_peer(now, peer).is_none() {
                self.replicas.peers[index].suspicion = None;
            } else if let Some(report) = self.build_failure_report(now, peer, suspicion) {
                self.report_status(now);
                self.replicas.outbox.send_report(report);
                if let Some(suspicion) = &mut self.replicas.peers[index].suspicion {
                    suspicion.reported_at = Some(now);
                }
            }
        }
    }

    fn build_failure_report(
        &self,
        now: Instant,
        peer: &Peer,
        suspicion: &Suspicion,
    ) -> Option<Report> {
        let (failure, needs_disk_probe) = match &suspicion.failure {
            Failure::Slow | Failure::Unresponsive => {
                let verdict = peer.detector.get_verdict()?;
                let failure = if verdict.is_dead() { Failure::Unresponsive } else { Failure::Slow };
                (failure, verdict.needs_disk_probe())
            }
            failure => (failure.clone(), false),
        };
        let delay = match failure {
            Failure::Disconnected if !self.has_waiting_request() => IDLE_EVICTION_DELAY,
            // Replicas that share a file system fill up together, and report it at different times.
            Failure::Full => SLOW_TIMEOUT,
            _ => Duration::ZERO,
        };
        if now < suspicion.since + delay {
            return None;
        }
        // When every node loses power, links close one by one. Requiring a later answer from the
        // survivors keeps all of them in the healthy set.
        let mut has_survivor = false;
        let mut responsive = Vec::new();
        for other in self.replicas.peers.iter().filter(|other| other.disk != peer.disk) {
            let Some(link) = other.get_member_link() else { continue };
            has_survivor = true;
            let is_usable = match &other.suspicion {
                Some(suspicion) if suspicion.failure != Failure::Full => false,
                _ => !other.is_full || failure != Failure::Full,
            };
            // A full store completes no sync of the changes that wait for space.
            let has_disk_progress = !needs_disk_probe
                || other.is_waiting_for_space()
                || link.answered_probe_at >= Some(suspicion.since);
            // A ping waits behind all writes of a congested link, so a much later write's progress also counts.
            let has_answered = link.answered_ping_at >= suspicion.since
                || (failure == Failure::Disconnected
                    && link.congested_progress_at
                        >= Some(suspicion.since + SURVIVOR_PROGRESS_DELAY));
            if is_usable && has_disk_progress && has_answered {
                responsive.push(other.disk);
            }
        }
        (!has_survivor || !responsive.is_empty()).then_some(Report::MemberFailed {
            disk: peer.disk,
            failure,
            responsive,
        })
    }
}
