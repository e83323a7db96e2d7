//! `pipevol bench`.

use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, ensure};
use indicatif::{HumanCount, ProgressBar};
use pipevol::block_on;
use pipevol::cluster::ClusterOptions;
use pipevol::units::{format_size, parse_duration, parse_size};
use pipevol_api::{FaultSettings, NodeRole};
use pipevol_bench::load::{
    Distribution, Durability, LoadError, LoadOptions, LoadReport, Observer, Phase, Progress,
    run_load,
};
use serde::Serialize;

use super::Context;
use super::fault::{FaultArguments, build_faults};
use super::temporary_volume::{TemporaryVolume, TemporaryVolumeArguments};
use crate::terminal::{
    Confirmation, Table, format_optional, report_progress, show_bar, start_spinner,
};

/// Measure an export or a temporary local cluster, and check every answer
#[derive(clap::Args)]
#[command(after_help = "\
On the temporary cluster, --latency applies to every replica, and the other faults to one.

Examples:
  pipevol bench
  pipevol bench --workload mixed --distribution zipf --connections 4 --queue-depth 256
  pipevol bench --rate 80000 --flush-rate 500 --latency 100us --flush-stall 50ms
  pipevol bench \"$(pipevol volume attach scratch)\" --duration 30s
  pipevol bench 'nbds://192.0.2.10:10809/scratch?tls-certificates=scratch-tls'")]
