//! Drives one connection.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::addresses::AddressGenerator;
use super::report::Measurements;
use super::verifier::Verifier;
use super::{Durability, LoadError, LoadOptions};
use crate::transport::{POLL_INTERVAL, REPLY_TIMEOUT};
use crate::{ClientError, Command, CommandKind, Completion, Transport};

const FLUSH_QUEUE_DEPTH: usize = 256;
const PREFETCHED_OFFSET_COUNT: usize = 16;
/// An open loop that is behind generates no data beyond this many unsent bytes. Filling its whole queue
/// first would leave the server idle for about a millisecond, and prolong the backlog.
const MAX_UNSENT_BYTES: usize = 256 << 10;
/// A schedule with shorter intervals is polled. The kernel would end each sleep 50 µs late, and can then queue the
/// thread behind another one for milliseconds, which would count as the server's latency.
const MIN_SLEEP_INTERVAL: Duration = Duration::from_micros(8);
/// Such a schedule sends its requests once in this time, so that they share a system call.
const POLLED_SEND_INTERVAL: Duration = Duration::from_micros(30);

/// What the workers of one run share.
pub(super) struct Run<'a> {
    pub options: LoadOptions,
    pub verifier: &'a Verifier,
    pub started_at: Instant,
    pub measured_interval: Range<Instant>,
    /// Completed reads and writes, for progress reports.
    pub request_count: AtomicU64,
    pub is_cancelled: AtomicBool,
}

impl Run<'_> {
    /// No request is sent after this time.
    pub fn get_end_time(&self) -> Instant {
        self.measured_interval.end + self.options.cooldown
    }
}

#[derive(Clone, Copy)]
pub(super) struct RequestContext {
    scheduled_at: Instant,
    min_version: u32,
}

/// The send times of an open loop: this connection's share of evenly spaced instants.
struct Schedule {
    started_at: Instant,
    rate: u64,
    next_index: u64,
    index_step: u64,
}

impl Schedule {
    fn get_next_time(&self) -> Instant {
        let nanoseconds = self.next_index % self.rate * 1_000_000_000 / self.rate;
        self.started_at + Duration::new(self.next_index / self.rate, nanoseconds as u32)
    }

    fn is_polled(&self) -> bool {
        Duration::from_secs(self.index_step).div_f64(self.rate as f64) < MIN_SLEEP_INTERVAL
    }

    fn count_overdue(&self, now: Instant) -> u64 {
        let delay = now.saturating_duration_since(self.get_next_time());
        (delay.as_secs_f64() * self.rate as f64) as u64 / self.index_step
    }
}

pub(super) struct Worker<'a> {
    run: &'a Run<'a>,
    transport: Box<dyn Transport<RequestContext>>,
    queue_depth: usize,
    schedule: Option<Schedule>,
    /// `None` on the flush connection.
    addresses: Option<AddressGenerator>,
    next_offsets: VecDeque<u64>,
    random: SmallRng,
    measurements: Measurements,
}

impl<'a> Worker<'a> {
    /// The index after those of the data connections is the flush connection.
    pub fn new(
        run: &'a Run<'a>,
        index: usize,
        transport: Box<dyn Transport<RequestContext>>,
    ) -> Self {
        let LoadOptions { connection_count, queue_depth, rate, flush_rate, .. } = run.options;
        let is_data = index < connection_count;
        let (queue_depth, rate, next_index, index_step) = match is_data {
            true => ((queue_depth + index) / connection_count, rate, index, connection_count),
            false => (FLUSH_QUEUE_DEPTH, flush_rate, 0, 1),
        };
        Self {
            run,
            transport,
            queue_depth,
            schedule: rate.map(|rate| Schedule {
                started_at: run.started_at,
                rate,
                next_index: next_index as u64,
                index_step: index_step as u64,
            }),
            addresses: is_data.then(|| AddressGenerator::new(&run.options, index)),
            next_offsets: VecDeque::new(),
            random: SmallRng::from_rng(&mut rand::rng()),
            measurements: Measurements::default(),
        }
    }

    pub fn run(mut self) -> Result<Measurements, LoadError> {
        let ends_at = self.run.get_end_time();
        let mut now = Instant::now();
        let mut progressed_at = now;
        let is_polled = self.schedule.as_ref().is_some_and(Schedule::is_polled);
        while !self.run.is_cancelled.load(Ordering::Relaxed) {
            if self.transport.get_outstanding_count() == 0 {
                if now >= ends_at {
                    break;
                }
                progressed_at = now;
            }
            let timeout =
                if now < ends_at { self.submit_requests(now) } else { Some(POLL_INTERVAL) };
            let is_full =
                timeout.is_none() || self.transport.get_outstanding_count() == self.queue_depth;
            match timeout {
                Some(timeout) if is_polled && timeout < POLL_INTERVAL => {
                    self.transport.transfer_data(Duration::ZERO)?;
                    while now.elapsed() < POLLED_SEND_INTERVAL {
                        std::thread::yield_now();
                    }
                }
                Some(timeout) => self.transport.transfer_data(timeout)?,
                None => self.transport.drain_output(POLL_INTERVAL)?,
            }
            now = Instant::now();
            if let Some(schedule) = self.schedule.as_ref().filter(|_| is_full && now >= ends_at) {
                self.measurements.unsent_count =
                    schedule.count_overdue(self.run.measured_interval.end);
            }
            if self.handle_completions(now)? {
                progressed_at = now;
            } else if now - progressed_at > REPLY_TIMEOUT {
                return Err(ClientError::TimedOut(REPLY_TIMEOUT).into());
            }
        }
        Ok(self.measurements)
    }

