//! Starts, observes and stops the recording clients of one export.

use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::worker::Worker;
use super::{Recorder, RecorderError, WorkloadOptions};
use crate::transport::POLL_INTERVAL;

/// Failed requests and disconnects are only counted, because some faults allow them.
#[derive(Clone, Debug, Default)]
pub struct GroupReport {
    pub success_count: u64,
    pub error_count: u64,
    pub disconnect_count: u64,
    /// Describes the first failed request or disconnect.
    pub first_error: Option<String>,
    pub max_latency: Duration,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Phase {
    #[default]
    Running,
    Draining,
    Aborted,
}

#[derive(Default)]
pub(super) struct GroupState {
    pub phase: Phase,
    pub report: GroupReport,
    pub failure: Option<RecorderError>,
}

#[derive(Clone, Default)]
pub(super) struct SharedState(Arc<Mutex<GroupState>>);

impl SharedState {
    pub fn lock(&self) -> MutexGuard<'_, GroupState> {
        self.0.lock().expect("a client thread panicked")
    }
}

/// Dropping the group closes its connections and abandons its outstanding requests.
pub struct ClientGroup {
    state: SharedState,
    threads: Vec<JoinHandle<()>>,
    reply_timeout: Duration,
}

impl ClientGroup {
    pub(super) fn start(recorder: &Recorder, uri: &str, options: WorkloadOptions) -> Self {
        let state = SharedState::default();
        let mut seeds = SmallRng::seed_from_u64(options.seed);
        let spawn_worker = |_| {
            let worker = Worker {
                recorder: recorder.clone(),
                state: state.clone(),
                uri: uri.to_owned(),
                options,
                random: SmallRng::from_rng(&mut seeds),
                outstanding: Default::default(),
            };
            thread::spawn(|| worker.run())
        };
        let threads = (0..options.connection_count).map(spawn_worker).collect();
        Self { state, threads, reply_timeout: options.reply_timeout }
    }

    pub fn get_report(&self) -> GroupReport {
        self.state.lock().report.clone()
    }

    /// Waits until `request_count` more requests have succeeded, for at most the reply timeout.
    pub fn wait_for_progress(&self, request_count: u64) -> Result<(), RecorderError> {
        let (started_at, timeout) = (Instant::now(), self.reply_timeout);
        let expected_count = self.get_report().success_count + request_count;
        while self.take_result()?.success_count < expected_count {
            if started_at.elapsed() > timeout {
                return Err(RecorderError::NoProgress { request_count, timeout });
            }
            thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    /// Sends no more requests, and waits for the replies to those that are outstanding.
    pub fn stop(mut self) -> Result<GroupReport, RecorderError> {
        self.join_threads(Phase::Draining).expect("a client thread panicked");
        self.take_result()
    }

    /// As dropping the group, but returns what the clients found.
    pub fn abort(mut self) -> Result<GroupReport, RecorderError> {
        self.join_threads(Phase::Aborted).expect("a client thread panicked");
        self.take_result()
    }

    fn take_result(&self) -> Result<GroupReport, RecorderError> {
        let mut state = self.state.lock();
        state.failure.take().map_or_else(|| Ok(state.report.clone()), Err)
    }

    fn join_threads(&mut self, phase: Phase) -> thread::Result<()> {
        self.state.lock().phase = phase;
        self.threads.drain(..).try_for_each(JoinHandle::join)
    }
}

impl Drop for ClientGroup {
    fn drop(&mut self) {
        // A panic has already printed its message, and a second one here could abort the process.
        let _ = self.join_threads(Phase::Aborted);
    }
}
