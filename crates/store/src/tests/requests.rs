//! Ordering, batching and validation of single requests.

use pipevol_protocol::*;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::driver::*;
use crate::StoreTuning;
use crate::disk::{DiskOperation, FileKind};
use crate::log::record::get_log_files;
use crate::memory_disk::MemoryDisk;
use crate::superblock::SUPERBLOCK_FILES;

fn open_empty(tuning: StoreTuning) -> Driver {
    Driver::open(MemoryDisk::default(), build_options(tuning, 1 << 24)).unwrap()
}

#[test]
fn a_batch_is_one_data_write_and_one_write_to_each_log_copy() {
    let mut driver = open_empty(StoreTuning::default());
    (driver.io_counts, driver.events) = Default::default();
    for index in 0..100 {
        let (first_sequence, mutations) =
            (Sequence(index + 1), vec![build_write(index * 999, index)]);
        driver.store.handle_request(driver.now, StoreRequest::Mutate { first_sequence, mutations });
    }
    driver.complete_requests();
    assert_eq!(
        driver.io_counts.map(|counts| counts.write_count + counts.read_count),
        [0, 2, 0, 1, 0]
    );
    assert_eq!(
        (driver.events.len(), driver.store.get_progress().held.sequence),
        (1, Sequence(100))
    );
}

#[test]
fn writes_take_effect_in_sequence_order_whatever_their_completion_order() {
    let mut driver = open_empty(StoreTuning::default());
    driver.is_stalled = is_write;
    (1..=2).for_each(|value| driver.apply_mutations([build_write(7, value)]));
    assert_eq!(driver.pending.len(), 6, "writes to one block must be pipelined");
    while let Some(request) = driver.pending.pop() {
        assert_eq!(driver.store.get_progress().held.sequence, Sequence(0));
        driver.complete_request(request);
    }
    assert_eq!(driver.store.get_progress().held.sequence, Sequence(2));
    assert_eq!(
        Driver::open(driver.disk, driver.options).unwrap().read_blocks(7..8),
        [get_content(2)]
    );
}

#[test]
fn a_read_or_a_sync_does_not_wait_for_an_unrelated_write() {
    let mut driver = open_empty(StoreTuning::default());
    driver.apply_mutations([build_write(1, 1), build_write(2, 2)]);
    // The superblock's write is part of the sync.
    driver.is_stalled = |operation| {
        operation.get_written_file().is_some_and(|file| !SUPERBLOCK_FILES.contains(&file))
    };
    driver.apply_mutations([build_write(3, 3)]);
    assert_eq!(driver.read_blocks(1..2), [get_content(1)]);
    driver.send_request(StoreRequest::Sync { through: Sequence(2) }).unwrap();
    let Progress { held, durable, .. } = driver.store.get_progress();
    assert_eq!([held.sequence, durable.sequence], [Sequence(2); 2]);
}

#[test]
fn a_slot_is_not_reused_while_a_read_is_in_flight() {
    let mut driver = open_empty(StoreTuning::tiny());
    driver.apply_mutations([build_write(0, 0)]);
    driver.is_stalled = |operation| matches!(operation, DiskOperation::Read { file, .. } if file.kind == FileKind::Segment);
    assert_eq!(
        driver.send_request(StoreRequest::Read { tag: TAG, view: View::Head, range: 0..1 }),
        Ok(None)
    );
    (1..200).for_each(|value| driver.apply_mutations([build_write(0, value)]));
    driver.wait_until_idle();
    driver.is_stalled = |_| false;
    assert_eq!(
        driver.take_reply(),
        Ok(Some(StoreReply::Blocks([BlockRun::Data(get_block(0))].into())))
    );
}

#[test]
fn power_loss_leaves_a_whole_version_no_older_than_the_flushed_one() {
    let mut driver = open_empty(StoreTuning::tiny());
    for value in 1..200 {
        driver.apply_mutations([build_write(0, value)]);
        let mut disk = driver.disk.clone();
        disk.lose_power(&mut SmallRng::seed_from_u64(value));
        let mut copy = Driver::open(disk, driver.options.clone()).unwrap();
        let position = copy.store.get_state().position;
        assert!(position >= driver.store.get_progress().durable);
        assert_eq!(
            copy.read_blocks(0..1),
            [if position.sequence.0 == 0 {
                Some(Content::Zero)
            } else {
                get_content(position.sequence.0)
            }]
        );
    }
    // One more is allocated ahead of the writes.
    assert!(driver.list_files(FileKind::Segment).len() <= 3 + 1, "slots were not reused");
}

#[test]
fn long_listings_continue_where_they_stopped() {
    let mut driver = open_empty(StoreTuning::default());
    let expected: Vec<_> = (0..10_000).map(|index| index * 3).collect();
    driver.apply_mutations(expected.iter().map(|block| build_write(*block, 0)));
    let (mut listed, mut range) = (Vec::new(), 0..u64::MAX);
    while !range.is_empty() {
        let request =
            StoreRequest::ListAllocated { tag: TAG, view: View::Head, range: range.clone() };
        let Ok(Some(StoreReply::Ranges { ranges, end })) = driver.send_request(request) else {
            panic!()
        };
        assert!(ranges.len() <= MAX_LIST_LENGTH as usize);
        listed.extend(ranges.into_iter().flatten());
        range.start = end;
    }
    assert_eq!(listed, expected);
    assert!(driver.scan_all().unwrap().iter().map(|entry| entry.key.block).eq(expected));
}