    /// Queues the requests that are due, and returns how long to wait for replies. Returns `None` if
    /// further requests wait for [`MAX_UNSENT_BYTES`].
    fn submit_requests(&mut self, now: Instant) -> Option<Duration> {
        for _ in self.transport.get_outstanding_count()..self.queue_depth {
            let mut scheduled_at = now;
            if let Some(schedule) = &mut self.schedule {
                scheduled_at = schedule.get_next_time();
                if scheduled_at > now {
                    return Some((scheduled_at - now).min(POLL_INTERVAL));
                }
                if self.transport.get_unsent_bytes() >= MAX_UNSENT_BYTES {
                    return None;
                }
                schedule.next_index += schedule.index_step;
                if self.addresses.is_some() && self.run.measured_interval.contains(&now) {
                    self.measurements.send_delay.record_request(now - scheduled_at, true);
                }
            }
            self.submit_request(RequestContext { scheduled_at, min_version: 0 });
        }
        Some(POLL_INTERVAL)
    }

    fn submit_request(&mut self, context: RequestContext) {
        let Run { options, verifier, .. } = self.run;
        let Some(addresses) = &mut self.addresses else {
            self.transport.submit_command(Command::FLUSH, context);
            return;
        };
        if self.next_offsets.is_empty() {
            let offsets = std::iter::repeat_with(|| addresses.generate_offset(&mut self.random));
            self.next_offsets.extend(offsets.take(PREFETCHED_OFFSET_COUNT));
            verifier.prefetch_units(self.next_offsets.iter().copied());
        }
        let offset = self.next_offsets.pop_front().expect("the queue was just filled");
        let length = options.request_bytes as u32;
        if self.random.random_range(0..100) < options.read_percent {
            let context = RequestContext { min_version: verifier.begin_read(offset), ..context };
            self.transport.submit_command(Command::new(CommandKind::Read, offset, length), context);
        } else {
            let is_durable = options.durability == Durability::Fua;
            let command = Command { kind: CommandKind::Write, offset, length, is_durable };
            let version = verifier.begin_write(offset).unwrap_or_else(|| self.random.random());
            verifier.fill_buffer(offset, version, self.transport.submit_command(command, context));
        }
    }

    /// Returns whether any reply had arrived.
    fn handle_completions(&mut self, now: Instant) -> Result<bool, LoadError> {
        let Run { options, verifier, measured_interval, .. } = self.run;
        let (mut has_reply, mut request_count) = (false, 0);
        while let Some(Completion { command, context, result }) =
            self.transport.poll_completion()?
        {
            let data = result?;
            has_reply = true;
            let series = match command.kind {
                CommandKind::Read => {
                    let is_checked =
                        verifier.check_read(command.offset, context.min_version, data)?;
                    self.measurements.unchecked_read_count += u64::from(!is_checked);
                    &mut self.measurements.read
                }
                CommandKind::Write => {
                    verifier.end_write(command.offset);
                    if options.durability == Durability::Flush {
                        self.transport.submit_command(Command::FLUSH, context);
                        continue;
                    }
                    &mut self.measurements.write
                }
                _ if self.addresses.is_some() => &mut self.measurements.write,
                _ => &mut self.measurements.flush,
            };
            request_count += u64::from(self.addresses.is_some());
            if now < measured_interval.start || context.scheduled_at >= measured_interval.end {
                continue;
            }
            let latency = now - context.scheduled_at;
            series.record_request(latency, now < measured_interval.end);
            if let Some(interval) = options.histogram_interval
                && self.addresses.is_some()
            {
                let elapsed =
                    context.scheduled_at.saturating_duration_since(measured_interval.start);
                let index = elapsed.div_duration_f64(interval) as usize;
                self.measurements.histograms.record_request(index, latency);
            }
        }
        if let Some(elapsed) = now.checked_duration_since(measured_interval.start) {
            let fraction = elapsed.div_duration_f64(options.duration);
            self.measurements.timeline.record_requests(fraction, request_count);
        }
        self.run.request_count.fetch_add(request_count, Ordering::Relaxed);
        Ok(has_reply)
    }
}
