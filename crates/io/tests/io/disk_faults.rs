use std::sync::mpsc::RecvTimeoutError;
use std::time::{Duration, Instant};

use pipevol_io::{DiskEngine, DiskFaults, DiskOptions, Stall};
use pipevol_protocol::BLOCK_SIZE;
use pipevol_store::disk::{DiskOperation, RunList};

use crate::disk_driver::*;
use crate::{TEST_TIMEOUT, build_pattern, probe_loop, receive_value};

/// How long a test waits for something that must not happen.
const OBSERVATION_TIME: Duration = Duration::from_millis(100);
const ONE_HOUR: Duration = Duration::from_hours(1);

/// Segment 0 exists before the faults begin.
fn start_driver(engine: DiskEngine, faults: DiskFaults) -> DiskDriver {
    let options =
        DiskOptions { engine: Some(engine), allows_fault_injection: true, ..DEFAULT_OPTIONS };
    let driver = DiskDriver::start(create_memory_directory(), options);
    driver.execute_operation(build_write(0)).unwrap();
    set_faults(&driver, faults);
    driver
}

fn set_faults(driver: &DiskDriver, faults: DiskFaults) {
    driver.disk.set_faults(faults);
}

fn build_stall(holds_only_syncs: bool, duration: Duration) -> DiskFaults {
    let stall = Stall { holds_only_syncs, duration, period: ONE_HOUR };
    DiskFaults { stall: Some(stall), ..DiskFaults::default() }
}

#[test]
fn latency_delays_operations_without_serializing_them() {
    let latency = Duration::from_millis(200);
    let request_count = 3 * (TEST_TIMEOUT.as_millis() / latency.as_millis()) as u64;
    for engine in list_engines() {
        let driver = start_driver(engine, DiskFaults { latency, ..DiskFaults::default() });
        let started_at = Instant::now();
        (0..request_count).for_each(|id| driver.submit_operation(id, build_write(0)));
        for _ in 0..request_count {
            driver.wait_for_success();
            assert!((latency..TEST_TIMEOUT).contains(&started_at.elapsed()));
        }
    }
}

#[test]
fn writes_pass_any_number_of_stalled_syncs() {
    for engine in list_engines() {
        let driver = start_driver(engine, build_stall(true, ONE_HOUR));
        driver.submit_operation(1, DiskOperation::SyncDirectory);
        (1..100).for_each(|_| driver.submit_operation(1, build_sync(0)));
        for segment_number in 0..10 {
            driver.submit_operation(2, build_write(segment_number));
            assert_eq!(driver.wait_for_success(), 2);
        }
        assert!(driver.completions.recv_timeout(OBSERVATION_TIME).is_err());
        set_faults(&driver, DiskFaults::default());
        // This request gives the task the turn in which it sees the change.
        driver.submit_operation(1, build_sync(0));
        (0..101).for_each(|_| assert_eq!(driver.wait_for_success(), 1));
    }
}

#[test]
fn disk_stall_does_not_block_the_event_loop() {
    for engine in list_engines() {
        let driver = start_driver(engine, build_stall(false, ONE_HOUR));
        driver.submit_operation(1, build_write(0));
        assert!(driver.completions.recv_timeout(OBSERVATION_TIME).is_err());
        // The first probe may get its turn before the write does.
        (0..2).for_each(|_| probe_loop(&driver.pool).recv_timeout(TEST_TIMEOUT).unwrap());
        set_faults(&driver, DiskFaults::default());
        driver.submit_operation(1, build_write(0));
        assert_eq!([driver.wait_for_success(), driver.wait_for_success()], [1, 1]);
    }
}

#[test]
fn disk_stall_ends_after_its_duration() {
    for engine in list_engines() {
        let started_at = Instant::now();
        let driver = start_driver(engine, build_stall(false, OBSERVATION_TIME));
        driver.execute_operation(build_write(0)).unwrap();
        assert!(started_at.elapsed() >= OBSERVATION_TIME);
    }
}

#[test]
fn operations_fail_at_the_error_rate_and_have_no_effect() {
    let faults = DiskFaults { error_rate: 0.25, ..DiskFaults::default() };
    let driver = start_driver(DiskEngine::Inline, faults);
    let mut failure_count = 0;
    for number in 1..=400 {
        let has_failed = driver.execute_operation(build_write(number)).is_err();
        assert_eq!(driver.get_path(build_segment_id(number)).exists(), !has_failed);
        failure_count += usize::from(has_failed);
    }
    // Eight standard deviations.
    assert!((30..170).contains(&failure_count), "{failure_count}");
}

#[test]
fn guard_outlives_the_task_while_a_request_is_running() {
    let driver = start_driver(get_device_engine(), build_stall(true, ONE_HOUR));
    driver.submit_operation(1, build_sync(0));
    driver.mailbox.send(None);
    receive_value(&probe_loop(&driver.pool));
    assert_eq!(driver.activity.recv_timeout(OBSERVATION_TIME), Err(RecvTimeoutError::Timeout));
    set_faults(&driver, DiskFaults::default());
    assert_eq!(driver.activity.recv_timeout(TEST_TIMEOUT), Err(RecvTimeoutError::Disconnected));
}

#[test]
fn deferred_writeback_completes_at_its_deadline_without_another_event() {
    const DEFERRAL: Duration = Duration::from_millis(200);
    let latency = Duration::from_micros(100);
    for (engine, latency) in [(DiskEngine::Inline, latency), (DiskEngine::Threads, Duration::ZERO)]
    {
        let options =
            DiskOptions { engine: Some(engine), allows_fault_injection: true, ..DEFAULT_OPTIONS };
        let driver =
            DiskDriver::start_with_hook(create_memory_directory(), options, |queue, _, _| {
                queue.defer_writeback(Some(Instant::now() + DEFERRAL));
            });
        set_faults(&driver, DiskFaults { latency, ..DiskFaults::default() });
        let measure_writeback = || {
            let ranges = std::iter::once(0..BLOCK_SIZE as u64).collect();
            let runs =
                RunList::new(ranges, vec![build_pattern(0, BLOCK_SIZE).into()].into()).into();
            let (file, started_at) = (build_segment_id(0), Instant::now());
            driver.execute_operation(DiskOperation::WriteRuns { file, runs }).unwrap();
            started_at.elapsed()
        };
        // A writeback that is timed for the metrics is not deferred.
        assert!((0..100).any(|_| measure_writeback() >= DEFERRAL), "{engine:?}");
    }
}
