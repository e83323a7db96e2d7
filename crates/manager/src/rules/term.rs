//! The settings and the clocks of one term of leadership.

use std::time::{Duration, Instant};

use pipevol_api::{ManagerPolicy, MasterKeys, RecordKey};
use pipevol_protocol::ClusterId;

/// The period of the checks that depend only on time.
pub const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct ManagerOptions {
    pub cluster_id: ClusterId,
    /// The name of this manager's node.
    pub name: String,
    /// Not 0, and different for each `Manager` of a cluster.
    pub term: u64,
    pub policy: ManagerPolicy,
    /// The wall clock at creation. It is used for timestamps and the age of tombstones.
    pub unix_time_ms: u64,
    pub record_key: RecordKey,
    pub master_keys: MasterKeys,
    /// The previous leader had [checked](super::Manager::are_records_checked) the records, and the store cannot
    /// have been replaced since.
    pub are_records_checked: bool,
}

pub struct Term {
    options: ManagerOptions,
    /// An instant, and the Unix time in milliseconds at that instant.
    wall_clock: (Instant, u64),
    swept_at: Instant,
}

impl Term {
    pub fn new(options: ManagerOptions, now: Instant) -> Self {
        Self { wall_clock: (now, options.unix_time_ms), options, swept_at: now }
    }

    pub fn get_options(&self) -> &ManagerOptions {
        &self.options
    }

    pub fn get_policy(&self) -> &ManagerPolicy {
        &self.options.policy
    }

    pub fn get_record_key(&self) -> &RecordKey {
        &self.options.record_key
    }

    /// When the latest sweep started.
    pub fn get_sweep_time(&self) -> Instant {
        self.swept_at
    }

    /// Starts a sweep if one is due, and returns how late it is.
    pub fn poll_sweep(&mut self, now: Instant) -> Option<Duration> {
        let delay = now.checked_duration_since(self.swept_at + SWEEP_INTERVAL)?;
        self.swept_at = now;
        Some(delay)
    }

    pub fn set_wall_clock(&mut self, now: Instant, unix_time_ms: u64) {
        self.wall_clock = (now, unix_time_ms);
    }

    pub fn get_unix_time_ms(&self, now: Instant) -> u64 {
        let (instant, unix_time_ms) = self.wall_clock;
        let [later_ms, earlier_ms] =
            [now.saturating_duration_since(instant), instant.saturating_duration_since(now)]
                .map(|time| time.as_millis() as u64);
        (unix_time_ms + later_ms).saturating_sub(earlier_ms)
    }

    pub fn get_node_timeout(&self) -> Duration {
        Duration::from_millis(self.options.policy.node_timeout_ms)
    }

    pub fn get_replacement_grace(&self) -> Duration {
        Duration::from_millis(self.options.policy.replacement_grace_ms)
    }
}
