//! The load generator: prefill, warm up, measure, and read a sample back.

mod addresses;
mod options;
mod report;
mod verifier;
mod worker;

use std::ops::{Range, RangeInclusive};
use std::sync::atomic::Ordering;
use std::thread;
use std::time::{Duration, Instant, UNIX_EPOCH};

use rustix::time::{ClockId, clock_gettime};

pub use self::options::{Distribution, Durability, LoadOptions};
use self::report::Measurements;
pub use self::report::{LoadReport, RequestSummary};
pub use self::verifier::DataError;
use self::verifier::Verifier;
use self::worker::{Run, Worker};
use crate::transport::{SEQUENTIAL_REQUEST_BYTES, iter_sequential, run_pipeline};
use crate::{BlockClient, ClientError, Command, CommandKind, Transport, connect};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);
/// For the prefill and the read-back.
const AUXILIARY_QUEUE_DEPTH: usize = 8;
const READ_BACK_BYTES: u64 = 64 << 20;
const MAX_READ_BACK_COUNT: u64 = 4096;

#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    #[error("the {name} is {value}; expected {} to {}", range.start(), range.end())]
    OutOfRange { name: &'static str, value: u64, range: RangeInclusive<u64> },
    #[error("the request size is {0} bytes; expected a multiple of 512")]
    UnalignedRequest(u64),
    #[error("the offset is {0} bytes; expected a multiple of the request size")]
    UnalignedOffset(u64),
    #[error("the export does not support {0}")]
    Unsupported(&'static str),
    #[error("the benchmark was interrupted")]
    Interrupted,
    #[error("a read returned wrong data")]
    Data(#[from] DataError),
    #[error(transparent)]
    Client(#[from] ClientError),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Prefill,
    Warmup,
    Measurement,
    Cooldown,
}

#[derive(Clone, Copy, Debug)]
pub struct Progress {
    pub phase: Phase,
    /// The completed part of the phase, from 0 to 1.
    pub fraction: f64,
    /// Reads and writes per second in this phase. Absent during the prefill.
    pub iops: Option<f64>,
}

/// Called on the thread that calls [`run_load`].
pub trait Observer {
    /// An error ends the run.
    fn report_progress(&mut self, progress: Progress) -> Result<(), LoadError>;

    /// The CPU time that the server has used so far, if it is known.
    fn get_server_cpu_time(&self) -> Option<Duration>;
}

/// Overwrites the export at `uri` if [`LoadOptions::has_writes`]. Any failed request or wrong
/// answer fails the run.
pub fn run_load(
    uri: &str,
    options: LoadOptions,
    observer: &mut dyn Observer,
) -> Result<LoadReport, LoadError> {
    // Each step closes its connections before the next, since some servers accept only one.
    let options = options.fit_export(BlockClient::connect(uri)?.get_export())?;
    let verifier = Verifier::new(&options);
    let prefill = || prefill_export(uri, &options, &verifier, observer);
    let prefill = options.prefills.then(prefill).transpose()?.map(Box::new);
    let measurements = run_workers(uri, options, &verifier, observer)?;
    let read_back_count = read_sample(uri, options.request_bytes, &verifier)?;
    Ok(LoadReport { prefill, ..measurements.build_report(options, read_back_count) })
}

/// The report's duration includes the final flush, and its request size is the mean.
fn prefill_export(
    uri: &str,
    &LoadOptions { offset_bytes, size_bytes, data_seed, .. }: &LoadOptions,
    verifier: &Verifier,
    observer: &mut dyn Observer,
) -> Result<LoadReport, LoadError> {
    let transport = &mut *connect(uri)?;
    let (started_at, initial_cpu_time) = (Instant::now(), get_client_cpu_time());
    let mut measurements = Measurements { start_unix_time: get_unix_time(), ..Default::default() };
    let submit = |transport: &mut dyn Transport<Instant>, command: Command| {
        verifier.fill_buffer(command.offset, 0, transport.submit_command(command, Instant::now()));
    };
    let mut written_bytes = 0;
    let writes = iter_sequential(CommandKind::Write, size_bytes)
        .map(|command| Command { offset: offset_bytes + command.offset, ..command });
    run_pipeline(transport, AUXILIARY_QUEUE_DEPTH, writes, submit, |completion| {
        completion.result?;
        measurements.write.record_request(completion.context.elapsed(), true);
        written_bytes += u64::from(completion.command.length);
        let fraction = written_bytes as f64 / size_bytes as f64;
        observer.report_progress(Progress { phase: Phase::Prefill, fraction, iops: None })
    })?;
    let flush = transport.get_export().supports_flush.then_some(Command::FLUSH);
    run_pipeline(transport, 1, flush, submit, |completion| completion.result.map(drop))?;
    measurements.client_cpu_time = get_client_cpu_time() - initial_cpu_time;
    let options = LoadOptions {
        offset_bytes,
        size_bytes,
        data_seed,
        request_bytes: size_bytes / size_bytes.div_ceil(SEQUENTIAL_REQUEST_BYTES),
        distribution: Distribution::Sequential,
        queue_depth: AUXILIARY_QUEUE_DEPTH,
        warmup: Duration::ZERO,
        duration: started_at.elapsed(),
        ..LoadOptions::default()
    };
    Ok(LoadReport { iops_timeline: Vec::new(), ..measurements.build_report(options, 0) })
}

fn get_unix_time() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}

fn get_client_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default()
}

fn run_workers(
    uri: &str,
    options: LoadOptions,
    verifier: &Verifier,
    observer: &mut dyn Observer,
) -> Result<Measurements, LoadError> {
    let connection_count = options.connection_count + usize::from(options.flush_rate.is_some());
    let transports: Vec<_> =
        (0..connection_count).map(|_| connect(uri)).collect::<Result<_, _>>()?;
    let started_at = Instant::now();
    let measured_from = started_at + options.warmup;
    let start_unix_time = get_unix_time() + options.warmup;
    let run = &Run {
        options,
        verifier,
        started_at,
        measured_interval: measured_from..measured_from + options.duration,
        request_count: 0.into(),
        is_cancelled: false.into(),
    };
    let cancel_run = |_: &LoadError| run.is_cancelled.store(true, Ordering::Relaxed);
    thread::scope(|scope| {
        let spawn_worker = |(index, transport)| {
            scope.spawn(move || Worker::new(run, index, transport).run().inspect_err(cancel_run))
        };
        let threads: Vec<_> = transports.into_iter().enumerate().map(spawn_worker).collect();
        let mut total = observe_run(run, observer).inspect_err(cancel_run)?;
        for thread in threads {
            total.add_connection(&thread.join().expect("a load thread panicked")?);
        }
        Ok(Measurements { start_unix_time, ..total })
    })
}

/// Reports progress until the run ends, and measures CPU time.
fn observe_run(run: &Run, observer: &mut dyn Observer) -> Result<Measurements, LoadError> {
    observe_phase(run, Phase::Warmup, run.started_at..run.measured_interval.start, observer)?;
    let (client_start, server_start) = (get_client_cpu_time(), observer.get_server_cpu_time());
    observe_phase(run, Phase::Measurement, run.measured_interval.clone(), observer)?;
    let server_times = observer.get_server_cpu_time().zip(server_start);
    let client_cpu_time = get_client_cpu_time() - client_start;
    observe_phase(run, Phase::Cooldown, run.measured_interval.end..run.get_end_time(), observer)?;
    Ok(Measurements {
        client_cpu_time,
        server_cpu_time: server_times.and_then(|(end, start)| end.checked_sub(start)),
        ..Measurements::default()
    })
}

fn observe_phase(
    run: &Run,
    phase: Phase,
    Range { start, end }: Range<Instant>,
    observer: &mut dyn Observer,
) -> Result<(), LoadError> {
    let initial_count = run.request_count.load(Ordering::Relaxed);
    while let Some(remaining) = end.checked_duration_since(Instant::now())
        && !run.is_cancelled.load(Ordering::Relaxed)
    {
        thread::sleep(remaining.min(PROGRESS_INTERVAL));
        let request_count = run.request_count.load(Ordering::Relaxed) - initial_count;
        observer.report_progress(Progress {
            phase,
            fraction: start.elapsed().div_duration_f64(end - start).min(1.0),
            iops: Some(request_count as f64 / start.elapsed().as_secs_f64()),
        })?;
    }
    Ok(())
}

/// Returns the number of written ranges that it checked.
fn read_sample(uri: &str, request_bytes: u64, verifier: &Verifier) -> Result<usize, LoadError> {
    let sample_count = (READ_BACK_BYTES / request_bytes).min(MAX_READ_BACK_COUNT);
    let offsets = verifier.sample_written_offsets(sample_count as usize);
    // A server may count the closed connections toward its limit for a moment.
    if offsets.is_empty() {
        return Ok(0);
    }
    let submit = |transport: &mut dyn Transport<()>, offset: &u64| {
        transport
            .submit_command(Command::new(CommandKind::Read, *offset, request_bytes as u32), ());
    };
    run_pipeline(&mut *connect(uri)?, AUXILIARY_QUEUE_DEPTH, &offsets, submit, |completion| {
        let offset = completion.command.offset;
        verifier.check_read(offset, verifier.begin_read(offset), completion.result?)?;
        Ok::<_, LoadError>(())
    })?;
    Ok(offsets.len())
}
