use std::fs;

use bytes::Bytes;
use pipevol_io::{DiskEngine, DiskOptions};
use pipevol_protocol::{BLOCK_SIZE, VolumeId};
use pipevol_store::disk::{
    DiskError, DiskOperation, DiskOutput, DiskRequest, DiskRequestId, DiskResult, FileId, FileKind,
    RunList,
};
use pipevol_store::memory_disk::MemoryDisk;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule,
};

use crate::disk_driver::*;
use crate::{build_pattern, receive_value};

const CLONE_VOLUME: VolumeId = VolumeId(2);

/// Starts every engine on tmpfs, and on a device with and without direct I/O. The last driver
/// starts and stops a write task.
fn start_all_drivers() -> impl Iterator<Item = DiskDriver> {
    let start_offloading = || {
        let is_offloaded = |turn_number| turn_number % 5 > 0;
        DiskDriver::start_with_offloading(create_memory_directory(), DEFAULT_OPTIONS, is_offloaded)
    };
    list_engines()
        .into_iter()
        .flat_map(|engine| {
            let directories =
                [create_memory_directory(), create_device_directory(), create_device_directory()];
            directories.into_iter().zip([false, false, true]).map(move |(directory, is_direct)| {
                println!("engine {engine:?}, direct I/O {is_direct}, {directory:?}");
                let (engine, uses_direct_io) = (Some(engine), Some(is_direct));
                DiskDriver::start(
                    directory,
                    DiskOptions { engine, uses_direct_io, ..DEFAULT_OPTIONS },
                )
            })
        })
        .chain(std::iter::once_with(start_offloading))
}

fn generate_request(random: &mut SmallRng) -> DiskRequest {
    let (kind, unit_bytes) =
        [(FileKind::Segment, BLOCK_SIZE), (FileKind::Log, 37)][random.random_range(0..2)];
    let file = FileId { kind, number: random.random_range(0..4) };
    let offset = (random.random_range(0..20) * unit_bytes) as u64;
    let length = random.random_range(1..8) * unit_bytes;
    let operation = match random.random_range(0..20) {
        0 => DiskOperation::List,
        1 => DiskOperation::Sync { file },
        2 => DiskOperation::PunchHole { file, offset, length: length as u64 },
        3 => DiskOperation::Remove { file },
        4 => DiskOperation::Link { file, source: KEY.volume },
        5 if offset == 0 => DiskOperation::SyncDirectory,
        5 => DiskOperation::DropCache { file },
        6 => DiskOperation::Allocate { file, offset, length: length as u64 },
        7..13 => DiskOperation::Read {
            file,
            offset,
            length,
            bypasses_cache: kind == FileKind::Segment && length > 4 * BLOCK_SIZE,
            is_bulk: false,
        },
        _ => {
            let bytes = build_pattern(random.random_range(0..256), length);
            let buffers = bytes.chunks(2 * unit_bytes).map(Bytes::copy_from_slice);
            match random.random_range(0..8) {
                0 => DiskOperation::WriteDurably { file, offset, buffers: buffers.collect() },
                1..5 if kind == FileKind::Segment => {
                    // Runs of up to three blocks, with gaps of one.
                    let ranges = bytes.chunks(3 * BLOCK_SIZE).zip(0..).map(|(run, index)| {
                        let start = offset + index * 4 * BLOCK_SIZE as u64;
                        start..start + run.len() as u64
                    });
                    let runs = RunList::new(ranges.collect(), buffers.collect());
                    DiskOperation::WriteRuns { file, runs: runs.into() }
                }
                _ => DiskOperation::Write { file, offset, buffers: buffers.collect() },
            }
        }
    };
    let volume = if random.random_bool(0.8) { KEY.volume } else { CLONE_VOLUME };
    let requires_file = random.random_ratio(1, 4);
    DiskRequest { requires_file, ..DiskRequest::new(DiskRequestId(0), volume, operation) }
}