pub struct Arguments {
    /// The NBD URI or vhost-user-blk socket path of the export to overwrite [default: a
    /// three-replica volume on a temporary cluster]
    #[arg(conflicts_with_all = ["TemporaryVolumeArguments", "FaultArguments"])]
    uri: Option<String>,
    /// The kind of requests
    #[arg(long, value_name = "NAME", value_enum, default_value_t = Workload::Write)]
    workload: Workload,
    /// Percentage of requests that are reads [default: set by --workload]
    #[arg(long, value_name = "N")]
    read_percent: Option<u32>,
    /// How offsets are chosen
    #[arg(long, value_name = "NAME", value_enum, default_value_t = DistributionName::Uniform)]
    distribution: DistributionName,
    /// A multiple of 512 bytes, up to 32M
    #[arg(long, value_name = "SIZE", value_parser = parse_size, default_value = "4K")]
    request_size: u64,
    /// Start the load's range at this multiple of the request size [default: 0]
    #[arg(long, value_name = "SIZE", value_parser = parse_size, requires = "uri")]
    offset: Option<u64>,
    /// Use at most this much of the export; the size of the temporary volume
    #[arg(long, value_parser = parse_size, default_value = "1G")]
    size: u64,
    /// Connections, each with its own thread
    #[arg(long, value_name = "N", default_value_t = 1)]
    connections: usize,
    /// Limit on outstanding requests over all connections [default: 64, or 256 with --rate]
    #[arg(long, value_name = "N")]
    queue_depth: Option<usize>,
    /// Send N requests per second (open loop), and time each from its scheduled send
    #[arg(long, value_name = "N")]
    rate: Option<u64>,
    /// Also send N flushes per second, on a separate connection
    #[arg(long, value_name = "N")]
    flush_rate: Option<u64>,
    /// How long to measure
    #[arg(long, value_name = "D", value_parser = parse_duration, default_value = "10s")]
    duration: Duration,
    /// How long to run the load before measuring
    #[arg(long, value_name = "D", value_parser = parse_duration, default_value = "3s")]
    warmup: Duration,
    /// How long to continue the load after measuring
    #[arg(long, value_name = "D", value_parser = parse_duration, default_value = "0s")]
    cooldown: Duration,
    /// With --json, also report a latency histogram for each interval of this length
    #[arg(long, value_name = "D", value_parser = parse_duration)]
    histogram_interval: Option<Duration>,
    /// Do not write the whole range first; earlier content is then checked only with --data-seed
    #[arg(long)]
    no_prefill: bool,
    /// Let runs with the same N check each other's data; the first must prefill the range
    #[arg(long, value_name = "N")]
    data_seed: Option<u64>,
    #[command(flatten)]
    confirmation: Confirmation,
    #[command(flatten, next_help_heading = "Temporary cluster")]
    volume: TemporaryVolumeArguments,
    #[command(flatten)]
    faults: FaultArguments,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Workload {
    /// Writes
    #[value(alias = "randwrite")]
    Write,
    /// Reads
    #[value(alias = "randread")]
    Read,
    /// 70% reads and 30% writes
    #[value(alias = "randrw")]
    Mixed,
    /// Writes with force unit access
    Fua,
    /// Writes, each followed by a flush and timed together with it
    Flush,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum DistributionName {
    /// Random, all equally likely
    Uniform,
    /// Random, with a few far busier than the rest (exponent 0.99)
    Zipf,
    /// Ascending, from a different start on each connection
    Sequential,
    /// Always offset 0
    HotBlock,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    load: LoadReport,
    shard_count: Option<u16>,
    eviction_count: Option<u64>,
}

pub fn run(arguments: Arguments, context: &Context) -> Result<()> {
    let options = build_options(&arguments);
    options.validate()?;
    let report = match &arguments.uri {
        Some(uri) => measure_export(uri, options, &arguments.confirmation)?,
        None => measure_temporary_cluster(&arguments, options)?,
    };
    context.print_result(&report, print_report)
}

fn build_options(arguments: &Arguments) -> LoadOptions {
    let (read_percent, durability) = match arguments.workload {
        Workload::Write => (0, Durability::None),
        Workload::Read => (100, Durability::None),
        Workload::Mixed => (70, Durability::None),
        Workload::Fua => (0, Durability::Fua),
        Workload::Flush => (0, Durability::Flush),
    };
    LoadOptions {
        offset_bytes: arguments.offset.unwrap_or(0),
        size_bytes: arguments.size,
        request_bytes: arguments.request_size,
        distribution: match arguments.distribution {
            DistributionName::Uniform => Distribution::Uniform,
            DistributionName::Zipf => Distribution::Zipf,
            DistributionName::Sequential => Distribution::Sequential,
            DistributionName::HotBlock => Distribution::HotBlock,
        },
        read_percent: arguments.read_percent.unwrap_or(read_percent),
        durability,
        connection_count: arguments.connections,
        queue_depth: arguments.queue_depth.unwrap_or(arguments.rate.map_or(64, |_| 256)),
        rate: arguments.rate,
        flush_rate: arguments.flush_rate,
        prefills: !arguments.no_prefill,
        data_seed: arguments.data_seed,
        warmup: arguments.warmup,
        duration: arguments.duration,
        cooldown: arguments.cooldown,
        histogram_interval: arguments.histogram_interval,
    }
}

fn measure_export(uri: &str, options: LoadOptions, confirmation: &Confirmation) -> Result<Report> {
    if options.has_writes() {
        let size = format_size(options.size_bytes);
        let range = match options.offset_bytes {
            0 => format!("the first {size}"),
            offset_bytes => format!("{size} at offset {}", format_size(offset_bytes)),
        };
        confirmation.confirm(&format!("Overwrite the data in {range} of {uri:?}?"))?;
    }
    let load = run_load(uri, options, &mut TerminalObserver::new(None))
        .with_context(|| format!("cannot measure {uri:?}"))?;
    Ok(Report { load, shard_count: None, eviction_count: None })
}

fn measure_temporary_cluster(arguments: &Arguments, options: LoadOptions) -> Result<Report> {
    let mut faults = build_faults(&arguments.faults);
    let has_fault_injection = faults != FaultSettings::default();
    let cluster_options = ClusterOptions { has_fault_injection, ..Default::default() };
    if options.prefills {
        check_free_space(arguments, cluster_options.replica_count as u64)?;
    }
    let volume = TemporaryVolume::start(&arguments.volume, cluster_options, options.size_bytes)?;
    if has_fault_injection {
        for node in volume.cluster.list_node_names(NodeRole::Replica) {
            block_on(volume.client.set_faults(&node, &faults))?;
            faults = FaultSettings { latency_us: faults.latency_us, ..Default::default() };
        }
    }
    let load =
        run_load(&volume.attachment.uri, options, &mut TerminalObserver::new(Some(&volume)))?;
    let info = volume.get_info()?;
    Ok(Report {
        load,
        shard_count: Some(info.shard_count),
        eviction_count: Some(info.eviction_count),
    })
}

fn check_free_space(arguments: &Arguments, replica_count: u64) -> Result<()> {
    let directory = &arguments.volume.data_dir;
    let statistics = rustix::fs::statvfs(directory)
        .with_context(|| format!("cannot use --data-dir {}", directory.display()))?;
    let available_bytes = statistics.f_bavail * statistics.f_frsize;
    ensure!(
        arguments.size < available_bytes / replica_count,
        "{} has {} free, too little for {replica_count} replicas of {}; pass a smaller --size or \
         another --data-dir",
        directory.display(),
        format_size(available_bytes),
        format_size(arguments.size)
    );
    Ok(())
}

struct TerminalObserver<'a> {
    volume: Option<&'a TemporaryVolume>,
    spinner: ProgressBar,
    reported_at: Instant,
}

impl<'a> TerminalObserver<'a> {
    fn new(volume: Option<&'a TemporaryVolume>) -> Self {
        Self { volume, spinner: start_spinner("Connecting"), reported_at: Instant::now() }
    }
}

impl Observer for TerminalObserver<'_> {
    fn report_progress(&mut self, progress: Progress) -> Result<(), LoadError> {
        if self.volume.is_some_and(TemporaryVolume::is_interrupted) {
            return Err(LoadError::Interrupted);
        }
        let interval = Duration::from_millis(if self.spinner.is_hidden() { 2000 } else { 100 });
        if self.reported_at.elapsed() >= interval {
            self.reported_at = Instant::now();
            let phase = match progress.phase {
                Phase::Prefill => "Prefilling",
                Phase::Warmup => "Warming up",
                Phase::Measurement => "Measuring",
                Phase::Cooldown => "Cooling down",
            };
            let rate = progress.iops.map(|iops| format!(", {} IOPS", HumanCount(iops as u64)));
            let (percent, rate) = (progress.fraction * 100.0, rate.unwrap_or_default());
            show_bar(&self.spinner, percent as usize, 100);
            report_progress(&self.spinner, format!("{phase}: {percent:.0}%{rate}"));
        }
        Ok(())
    }

