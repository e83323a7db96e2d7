//! Runs each client against a correct server and against defective ones.

mod server;

use std::time::Duration;

use pipevol_bench::load::{
    Distribution, Durability, LoadError, LoadOptions, LoadReport, Observer, Progress, run_load,
};
use pipevol_bench::{
    BlockClient, ClientError, GroupReport, Recorder, RecorderError, WorkloadOptions,
};
use pipevol_frontend::nbd::wire::EINVAL;
use pipevol_protocol::View;

use crate::server::{Defect, SIZE_BYTES, STALL_DURATION, start_server};

#[test]
fn blocking_client_continues_after_a_failed_read() {
    let mut client = BlockClient::connect(&start_server(Defect::None)).unwrap();
    client.write_at(3, b"data").unwrap();
    let result = client.read_at(SIZE_BYTES, 1);
    assert!(matches!(result, Err(ClientError::Failed { errno: EINVAL, .. })), "got {result:?}");
    client.flush().unwrap();
    assert_eq!(client.read_at(2, 6).unwrap(), b"\0data\0");
}

fn record_history(defect: Defect) -> Result<GroupReport, RecorderError> {
    let (uri, recorder) = (start_server(defect), Recorder::default());
    let mut options =
        WorkloadOptions { size_bytes: SIZE_BYTES, queue_depth: 8, ..Default::default() };
    if defect == Defect::OmitsReply {
        options.reply_timeout = Duration::from_secs(3);
    }
    let clients = recorder.start_clients(&uri, options);
    clients.wait_for_progress(300)?;
    let report = clients.stop()?;
    recorder.check_content(&uri, View::Head, SIZE_BYTES)?;
    recorder.lock_checker().check_all_answered()?;
    Ok(report)
}

#[test]
fn recorder_accepts_a_correct_server_and_reconnects() {
    assert_eq!(record_history(Defect::None).unwrap().first_error, None);
    assert!(record_history(Defect::Disconnects).unwrap().disconnect_count > 10);
}

#[test]
fn recorder_detects_each_defect() {
    let error = record_history(Defect::DropsWrites).unwrap_err();
    assert!(matches!(error, RecorderError::Violation(_)), "got {error}");
    let error = record_history(Defect::RepeatsReply).unwrap_err();
    assert!(matches!(error, RecorderError::Client(ClientError::Protocol(_))), "got {error}");
    let error = record_history(Defect::OmitsReply).unwrap_err();
    assert!(matches!(error, RecorderError::MissingReply { .. }), "got {error}");
}

struct SilentObserver;

impl Observer for SilentObserver {
    fn report_progress(&mut self, _: Progress) -> Result<(), LoadError> {
        Ok(())
    }

    fn get_server_cpu_time(&self) -> Option<Duration> {
        None
    }
}

fn run_short_load(defect: Defect, options: LoadOptions) -> Result<LoadReport, LoadError> {
    let options =
        LoadOptions { warmup: Duration::ZERO, duration: Duration::from_secs(1), ..options };
    run_load(&start_server(defect), options, &mut SilentObserver)
}

#[test]
fn load_passes_its_checks_on_a_correct_server() {
    for (request_bytes, distribution, durability) in [
        (512, Distribution::Zipf, Durability::Fua),
        (6144, Distribution::HotBlock, Durability::None),
        (128 << 10, Distribution::Sequential, Durability::Flush),
    ] {
        let options = LoadOptions {
            request_bytes,
            distribution,
            durability,
            read_percent: 50,
            connection_count: 3,
            rate: Some(2000),
            flush_rate: Some(100),
            ..Default::default()
        };
        let report = run_short_load(Defect::None, options).unwrap();
        assert!(report.read.is_some() && report.write.is_some() && report.iops <= 2000.0);
        assert!((1..=100).contains(&report.flush.unwrap().count));
        assert!(report.read_back_count > 0 && report.unchecked_read_count == 0);
    }
}

#[test]
fn read_back_detects_dropped_writes() {
    let options = LoadOptions { rate: Some(2000), ..Default::default() };
    let error = run_short_load(Defect::DropsWrites, options).unwrap_err();
    assert!(matches!(error, LoadError::Data(_)), "got {error}");
}

#[test]
fn later_run_checks_the_range_that_an_earlier_run_wrote_with_its_data_seed() {
    let uri = start_server(Defect::None);
    let offset_bytes = SIZE_BYTES - 8192;
    let writes = LoadOptions {
        offset_bytes,
        data_seed: Some(7),
        warmup: Duration::ZERO,
        duration: Duration::from_secs(1),
        ..Default::default()
    };
    run_load(&uri, writes, &mut SilentObserver).unwrap();
    let reads = LoadOptions { read_percent: 100, prefills: false, ..writes };
    let report = run_load(&uri, reads, &mut SilentObserver).unwrap();
    assert!(report.read.is_some() && report.unchecked_read_count == 0);

    let mut client = BlockClient::connect(&uri).unwrap();
    assert!(client.read_at(0, offset_bytes as u32).unwrap().iter().all(|byte| *byte == 0));
    client.write_at(offset_bytes, &[0; 4096]).unwrap();
    let error = run_load(&uri, reads, &mut SilentObserver).unwrap_err();
    assert!(matches!(error, LoadError::Data(_)), "got {error}");
}

#[test]
fn histograms_count_requests_by_their_schedule_and_exclude_the_cooldown() {
    let options = LoadOptions {
        rate: Some(100),
        connection_count: 2,
        queue_depth: 256,
        flush_rate: Some(10),
        cooldown: Duration::from_secs(1),
        histogram_interval: Some(Duration::from_millis(250)),
        ..Default::default()
    };
    let histograms = run_short_load(Defect::Stalls, options).unwrap().latency_histograms;
    let count_requests = |buckets: Vec<(u64, u64)>| buckets.iter().map(|(_, count)| count).sum();
    assert_eq!(histograms.into_iter().map(count_requests).collect::<Vec<u64>>(), [25; 4]);
}

#[test]
fn open_loop_charges_a_stall_to_every_delayed_request() {
    let options = LoadOptions { rate: Some(1000), queue_depth: 1, ..Default::default() };
    let write = run_short_load(Defect::Stalls, options).unwrap().write.unwrap();
    assert!(write.p99_ms > 0.9 * STALL_DURATION.as_millis() as f64, "got {write:?}");
}
