//! The probes that decide whether a disk is faulty.

use std::fs;

use pipevol_protocol::BLOCK_SIZE;
use seccompiler::{SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompRule};

use crate::build_pattern;
use crate::disk::run_with_failing_call;
use crate::disk_driver::*;

const SEGMENT_BLOCK_COUNT: usize = 256;

/// Runs `test` where `pread` fails with `EIO` if its offset matches `comparison` with that of `block_index`.
fn run_with_failing_reads(comparison: SeccompCmpOp, block_index: usize, test: fn()) {
    let offset = (block_index * BLOCK_SIZE) as u64;
    let condition = SeccompCondition::new(3, SeccompCmpArgLen::Qword, comparison, offset).unwrap();
    let rules = vec![SeccompRule::new(vec![condition]).unwrap()];
    run_with_failing_call(libc::SYS_pread64, rules, libc::EIO, test);
}

fn probe_disk_with_blocks(block_count: usize) -> std::io::Result<()> {
    let driver = DiskDriver::start(create_device_directory(), DEFAULT_OPTIONS);
    let data = build_pattern(0, block_count * BLOCK_SIZE);
    fs::write(driver.get_path(build_segment_id(0)), data).unwrap();
    driver.disk.probe_device()
}

#[test]
fn probe_fails_on_an_empty_disk_that_writes_but_cannot_read() {
    run_with_failing_reads(SeccompCmpOp::Ge, 0, || {
        assert_eq!(probe_disk_with_blocks(0).unwrap_err().raw_os_error(), Some(libc::EIO));
    });
}

#[test]
fn probe_fails_if_its_own_file_is_readable_but_volume_data_is_not() {
    run_with_failing_reads(SeccompCmpOp::Ge, 1, || {
        let error = probe_disk_with_blocks(SEGMENT_BLOCK_COUNT).unwrap_err();
        assert_eq!(error.to_string(), "most reads of volume data fail");
    });
}

#[test]
fn probe_passes_despite_a_bad_sector() {
    run_with_failing_reads(SeccompCmpOp::Eq, 1, || {
        [2, SEGMENT_BLOCK_COUNT].into_iter().try_for_each(probe_disk_with_blocks).unwrap();
    });
}

#[tokio::test]
async fn check_fails_once_the_tasks_of_the_disk_have_ended() {
    let driver = DiskDriver::start(create_device_directory(), DEFAULT_OPTIONS);
    driver.disk.check_tasks().unwrap();
    // An event loop drops a task after a panic as it does here.
    driver.disk.stop_tasks().await;
    assert!(driver.disk.check_tasks().unwrap_err().to_string().contains("restart the node"));
}