#[test]
fn long_diffs_continue_where_they_stopped() {
    let (base, snapshot) = (SnapshotId(1), SnapshotId(2));
    let create_snapshot = |id| Mutation::ChangeCatalog(CatalogChange::CreateSnapshot(id));
    for listing_steps in [1, 256] {
        let mut driver = open_empty(StoreTuning { listing_steps, ..StoreTuning::default() });
        let expected: Vec<_> = (0..10_000).map(|index| index * 3).collect();
        driver.apply_mutations([build_write(1, 0), build_write(3, 0), create_snapshot(base)]);
        driver.apply_mutations(expected.iter().map(|block| build_write(*block, 0)));
        driver.apply_mutations([create_snapshot(snapshot), build_write(2, 0)]);
        let (mut listed, mut range) = (Vec::new(), ALL_BLOCKS);
        while !range.is_empty() {
            let request =
                StoreRequest::ListDifferences { tag: TAG, base, snapshot, range: range.clone() };
            let Ok(Some(StoreReply::Differences(Some(list)))) = driver.send_request(request) else {
                panic!()
            };
            assert!(list.ranges.len() <= MAX_LIST_LENGTH as usize && list.is_valid_for(&range));
            listed.extend(list.ranges.into_iter().flat_map(|(blocks, _)| blocks));
            range.start = list.end;
        }
        assert_eq!(listed, expected);
    }
}

#[test]
fn invalid_requests_are_refused_and_change_nothing() {
    let mutate = |mutations: &[Mutation]| StoreRequest::Mutate {
        first_sequence: Sequence(1),
        mutations: [&[build_write(0, 0)], mutations].concat(),
    };
    let repair = |block, generation, run| StoreRequest::Repair {
        tag: TAG,
        token: FIRST_TOKEN,
        ranges: Vec::new(),
        versions: vec![(VersionKey { block, generation: Generation(generation) }, run)],
    };
    let scan = |ranges: [BlockRange; 2], limit| StoreRequest::Scan {
        tag: TAG,
        ranges: ranges.into(),
        limit,
        verifies_data: false,
        reuse: None,
    };
    let reset = |change: fn(&mut ShardState)| {
        let mut state = ShardState::default();
        change(&mut state);
        StoreRequest::Reset(Box::new(state))
    };
    let reversed = BlockRange { start: 5, end: 4 };
    let snapshots =
        (0..=MAX_SNAPSHOT_COUNT as u64).map(|id| CatalogChange::CreateSnapshot(SnapshotId(id)));
    let last_key = VersionKey { block: u64::MAX, generation: Generation(0) };
    let requests = [
        StoreRequest::Mutate { first_sequence: Sequence(2), mutations: vec![build_write(0, 0)] },
        mutate(&[build_write(ALL_BLOCKS.end, 0)]),
        mutate(&[build_write(u64::MAX, 0)]),
        mutate(&[Mutation::Write {
            first_block: 0,
            data: BlockData { bytes: vec![0; 9].into(), ..get_block(0) },
        }]),
        mutate(&[Mutation::Trim(reversed.clone())]),
        mutate(&[Mutation::Trim(0..u64::MAX)]),
        mutate(&[Mutation::ChangeCatalog(CatalogChange::AdvanceHead(Generation(u32::MAX)))]),
        mutate(&snapshots.map(Mutation::ChangeCatalog).collect::<Vec<_>>()),
        StoreRequest::Read { tag: TAG, view: View::Head, range: ALL_BLOCKS },
        StoreRequest::ListChanged { tag: TAG, since: Sequence(0), range: reversed },
        StoreRequest::ReadVersions { tag: TAG, keys: vec![last_key] },
        StoreRequest::SetRecordCopy(EncodedRecordCopy(
            vec![0; EncodedRecordCopy::MAX_BYTES + 1].into(),
        )),
        StoreRequest::SetLostRange {
            tag: TAG,
            token: FIRST_TOKEN,
            range: LostRange { blocks: 0..u64::MAX, ..Default::default() },
            is_lost: true,
        },
        scan([0..5, 4..9], 1),
        scan([0..4, 5..9], 0),
        scan([0..4, 5..9], u32::MAX),
        repair(0, 1, BlockRun::Zero(1)),
        repair(0, 0, BlockRun::Zero(u32::MAX)),
        repair(u64::MAX, 0, BlockRun::Lost(1)),
        reset(|state| state.position.sequence = Sequence(u64::MAX)),
        reset(|state| state.catalog.snapshots.push((SnapshotId(1), Generation(3)))),
        reset(|state| {
            state.catalog.branches.push(Branch { first: Generation(0), parent: Generation(0) })
        }),
        StoreRequest::Clone { tag: TAG, snapshot: SnapshotId(1), volume: KEY.volume },
        StoreRequest::Clone { tag: TAG, snapshot: SnapshotId(1), volume: VolumeId(2) },
    ];
    for request in requests {
        let mut driver = open_empty(StoreTuning::default());
        let result = driver.send_request(request.clone());
        assert!(matches!(result, Err(StoreError::InvalidRequest(_))), "{request:?} got {result:?}");
        assert_eq!(
            Driver::open(driver.disk, driver.options).unwrap().store.get_state(),
            ShardState::default()
        );
    }
}

