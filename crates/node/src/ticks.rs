//! Aligns a daemon's periodic timers, so that those of all its volumes and disks share one wake-up.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use tokio::time::Sleep;

/// Each process has its own, so that the daemons of one machine do not wake together.
static FIRST_TICK: LazyLock<Instant> = LazyLock::new(Instant::now);

/// The first multiple of `interval` after `now`.
pub fn find_next_tick(now: Instant, interval: Duration) -> Instant {
    let count = now.duration_since(*FIRST_TICK).as_nanos() / interval.as_nanos() + 1;
    *FIRST_TICK + Duration::from_nanos_u128(count * interval.as_nanos())
}

pub fn sleep_until_tick(interval: Duration) -> Sleep {
    tokio::time::sleep_until(find_next_tick(Instant::now(), interval).into())
}
