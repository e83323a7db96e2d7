//! Judges the replicas of one shard by their excess latency, and remembers which have been slow.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use pipevol_protocol::{DiskId, Slowness, SlownessCause};

use super::distance::{Distance, RackDistances};
use super::excess_latency::{CheckInput, ExcessLatency, Latencies, Symptom, select_reference};
use super::failure_detector::{Verdict, WaitKind};
use super::health::is_recent;
use super::link_comparison::LinkComparison;
use super::peer::{LinkState, Peer, Role};
use super::replica_set::ReplicaSet;
use crate::timing::{SILENCE_TIMEOUT, SLOW_TIMEOUT};

/// A learner must be prompt for this long. Each further incident multiplies it by four: up to 8 s, and up
/// to 32 s after a second eviction.
const MIN_PROBATION: Duration = Duration::from_millis(500);
/// The count of incidents restarts after this time without one.
const INCIDENT_LIFETIME: Duration = Duration::from_secs(60);
/// After a silence that ended by itself, the next short one is tolerated if it comes within this range of time.
const RARE_SILENCE_INTERVALS: std::ops::Range<Duration> =
    Duration::from_secs(10)..Duration::from_secs(600);
/// The manager accepts a slow member again only once it has marked that member's disk as slow.
const ACCEPTANCE_LIFETIME: Duration = Duration::from_secs(10);
/// Longer than the interval of a node's heartbeats, so that the manager sees it.
const SLOWNESS_LIFETIME: Duration = Duration::from_secs(3);

/// A node that has lacked CPU time pauses again for this long, and each pause precedes its report.
const CPU_SHORTAGE_LIFETIME: Duration = Duration::from_secs(30);

/// The machine's cores are oversubscribed while the checks run this late on average. Any thread can then wait far
/// longer than another has yet, so a short silence is tolerated.
const MAX_MEAN_CHECK_DELAY: Duration = Duration::from_micros(600);
/// One long delay must not decide that mean, which follows about this many checks.
const MAX_COUNTED_CHECK_DELAY: Duration = Duration::from_millis(4);
const AVERAGED_CHECK_COUNT: u32 = 32;

/// What a shard remembers about a replica across its links.
#[derive(Clone, Copy, Default)]
pub(super) struct SlowHistory {
    /// It was evicted as slow, and has not joined since.
    pub needs_probation: bool,
    /// It has failed to keep up with the writes alone, so slowing them for its rebuild would not help.
    pub is_outpaced: bool,
    /// When the manager last accepted its slowness while it was no member.
    accepted_at: Option<Instant>,
    /// The times that it has exceeded a limit, and had caught up since the previous one.
    incident_count: u32,
    has_open_incident: bool,
    /// During those incidents.
    pub eviction_count: u32,
    last_symptom_at: Option<Instant>,
    cpu_shortage_at: Option<Instant>,
    short_silence_at: Option<Instant>,
    slowness: Option<(Slowness, Instant)>,
    pub distance: Distance,
}

impl SlowHistory {
    pub fn get_probation(&self) -> Duration {
        let max_exponent = if self.eviction_count > 1 { 3 } else { 2 };
        MIN_PROBATION * 4u32.pow(self.incident_count.saturating_sub(1).min(max_exponent))
    }

    pub fn has_recent_symptom(&self, now: Instant) -> bool {
        is_recent(self.last_symptom_at, now, self.get_probation())
    }

    pub fn has_recent_cpu_shortage(&self, now: Instant) -> bool {
        is_recent(self.cpu_shortage_at, now, CPU_SHORTAGE_LIFETIME)
    }

    /// A shortage may explain the earlier incidents, so they do not extend the probation.
    fn record_cpu_shortage(&mut self, now: Instant, latency: &ExcessLatency) {
        if latency.lacks_cpu() {
            self.cpu_shortage_at = Some(now);
            (self.incident_count, self.eviction_count) = (0, 0);
        }
    }

    /// The value changes only with its cause or its power of two, since each change is a report.
    pub fn record_slowness(&mut self, now: Instant, cause: SlownessCause, excess: Duration) {
        let measured = Slowness { cause, excess_latency_us: (excess.as_micros() as u64).max(1) };
        let previous = self.get_slowness(now).filter(|previous| {
            previous.cause == cause
                && previous.excess_latency_us.ilog2() >= measured.excess_latency_us.ilog2()
        });
        self.slowness = Some((previous.unwrap_or(measured), now));
    }

    pub fn get_slowness(&self, now: Instant) -> Option<Slowness> {
        self.slowness.filter(|(_, time)| now < *time + SLOWNESS_LIFETIME).map(|(value, _)| value)
    }