/// Removes error texts and space usage. A direct segment may also end in preallocated zeros.
fn normalize_result(result: DiskResult, operation: &DiskOperation, is_direct: bool) -> Vec<u8> {
    let is_padded = |file: FileId| is_direct && file.kind == FileKind::Segment;
    match (result, operation) {
        (Ok(DiskOutput::Data(bytes)), &DiskOperation::Read { file, length, .. }) => {
            let padding_bytes = if is_padded(file) { length - bytes.len() } else { 0 };
            [bytes.to_vec(), vec![0; padding_bytes]].concat()
        }
        (Ok(DiskOutput::Files(mut files)), _) => {
            // Each disk has identities of its own, so only their equality is compared.
            let identities = Vec::from_iter(files.iter().map(|info| info.identity));
            for info in &mut files {
                info.identity = identities.iter().filter(|id| **id == info.identity).count() as _;
                info.allocated_bytes = 0;
                info.size_bytes *= u64::from(!is_padded(info.file));
            }
            format!("{files:?}").into()
        }
        (Err(DiskError::Other(_)), _) => "other error".into(),
        (result, _) => format!("{result:?}").into(),
    }
}

fn compare_with_memory_disk(driver: &DiskDriver) {
    let (mut model, mut random) = (MemoryDisk::default(), SmallRng::seed_from_u64(1));
    let listings = [KEY.volume, CLONE_VOLUME]
        .map(|volume| DiskRequest::new(DiskRequestId(0), volume, DiskOperation::List));
    for request in listings.into_iter().chain((0..500).map(|_| generate_request(&mut random))) {
        driver.mailbox.send(Some(request.clone()));
        let expected = model.execute_request(KEY.shard, request.clone());
        let [actual, expected] = [receive_value(&driver.completions).1, expected].map(|result| {
            normalize_result(result, &request.operation, driver.disk.uses_direct_io())
        });
        assert!(actual == expected, "{request:?} returned {}", actual.escape_ascii());
    }
}

#[test]
fn every_engine_agrees_with_the_memory_disk() {
    start_all_drivers().for_each(|driver| compare_with_memory_disk(&driver));
}

#[test]
fn every_engine_completes_more_requests_than_its_queue_holds() {
    const BLOCK_COUNT: usize = 1500;
    let file = build_segment_id(0);
    let build_block = |seed| Bytes::from(build_pattern(seed, BLOCK_SIZE));
    let blocks: Vec<_> = (0..BLOCK_COUNT).map(build_block).collect();
    for driver in start_all_drivers() {
        // More buffers than one system call takes. The odd blocks are then overwritten with zeros.
        let buffers = blocks.clone().into();
        driver.execute_operation(DiskOperation::Write { file, offset: 0, buffers }).unwrap();
        let zeros = Bytes::from(vec![0; BLOCK_SIZE]);
        for index in (1..BLOCK_COUNT).step_by(2) {
            let (offset, buffers) = ((index * BLOCK_SIZE) as u64, vec![zeros.clone()].into());
            driver.submit_operation(0, DiskOperation::Write { file, offset, buffers });
        }
        (0..BLOCK_COUNT / 2).for_each(|_| assert_eq!(driver.wait_for_success(), 0));
        let reads = (0..BLOCK_COUNT as u64).map(|index| {
            let offset = index * BLOCK_SIZE as u64;
            let operation = DiskOperation::Read {
                file,
                offset,
                length: BLOCK_SIZE,
                bypasses_cache: false,
                is_bulk: false,
            };
            Some(DiskRequest::new(DiskRequestId(index), KEY.volume, operation))
        });
        driver.mailbox.send_batch(&mut reads.collect());
        let mut unread: Vec<_> = blocks.iter().map(Some).collect();
        for _ in 0..BLOCK_COUNT {
            let (DiskRequestId(index), result) = receive_value(&driver.completions);
            let block = unread[index as usize].take().expect("a request completed twice");
            let expected = if index % 2 == 0 { block } else { &zeros };
            assert!(matches!(result, Ok(DiskOutput::Data(bytes)) if bytes == expected));
        }
    }
}

#[test]
fn every_engine_notices_a_truncated_or_deleted_file() {
    let file = build_segment_id(0);
    for driver in start_all_drivers() {
        driver.execute_operation(build_write(0)).unwrap();
        fs::File::options().write(true).open(driver.get_path(file)).unwrap().set_len(100).unwrap();
        let read = DiskOperation::Read {
            file,
            offset: 0,
            length: BLOCK_SIZE,
            bypasses_cache: false,
            is_bulk: false,
        };
        let result = driver.execute_operation(read);
        assert!(matches!(result, Ok(DiskOutput::Data(bytes)) if bytes == build_pattern(0, 100)));
        fs::remove_file(driver.get_path(file)).unwrap();
        assert_eq!(driver.execute_operation(build_sync(0)).unwrap_err(), DiskError::NotFound);
        driver.execute_operation(build_write(0)).unwrap();
        assert!(driver.get_path(file).exists());
    }
}