/// A salvage can repeat a clone at the same sequence with other data, and a takeover does not
/// compare stores whose states are equal.
#[test]
fn clones_from_different_epochs_have_different_states() {
    let (snapshot, key) = (SnapshotId(1), ShardKey { volume: VolumeId(2), ..KEY });
    let [earlier, later] = [1, 2].map(|epoch| {
        let options = build_options(StoreTuning::tiny(), 0);
        let mut source = Driver::open(MemoryDisk::default(), options).unwrap();
        let mut state = Box::<ShardState>::default();
        state.position.epoch = Epoch(epoch);
        source.store.handle_request(source.now, StoreRequest::Reset(state));
        let cut = Mutation::ChangeCatalog(CatalogChange::CreateSnapshot(snapshot));
        source.apply_mutations([build_write(0, epoch), cut]);
        let request = StoreRequest::Clone { tag: TAG, snapshot, volume: key.volume };
        assert_eq!(source.send_request(request), Ok(Some(StoreReply::Done)));
        source.options.key = key;
        Driver::open(source.disk, source.options).unwrap().store.get_state()
    });
    assert!(earlier.position < later.position, "{earlier:?}, {later:?}");
}

#[test]
fn a_record_copy_delays_no_query_and_an_unchanged_one_writes_nothing() {
    let mut driver = open_empty(StoreTuning::default());
    driver.apply_mutations([build_write(1, 1)]);
    driver.is_stalled = is_write;
    let copy = EncodedRecordCopy(vec![7; EncodedRecordCopy::MAX_BYTES].into());
    for _ in 0..2 {
        driver.send_request(StoreRequest::SetRecordCopy(copy.clone())).unwrap();
        assert_eq!(driver.pending.len(), 2);
    }
    assert_eq!(driver.read_blocks(1..2), [get_content(1)]);
    assert_eq!(driver.scan_all().unwrap().len(), 1);
    driver.is_stalled = |_| false;
    driver.wait_until_idle();
    assert_eq!(Driver::open(driver.disk, driver.options).unwrap().store.get_record_copy(), copy);
}

#[test]
fn a_disk_that_another_program_fills_delays_changes_and_stops_no_read_or_open() {
    let mut driver = open_empty(StoreTuning::tiny());
    driver.apply_mutations([build_write(0, 7)]);
    driver.wait_until_idle();
    driver.disk.set_capacity_bytes(0);
    // The memtable becomes full, so the last writes are not even admitted.
    driver.apply_mutations((1..3000).map(|block| build_write(block, block)));
    for _ in 0..20 {
        driver.fire_timeout();
        assert_eq!(driver.read_blocks(0..1), [get_content(7)]);
    }
    assert!(driver.store.get_progress().space.is_full && driver.store.has_blocked_change());

    let mut restarted = Driver::open(driver.disk.clone(), driver.options.clone()).unwrap();
    let replies = [
        StoreRequest::SetFence(Fence { epoch: Epoch(1), owner: OwnerId(1) }),
        StoreRequest::Reset(restarted.store.get_state().into()),
        StoreRequest::SetRecordCopy(EncodedRecordCopy(vec![1; 5000].into())),
        StoreRequest::SyncAll { tag: TAG },
    ]
    .map(|request| restarted.send_request(request).unwrap());
    assert_eq!(replies, [None, None, None, Some(StoreReply::Done)]);
    assert_eq!(restarted.read_blocks(0..1), [get_content(7)]);

    driver.disk.set_capacity_bytes(u64::MAX);
    driver.wait_until_idle();
    assert_eq!(driver.read_blocks(2999..3000), [get_content(2999)]);
    assert!(!driver.store.get_progress().space.is_full);
}

#[test]
fn allocation_that_outlasts_its_log_does_not_fail_the_next_checkpoint() {
    let mut driver =
        Driver::open(MemoryDisk::default(), build_options(StoreTuning::tiny(), 1 << 20)).unwrap();
    driver.is_stalled = |operation| matches!(operation, DiskOperation::Allocate { file, .. } if *file == get_log_files(0)[0]);
    while driver.pending.is_empty() {
        driver.send_request(StoreRequest::SetLineage(Lineage::default())).unwrap();
    }
    for _ in 0..2 {
        let reply = driver.send_request(StoreRequest::Checkpoint { tag: TAG });
        assert_eq!(reply, Ok(Some(StoreReply::Done)));
        // An idle store removes its previous log.
        driver.run_for(4 * driver.options.tuning.idle_delay);
        driver.is_stalled = |_| false;
        driver.complete_requests();
    }
}
