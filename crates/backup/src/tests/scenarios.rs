//! What a backup reads, uploads and releases.

use std::time::Duration;

use pipevol_api::BackupState;
use pipevol_protocol::OperationError;
use rand::Rng;
use rand::rngs::SmallRng;

use super::*;

#[test]
fn increment_reads_only_the_changes_and_lists_nothing() {
    run_simulation(async {
        let fixture = Fixture::new(0, None, TINY_LAYOUT, 320);
        fixture.volume.write_blocks(0..200);
        let (first, first_contents, totals) = fixture.create_backup().await;
        assert_eq!(totals.read_bytes, 200 * BLOCK_BYTES);
        fixture.volume.write_blocks([3, 70, 300]);
        fixture.volume.trim_blocks(96..140);
        let (second, contents, totals) = fixture.create_backup().await;
        assert_eq!(totals.read_bytes, 3 * BLOCK_BYTES);
        assert_eq!(fixture.create_backup().await.2, TransferTotals::default());
        assert_eq!(fixture.store.get_behavior().request_counts.get("list"), None);
        assert_eq!(fixture.restore_backup(first).await, Ok(first_contents));
        assert_eq!(fixture.restore_backup(second).await, Ok(contents));
    });
}

#[test]
fn backup_reads_everything_once_its_base_snapshot_is_deleted_or_replaced() {
    for change_base in [ModelVolume::delete_snapshot, ModelVolume::replace_snapshot] {
        run_simulation(async {
            let fixture = Fixture::new(0, None, TINY_LAYOUT, 100);
            fixture.volume.write_blocks(0..100);
            fixture.create_backup().await;
            fixture.volume.write_blocks([5]);
            let snapshot = fixture.volume.create_snapshot();
            let record = fixture.start_backup(snapshot).await.unwrap();
            assert!(record.base.is_some());
            change_base(&fixture.volume, fixture.volume.list_snapshots()[0]);
            assert_eq!(fixture.upload_backup(&record).await.unwrap().read_bytes, 100 * BLOCK_BYTES);
            assert_eq!(
                fixture.restore_backup(record.id).await,
                Ok(fixture.volume.get_contents(snapshot))
            );
        });
    }
}

#[test]
fn interrupted_backup_resumes_at_its_checkpoint_on_a_base_that_was_deleted_meanwhile() {
    run_simulation(async {
        let fixture = Fixture::new(0, None, TINY_LAYOUT, 3200);
        fixture.volume.write_blocks(0..3200);
        let (base, ..) = fixture.create_backup().await;
        fixture.volume.write_blocks((0..3200).step_by(32));
        let snapshot = fixture.volume.create_snapshot();
        let record = fixture.start_backup(snapshot).await.unwrap();
        fixture.store.get_behavior().latency = Duration::from_millis(400);
        fixture.volume.fail_after_reads(Some(80));
        let error = fixture.upload_backup(&record).await.unwrap_err();
        assert!(
            matches!(error, BackupError::Volume { cause: OperationError::TimedOut, .. }),
            "{error}"
        );
        assert_eq!(
            fixture.restore_backup(record.id).await,
            Err(BackupError::IncompleteBackup(record.id))
        );

        assert_eq!(fixture.delete_and_collect(base).await, CollectionReport::default());
        let listing = fixture.repository.list_backups(None, 10).await.unwrap();
        assert_eq!(
            Vec::from_iter(listing.iter().map(|backup| backup.state)),
            [BackupState::Incomplete]
        );
        fixture.volume.fail_after_reads(Some(45));
        assert_eq!(fixture.upload_backup(&record).await.unwrap().read_bytes, 100 * BLOCK_BYTES);
        assert_eq!(
            fixture.repository.collect_garbage(base).await.unwrap().deleted_object_count,
            100
        );
        assert_eq!(
            fixture.restore_backup(record.id).await,
            Ok(fixture.volume.get_contents(snapshot))
        );
    });
}

#[test]
fn deletion_repacks_what_is_mostly_dead() {
    run_simulation(async {
        let fixture = Fixture::new(0, Some("key"), TINY_LAYOUT, 64);
        fixture.volume.write_blocks(0..64);
        let (first, ..) = fixture.create_backup().await;
        // Of the eight packs, this leaves none of the first, 3 blocks of the second, and half of the third.
        fixture.volume.write_blocks((0..13).chain(16..20));
        let (second, expected, _) = fixture.create_backup().await;
        let report = fixture.delete_and_collect(first).await;
        assert_eq!((report.deleted_object_count, report.repacked_object_count), (2, 1));
        assert!(report.released_bytes > 13 * model_volume::RANDOM_BYTES as u64);
        assert_eq!(
            fixture.repository.collect_garbage(first).await,
            Ok(CollectionReport::default())
        );
        assert_eq!(fixture.restore_backup(second).await, Ok(expected));
        assert_eq!(fixture.restore_backup(first).await, Err(BackupError::AbsentBackup(first)));
    });
}

/// Without the copies out of sparse packs, the last restore downloads 5.1 times its data.
#[test]
fn long_chain_of_random_changes_bounds_both_the_uploads_and_the_restore() {
    const BLOCK_COUNT: u64 = 1024;
    const CHANGED_COUNT: u64 = 60;
    run_simulation(async {
        let layout = Layout { region_block_count: BLOCK_COUNT as u32, pack_block_count: 128 };
        let (fixture, mut random) =
            (Fixture::new(0, None, layout, BLOCK_COUNT), SmallRng::seed_from_u64(0));
        fixture.volume.write_blocks(0..BLOCK_COUNT);
        let mut latest = fixture.create_backup().await;
        let full_bytes = latest.2.uploaded_bytes;
        for _ in 0..120 {
            fixture
                .volume
                .write_blocks((0..CHANGED_COUNT).map(|_| random.random_range(0..BLOCK_COUNT)));
            latest = fixture.create_backup().await;
            assert!(latest.2.read_bytes * 5 <= CHANGED_COUNT * BLOCK_BYTES * 6);
        }
        fixture.store.get_behavior().downloaded_bytes = 0;
        assert_eq!(fixture.restore_backup(latest.0).await, Ok(latest.1));
        let ratio = fixture.store.get_behavior().downloaded_bytes as f64 / full_bytes as f64;
        assert!(ratio < 2.6, "the restore downloaded {ratio} times its data");
    });
}

#[test]
fn paused_worker_does_not_replace_the_table_of_a_complete_backup() {
    run_simulation(async {
        let fixture = Fixture::new(0, None, TINY_LAYOUT, 32);
        fixture.volume.write_blocks(0..32);
        let (base, ..) = fixture.create_backup().await;
        fixture.volume.write_blocks([5]);
        let snapshot = fixture.volume.create_snapshot();
        let record = fixture.start_backup(snapshot).await.unwrap();
        fixture.store.get_behavior().latency = Duration::from_millis(1);
        let mut paused = Box::pin(fixture.upload_backup(&record));
        while fixture.store.get_behavior().request_counts["put index"] < 2 {
            assert!(tokio::time::timeout(Duration::from_millis(1), &mut paused).await.is_err());
        }
        // The second worker reads everything, so the base's packs are released.
        fixture.volume.delete_snapshot(fixture.volume.list_snapshots()[0]);
        fixture.upload_backup(&record).await.unwrap();
        fixture.delete_and_collect(base).await;
        paused.await.unwrap();
        assert_eq!(
            fixture.restore_backup(record.id).await,
            Ok(fixture.volume.get_contents(snapshot))
        );
    });
}