#[test]
fn file_cache_is_bounded_and_keeps_dirty_files_open() {
    let driver = DiskDriver::start(create_memory_directory(), DEFAULT_OPTIONS);
    driver.execute_operation(build_write(0)).unwrap();
    for number in 1..50 {
        driver.execute_operation(build_write(number)).unwrap();
        driver.execute_operation(build_sync(number)).unwrap();
    }
    driver.execute_operation(DiskOperation::List).unwrap();
    let dirty_path = driver.get_path(build_segment_id(0));
    let open_paths: Vec<_> = fs::read_dir("/proc/self/fd")
        .unwrap()
        .filter_map(|entry| fs::read_link(entry.ok()?.path()).ok())
        .filter(|path| path.parent() == dirty_path.parent())
        .collect();
    assert_eq!(open_paths.len(), DEFAULT_OPTIONS.max_open_files);
    assert!(open_paths.contains(&dirty_path));
}

#[test]
fn defaults_follow_the_file_system_and_exclude_fault_injection() {
    let cases = [
        (create_memory_directory(), (DiskEngine::Inline, false)),
        (create_device_directory(), (get_device_engine(), true)),
    ];
    for (directory, expected) in cases {
        let disk = open_disk(&directory, DEFAULT_OPTIONS).unwrap();
        assert_eq!((disk.get_engine(), disk.uses_direct_io()), expected);
        assert!(!disk.set_faults(pipevol_io::DiskFaults { error_rate: 1.0, ..Default::default() }));
    }
}

/// Runs `test` on a thread where `system_call` fails with `errno` if it matches `rules`. Threads
/// that the test starts inherit the filter.
pub fn run_with_failing_call(system_call: i64, rules: Vec<SeccompRule>, errno: i32, test: fn()) {
    let architecture = std::env::consts::ARCH.try_into().unwrap();
    let (rules, action) = ([(system_call, rules)].into(), SeccompAction::Errno(errno as u32));
    let filter = SeccompFilter::new(rules, SeccompAction::Allow, action, architecture).unwrap();
    let thread = std::thread::spawn(move || {
        seccompiler::apply_filter(&BpfProgram::try_from(filter).unwrap()).unwrap();
        test();
    });
    thread.join().unwrap();
}

/// Checks that the defaults work as `expected`, and that the `explicit` options are refused.
fn check_fallback(expected: (DiskEngine, bool), explicit: DiskOptions) {
    let driver = DiskDriver::start(create_device_directory(), DEFAULT_OPTIONS);
    assert_eq!((driver.disk.get_engine(), driver.disk.uses_direct_io()), expected);
    compare_with_memory_disk(&driver);
    let error = open_disk(&create_device_directory(), explicit).err().unwrap();
    assert!(error.to_string().contains("is configured but unavailable"), "{error}");
}

#[test]
fn denied_io_uring_falls_back_to_threads() {
    run_with_failing_call(libc::SYS_io_uring_setup, Vec::new(), libc::EPERM, || {
        let explicit = DiskOptions { engine: Some(DiskEngine::IoUring), ..DEFAULT_OPTIONS };
        check_fallback((DiskEngine::Threads, true), explicit);
    });
}

#[test]
fn unsupported_direct_io_falls_back_to_the_page_cache() {
    let flag = libc::O_DIRECT as u64;
    let has_flag =
        SeccompCondition::new(2, SeccompCmpArgLen::Dword, SeccompCmpOp::MaskedEq(flag), flag);
    let rules = vec![SeccompRule::new(vec![has_flag.unwrap()]).unwrap()];
    run_with_failing_call(libc::SYS_openat, rules, libc::EINVAL, || {
        let explicit = DiskOptions { uses_direct_io: Some(true), ..DEFAULT_OPTIONS };
        check_fallback((get_device_engine(), false), explicit);
    });
}
