//! One recording client.

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

use pipevol_checker::OperationId;
use pipevol_protocol::View;
use rand::rngs::SmallRng;

use super::group::{Phase, SharedState};
use super::{Recorder, RecorderError, WorkloadOptions};
use crate::transport::{POLL_INTERVAL, connect_with_timeout};
use crate::{ClientError, Command, Completion, Transport};

/// Bounds how long a paused server delays the end of a group. The client then tries again.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct Worker {
    pub recorder: Recorder,
    pub state: SharedState,
    pub uri: String,
    pub options: WorkloadOptions,
    pub random: SmallRng,
    pub outstanding: BTreeMap<OperationId, (Command, Instant)>,
}

impl Worker {
    pub fn run(mut self) {
        while self.get_phase() == Phase::Running {
            let result = self.run_connection();
            for id in std::mem::take(&mut self.outstanding).into_keys() {
                self.recorder.lock_checker().abandon(id);
            }
            match result {
                Ok(()) => {}
                Err(RecorderError::Client(
                    ClientError::Closed
                    | ClientError::Io(_)
                    | ClientError::Refused(_)
                    | ClientError::TimedOut(_),
                )) => thread::sleep(POLL_INTERVAL),
                Err(error) => {
                    let mut state = self.state.lock();
                    state.phase = Phase::Aborted;
                    state.failure.get_or_insert(error);
                }
            }
        }
    }

    fn get_phase(&self) -> Phase {
        self.state.lock().phase
    }

    fn run_connection(&mut self) -> Result<(), RecorderError> {
        let mut transport = connect_with_timeout(&self.uri, HANDSHAKE_TIMEOUT)?;
        self.send_requests(&mut *transport).inspect_err(|error| {
            let report = &mut self.state.lock().report;
            report.disconnect_count += 1;
            report.first_error.get_or_insert_with(|| error.to_string());
        })
    }

    fn send_requests(
        &mut self,
        transport: &mut dyn Transport<OperationId>,
    ) -> Result<(), RecorderError> {
        let queue_depth = self.options.queue_depth.div_ceil(self.options.connection_count);
        // The checker retains each failed mutation, so the client backs off after an error.
        let mut resumes_at = Instant::now();
        loop {
            let now = Instant::now();
            match self.get_phase() {
                Phase::Running if now >= resumes_at => {
                    while self.outstanding.len() < queue_depth {
                        let command = self.options.generate_command(&mut self.random);
                        let id = self.recorder.submit_command(transport, View::Head, command);
                        self.outstanding.insert(id, (command, now));
                    }
                }
                Phase::Running => {}
                Phase::Draining if !self.outstanding.is_empty() => {}
                Phase::Draining | Phase::Aborted => return Ok(()),
            }
            transport.transfer_data(POLL_INTERVAL)?;
            while let Some(completion) = transport.poll_completion()? {
                self.record_completion(&completion)?;
                if completion.result.is_err() {
                    resumes_at = now + POLL_INTERVAL;
                }
            }
            let timeout = self.options.reply_timeout;
            if let Some((&id, &(command, sent_at))) = self.outstanding.first_key_value()
                && now - sent_at > timeout
            {
                return Err(RecorderError::MissingReply { id, command, timeout });
            }
        }
    }

    fn record_completion(
        &mut self,
        completion: &Completion<OperationId>,
    ) -> Result<(), RecorderError> {
        self.recorder.record_completion(completion)?;
        let report = &mut self.state.lock().report;
        if let Some((_, sent_at)) = self.outstanding.remove(&completion.context) {
            report.max_latency = report.max_latency.max(sent_at.elapsed());
        }
        if let Err(error) = &completion.result {
            report.error_count += 1;
            report.first_error.get_or_insert_with(|| error.to_string());
        } else {
            report.success_count += 1;
        }
        Ok(())
    }
}