    fn record_symptom(&mut self, now: Instant) {
        if !is_recent(self.last_symptom_at.replace(now), now, INCIDENT_LIFETIME) {
            (self.incident_count, self.eviction_count) = (0, 0);
        }
        let is_new = !std::mem::replace(&mut self.has_open_incident, true);
        self.incident_count = self.incident_count.saturating_add(u32::from(is_new));
    }
}

/// What the shard's clients are doing at a check.
#[derive(Clone, Copy)]
pub(super) struct ClientActivity {
    pub has_recent_request: bool,
    pub awaits_sync: bool,
}

#[derive(Default)]
pub(super) struct SlowReplicas {
    histories: BTreeMap<DiskId, SlowHistory>,
    rack_distances: RackDistances,
    pub comparison: LinkComparison,
    /// The end of the last delay of this process.
    resumed_at: Option<Instant>,
    mean_check_delay: Duration,
}

fn iter_other_members(peers: &[Peer], disk: DiskId) -> impl Iterator<Item = (&Peer, &LinkState)> {
    let others = peers.iter().filter(move |other| other.disk != disk);
    others.filter_map(|other| Some((other, other.get_member_link()?)))
}

fn find_reference(now: Instant, peers: &[Peer], disk: DiskId) -> Option<Latencies> {
    let select = |get_latency: &dyn Fn(&LinkState) -> Duration| {
        let latencies = iter_other_members(peers, disk).map(|(_, link)| get_latency(link));
        select_reference(latencies, Duration::lt)
    };
    let get_disk_wait = |link: &LinkState| link.waits.get_duration(WaitKind::DiskQueue);
    let get_ping_wait = |link: &LinkState| now - link.pending_ping.map_or(now, |ping| ping.sent_at);
    Some(Latencies {
        ping: select(&|link| link.latency.latencies.ping.max(get_ping_wait(link)))?,
        standing_ping: select(&|link| link.latency.latencies.standing_ping)?,
        write: select(&|link| link.latency.latencies.write.max(get_disk_wait(link)))?,
        sync: select(&|link| link.latency.latencies.sync.max(get_disk_wait(link)))?,
        peak: select(&|link| link.latency.latencies.peak)?,
    })
}

/// Runs after each batch of inputs.
pub(super) fn record_lags(now: Instant, peers: &mut [Peer]) {
    for index in 0..peers.len() {
        let Peer { disk, role, held, durable, .. } = peers[index];
        let others = || iter_other_members(peers, disk).map(|(other, _)| other);
        let other_held = select_reference(others().map(|other| other.held), |a, b| a > b);
        let other_durable = select_reference(others().map(|other| other.durable), |a, b| a > b);
        let pending_ping = peers[index].link.as_ref().and_then(|link| link.pending_ping);
        let is_ping_awaited = pending_ping.is_some_and(|ping| {
            let times =
                iter_other_members(peers, disk).map(|(_, link)| link.latency.last_response_at);
            // A learner is in no confirmation round, so the members may have no ping at the same time.
            role == Role::Learner || select_reference(times, |a, b| a > b) > Some(ping.sent_at)
        });
        let is_measured = role >= Role::Learner && !peers[index].is_waiting_for_space();
        let Some(link) = &mut peers[index].link else { continue };
        if is_ping_awaited {
            link.latency.ping_awaited_since.get_or_insert(now);
        }
        if let Some((other_held, other_durable)) =
            other_held.zip(other_durable).filter(|_| is_measured)
        {
            link.latency.writes.record_sequences(now, held, other_held);
            link.latency.syncs.record_sequences(
                now,
                durable,
                other_durable.min(link.sync_requested),
            );
        } else {
            (link.latency.writes, link.latency.syncs) = Default::default();
        }
    }
}

/// Whether the shard may do without `peer` because it is slow.
pub(super) fn is_dispensable(replicas: &ReplicaSet, peer: &Peer) -> bool {
    replicas.has_slow_eviction_quorum(|other| other.disk != peer.disk)
        && !replicas.outbox.policy.accepted_slow_replicas.contains(&peer.disk)
}

impl SlowReplicas {
    pub fn new(rack_distances: RackDistances) -> Self {
        Self { rack_distances, ..Self::default() }
    }

    pub fn get_history(&self, disk: DiskId) -> SlowHistory {
        self.histories.get(&disk).copied().unwrap_or_default()
    }

    pub fn get_history_mut(&mut self, disk: DiskId) -> &mut SlowHistory {
        self.histories.entry(disk).or_default()
    }

    pub fn end_probation(&mut self, disk: DiskId) {
        if let Some(history) = self.histories.get_mut(&disk) {
            (history.needs_probation, history.is_outpaced) = (false, false);
        }
    }