    fn get_server_cpu_time(&self) -> Option<Duration> {
        self.volume.map(|volume| volume.cluster.get_cpu_time())
    }
}

fn print_report(Report { load, eviction_count, .. }: &Report) {
    let mut table =
        Table::new(&["REQUEST", "IOPS", "BANDWIDTH", "MEAN", "P50", "P99", "P99.9", "MAX"]);
    for (name, summary) in [("read", load.read), ("write", load.write), ("flush", load.flush)] {
        let Some(row) = summary else { continue };
        let bandwidth = format!("{}/s", format_size(row.bytes_per_second as u64));
        let latencies = [row.mean_ms, row.p50_ms, row.p99_ms, row.p999_ms, row.max_ms]
            .map(|latency_ms| format!("{latency_ms:.3} ms"));
        let cells = [name.into(), HumanCount(row.iops.round() as u64).to_string(), bandwidth];
        table.add_row(cells.into_iter().chain(latencies));
    }
    table.print();
    println!();
    let format_cpu =
        |time_us: Option<f64>| format_optional(time_us.map(|us| format!("{us:.2} us")));
    Table::from_fields([
        ("Server CPU per request", format_cpu(load.server_cpu_us_per_request)),
        ("Client CPU per request", format_cpu(load.client_cpu_us_per_request)),
        ("Evictions", format_optional(*eviction_count)),
        ("Writes read back", load.read_back_count.to_string()),
    ])
    .print();
    if load.unchecked_read_count > 0 {
        println!("{} reads of earlier content were not checked.", load.unchecked_read_count);
    }
    if load.unsent_count > 0 {
        println!("{} scheduled requests were not sent: the queue was full.", load.unsent_count);
    }
}
