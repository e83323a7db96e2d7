//! Decides whether a replica is dead, by comparing its delays with those of its peers.
//!
//! The shard samples each replica's waits at every check, so a request costs nothing here. A delay
//! counts against a replica only while its peers are prompt, and only while this process runs on time.
//! See journal/eviction-decision.md. [`super::excess_latency`] decides whether it is slow.

use std::time::{Duration, Instant};

use crate::timing::{ACTIVE_CHECK_INTERVAL, DEAD_TIMEOUT, TAKEOVER_MEMBER_TIMEOUT};

/// A peer is prompt while its own wait is below a rule's timeout divided by this.
const PROMPTNESS_DIVISOR: u32 = 4;

#[derive(Clone, Copy)]
pub(super) enum WaitKind {
    /// For a connection to open, or for the answer to a ping.
    Link,
    /// For any progress of the pending writes.
    Write,
    /// For one sampled write, which includes the queue in front of it.
    Backlog,
    /// For any progress of the pending writes, of the pending sync or of the oldest query.
    Disk,
    /// As `Disk`, but a query's wait includes the queries in front of it.
    DiskQueue,
    /// As `Disk`, but only for what a client awaits: the pending sync or a read.
    SyncOrRead,
}

/// When each wait began, indexed by [`WaitKind`].
pub(super) type WaitStarts = [Option<Instant>; 6];

/// In ascending order of precedence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Verdict {
    SlowDisk,
    SlowLink,
    /// A takeover need not wait for it.
    LateLink,
    DeadDisk,
    DeadLink,
}

impl Verdict {
    pub fn is_dead(self) -> bool {
        self >= Self::DeadDisk
    }

    /// Whether the members that stay must first complete a sync. Otherwise a ping is enough.
    pub fn needs_disk_probe(self) -> bool {
        matches!(self, Self::SlowDisk | Self::DeadDisk)
    }
}

/// `verdict` applies after a wait of `timeout`, during all of which the peers were prompt in `wait`
/// and in `peer_wait`.
struct Rule {
    wait: WaitKind,
    peer_wait: WaitKind,
    timeout: Duration,
    verdict: Verdict,
}

const RULES: [Rule; 4] = {
    use WaitKind::*;
    [
        Rule {
            wait: Link,
            peer_wait: Link,
            timeout: TAKEOVER_MEMBER_TIMEOUT,
            verdict: Verdict::LateLink,
        },
        Rule { wait: Link, peer_wait: Link, timeout: DEAD_TIMEOUT, verdict: Verdict::DeadLink },
        Rule {
            wait: Disk,
            peer_wait: DiskQueue,
            timeout: DEAD_TIMEOUT,
            verdict: Verdict::DeadDisk,
        },
        Rule {
            wait: SyncOrRead,
            peer_wait: DiskQueue,
            timeout: DEAD_TIMEOUT,
            verdict: Verdict::DeadDisk,
        },
    ]
};

/// The lengths of one replica's current waits, without the time for which the checks were overdue.
#[derive(Clone, Copy, Default)]
pub(super) struct Waits {
    durations: [Duration; 6],
    /// The part of each wait that congestion explains, and that is no sign of a dead replica.
    pub allowance: Duration,
}

impl Waits {
    pub fn for_closed_link(duration: Duration) -> Self {
        let mut waits = Self::default();
        waits.durations[WaitKind::Link as usize] = duration;
        waits
    }

    pub fn get_duration(&self, kind: WaitKind) -> Duration {
        self.durations[kind as usize]
    }

    /// The wait without its `allowance`.
    pub fn get_stall(&self, kind: WaitKind) -> Duration {
        self.get_duration(kind).saturating_sub(self.allowance)
    }

    pub fn find_longest(&self) -> Duration {
        self.get_stall(WaitKind::Link).max(self.get_stall(WaitKind::Disk))
    }

    /// `elapsed` has passed since the previous call.
    pub fn advance(&mut self, now: Instant, elapsed: Duration, starts: WaitStarts) {
        for (wait, start) in self.durations.iter_mut().zip(starts) {
            *wait = (*wait + elapsed).min(now - start.unwrap_or(now));
        }
    }
}

/// The delays of one replica that its peers do not share.
#[derive(Default)]
pub(super) struct FailureDetector {
    /// For each rule.
    delays: [Duration; RULES.len()],
    /// Set by [`super::slow_replicas::SlowReplicas::judge_replicas`].
    pub slow_verdict: Option<Verdict>,
    /// See [`Waits::allowance`].
    allowance: Duration,
}

impl FailureDetector {
    /// `peers` are the waits of the connected replicas that would remain without this one.
    pub fn advance(&mut self, elapsed: Duration, own: &Waits, peers: &[Waits]) {
        self.allowance = own.allowance;
        for (rule, delay) in RULES.iter().zip(&mut self.delays) {
            let is_prompt = |peer: &Waits| {
                let wait = peer.get_duration(rule.peer_wait).max(peer.get_duration(rule.wait));
                wait < rule.timeout / PROMPTNESS_DIVISOR
            };
            *delay = match peers.iter().any(is_prompt) {
                true => (*delay + elapsed).min(own.get_duration(rule.wait)),
                false => Duration::ZERO,
            };
        }
    }

    pub fn get_verdict(&self) -> Option<Verdict> {
        let expired = RULES.iter().zip(self.delays).filter(|(rule, delay)| {
            // Only `Disk` includes background queries. A client's request can need several of the other
            // waits in sequence, so an allowance for those would let it time out beside a prompt peer.
            let has_allowance = matches!(rule.wait, WaitKind::Disk);
            let allowance = if has_allowance { self.allowance } else { Duration::ZERO };
            *delay >= rule.timeout + allowance
        });
        expired.map(|(rule, _)| rule.verdict).max().or(self.slow_verdict)
    }
}

/// The timer of a shard's periodic checks.
#[derive(Default)]
pub(super) struct CheckTimer {
    started_at: Option<Instant>,
    deadline: Option<Instant>,
}

impl CheckTimer {
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.deadline
    }

    pub fn get_delay(&self, now: Instant) -> Duration {
        now - self.deadline.unwrap_or(now)
    }

    /// Schedules a check within `interval`.
    pub fn schedule_check(&mut self, now: Instant, interval: Duration) {
        self.started_at.get_or_insert(now);
        self.deadline = Some(self.deadline.map_or(now + interval, |at| at.min(now + interval)));
    }

    /// If a check is due, returns the time since the previous one. A longer delay of this process than
    /// one interval is left out, because it has neither sent requests nor read responses meanwhile.
    pub fn poll_check(&mut self, now: Instant) -> Option<Duration> {
        let deadline = self.deadline.take_if(|deadline| *deadline <= now)?;
        Some(now.min(deadline + ACTIVE_CHECK_INTERVAL) - self.started_at.replace(now)?)
    }
}
