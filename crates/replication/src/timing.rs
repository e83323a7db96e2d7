//! Timeouts of the replication protocol. None of them affects safety.

use std::time::Duration;

/// A member is slow when requests have waited this long for it alone, and it has sent nothing meanwhile.
pub(crate) const SILENCE_TIMEOUT: Duration = Duration::from_millis(70);
/// The same for a member that still sends, but completes no write or answers no ping.
pub const SLOW_TIMEOUT: Duration = Duration::from_millis(400);
/// The same for a sync that a client awaits.
pub(crate) const SLOW_SYNC_TIMEOUT: Duration = Duration::from_secs(1);
/// The same for one write of a member that completes others. Load alone queues writes for longer than
/// [`SLOW_TIMEOUT`], and always at the slowest member.
pub(crate) const BACKLOG_TIMEOUT: Duration = Duration::from_secs(2);
/// These replace [`SLOW_TIMEOUT`] and [`SLOW_SYNC_TIMEOUT`] while the member's node lacks CPU time.
pub(crate) const CPU_SHORTAGE_TIMEOUT: Duration = Duration::from_secs(1);
pub(crate) const CPU_SHORTAGE_SYNC_TIMEOUT: Duration = Duration::from_secs(4);
/// A replica is dead when its pending I/O has made no progress for this long.
pub const DEAD_TIMEOUT: Duration = Duration::from_secs(5);
/// Replaces [`DEAD_TIMEOUT`] for the disk of a replica that is not serving yet, unless its peers are prompt.
pub(crate) const SHARED_DELAY_TIMEOUT: Duration = Duration::from_secs(30);
/// Extends [`DEAD_TIMEOUT`] for a ping, sync or query while the replica completes writes through a long
/// queue in its link or its device. It never delays the eviction of a member for a ping, sync or read.
pub(crate) const CONGESTION_ALLOWANCE: Duration = Duration::from_secs(20);
/// How long a write may wait for space ahead of a trim. It leaves the time to evict the full member.
pub(crate) const BLOCKED_WRITE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a change may wait for space if no trim follows it. A node releases its reserve file sooner.
pub(crate) const BLOCKED_CHANGE_TIMEOUT: Duration = Duration::from_secs(3);
/// Precedes [`DEAD_TIMEOUT`] for a clone, whose cost grows with the store.
pub(crate) const CLONE_TIMEOUT: Duration = Duration::from_secs(120);
/// A replica closes its link to the source of a copy if none of its reads is answered for this long.
pub(crate) const FETCH_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a disconnected member may take to return, if no request waits for it.
pub(crate) const IDLE_EVICTION_DELAY: Duration = Duration::from_secs(1);
/// How long a replica that is about to stop serves while its eviction is committed.
pub(crate) const DEPARTURE_TIMEOUT: Duration = Duration::from_secs(2);
/// Progress that arrives this long after a member's disconnect shows that its sender has survived it.
pub(crate) const SURVIVOR_PROGRESS_DELAY: Duration = Duration::from_secs(1);

pub(crate) const ACTIVE_CHECK_INTERVAL: Duration = Duration::from_millis(50);
pub(crate) const ACTIVE_PING_INTERVAL: Duration = Duration::from_millis(200);
/// The interval of the checks and of the pings while requests wait for one replica alone.
pub(crate) const AWAITED_CHECK_INTERVAL: Duration = Duration::from_millis(8);
pub(crate) const AWAITED_PING_INTERVAL: Duration = Duration::from_millis(20);
/// During a copy, pings measure the queues of its links for the budget.
pub(crate) const COPY_PING_INTERVAL: Duration = Duration::from_millis(2);
/// That interval is at least this multiple of the latest ping's delay, so that overloaded hosts get fewer pings.
pub(crate) const COPY_PING_DELAY_FACTOR: u32 = 4;
pub(crate) const IDLE_PING_INTERVAL: Duration = Duration::from_secs(2);
pub(crate) const DISK_PROBE_INTERVAL: Duration = Duration::from_secs(1);
pub(crate) const MIN_REDIAL_INTERVAL: Duration = Duration::from_millis(20);
pub(crate) const MAX_REDIAL_INTERVAL: Duration = Duration::from_millis(500);
pub(crate) const STATUS_INTERVAL: Duration = Duration::from_millis(200);

/// How long a takeover waits for an unreached member before it may evict that member.
pub(crate) const TAKEOVER_MEMBER_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a takeover waits for the first answer of a replica outside the healthy set.
pub(crate) const TAKEOVER_STALE_TIMEOUT: Duration = Duration::from_millis(500);

/// The exponential backoff of redials and commits.
pub(crate) fn compute_retry_delay(failure_count: u32) -> Duration {
    (MIN_REDIAL_INTERVAL * (1 << failure_count.min(8))).min(MAX_REDIAL_INTERVAL)
}