    /// A check runs `delay` after its deadline, and `elapsed` after the previous one.
    pub fn record_check(
        &mut self,
        now: Instant,
        replicas: &mut ReplicaSet,
        elapsed: Duration,
        delay: Duration,
    ) {
        if delay >= SILENCE_TIMEOUT / 3 {
            self.resumed_at = Some(now);
        }
        self.mean_check_delay = (self.mean_check_delay * (AVERAGED_CHECK_COUNT - 1)
            + delay.min(MAX_COUNTED_CHECK_DELAY))
            / AVERAGED_CHECK_COUNT;
        for link in replicas.peers.iter_mut().filter_map(|peer| peer.link.as_mut()) {
            link.latency.decay_peak(elapsed);
            link.latency.record_peak(delay);
        }
    }

    /// Sets the slow verdict of each replica.
    pub fn judge_replicas(
        &mut self,
        now: Instant,
        replicas: &mut ReplicaSet,
        clients: ClientActivity,
    ) {
        for index in 0..replicas.peers.len() {
            let peer = &replicas.peers[index];
            let mut is_accepted =
                replicas.outbox.policy.accepted_slow_replicas.contains(&peer.disk);
            if is_accepted && peer.role != Role::Member {
                self.get_history_mut(peer.disk).accepted_at = Some(now);
            }
            is_accepted |=
                is_recent(self.get_history(peer.disk).accepted_at, now, ACCEPTANCE_LIFETIME);
            let reference = find_reference(now, &replicas.peers, peer.disk);
            let is_dispensable = is_dispensable(replicas, peer) && !is_accepted;
            let peer = &mut replicas.peers[index];
            let (disk, is_learner) = (peer.disk, peer.role == Role::Learner);
            let link = peer.link.as_mut().filter(|link| link.is_open && peer.role >= Role::Learner);
            peer.detector.slow_verdict = None;
            let Some(link) = link else { continue };
            let Some(reference) = reference else {
                link.latency.reset_late_pings();
                (link.latency.symptom, link.latency.excess) = Default::default();
                continue;
            };
            let is_marked = replicas.outbox.policy.slow_links.contains(&disk);
            let history = self.histories.entry(disk).or_default();
            let rack = replicas.outbox.policy.copies.find_rack(disk).zip(link.min_round_trip);
            let rack_distance = rack.map_or(Duration::MAX, |(rack, round_trip)| {
                self.rack_distances.record_link(now, rack, peer.address, round_trip)
            });
            let distance = history.distance.update_estimate(
                now,
                link.min_round_trip,
                is_marked,
                reference.ping,
            );
            link.latency.distance = distance.map(|distance| distance.min(rack_distance));
            history.record_cpu_shortage(now, &link.latency);
            let short_silence_at = history.short_silence_at;
            let input = CheckInput {
                now,
                punctual_since: self.resumed_at.unwrap_or(link.dialed_at),
                pending_ping_at: link.pending_ping.map(|ping| ping.sent_at),
                write_progress_at: link.write_progress_at,
                reference,
                tolerates_short_silence: !(is_dispensable || is_learner)
                    || self.mean_check_delay > MAX_MEAN_CHECK_DELAY
                    || history.has_recent_cpu_shortage(now)
                    || short_silence_at
                        .is_some_and(|at| RARE_SILENCE_INTERVALS.contains(&(now - at))),
                is_sync_awaited: clients.awaits_sync || is_learner,
            };
            let latency = &mut link.latency;
            let (was_silent, previous_silence) = (latency.is_silent, latency.excess.silence);
            latency.run_check(&input);
            if !(clients.has_recent_request || is_learner) {
                latency.reset_late_pings();
            }
            if was_silent && !latency.is_silent {
                history.short_silence_at = (previous_silence < SLOW_TIMEOUT).then_some(now);
            }
            let Some(symptom) = latency.symptom else {
                history.has_open_incident &= latency.excess.write >= SILENCE_TIMEOUT;
                // The member stays. If the delay lasts, the manager moves it, which keeps every copy.
                if let Some(delay) = latency.find_standing_delay(&reference)
                    && latency.is_cpu_saturated()
                    && clients.has_recent_request
                {
                    history.record_slowness(now, SlownessCause::Cpu, delay);
                }
                continue;
            };
            history.record_symptom(now);
            let is_cpu_shortage = latency.lacks_cpu() && symptom.may_be_cpu_shortage();
            let cause = if is_cpu_shortage { SlownessCause::Cpu } else { symptom.get_cause() };
            history.record_slowness(now, cause, latency.excess.find_longest());
            // A member that must stay is only marked, unless its requests make no progress. The status then names it.
            let is_stalled =
                !is_accepted && matches!(symptom, Symptom::Silence | Symptom::WriteStall);
            peer.detector.slow_verdict =
                (is_dispensable || is_stalled).then_some(match symptom.get_cause() {
                    SlownessCause::Link | SlownessCause::Cpu => Verdict::SlowLink,
                    SlownessCause::Disk => Verdict::SlowDisk,
                });
        }
    }
}
