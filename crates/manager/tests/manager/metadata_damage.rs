//! Damaged stores and backups, and the migration to records with checksums.

use std::fs;

use pipevol_api::MetadataBackup;
use pipevol_manager::rules::Records;
use pipevol_manager::store::{MetadataStore, add_checksum};
use pipevol_manager::{restore_backup, run_manager};
use serde_json::json;

use crate::daemon::Deployment;
use crate::metadata_store::commit_writes;

const PAGE_BYTES: usize = 4096;
/// The backups of metadata formats 1 and 2.
const RELEASED_BACKUPS: [&str; 2] = [
    include_str!("../fixtures/release-0.1.0/backup.json"),
    include_str!("../fixtures/release-0.2.0/backup.json"),
];

async fn put_records(store: &MetadataStore, records: Records) {
    commit_writes(
        store,
        None,
        records.into_iter().map(|(key, value)| (key, Some(value))).collect(),
    )
    .await;
}

/// Returns a stopped deployment whose store was converted from `format_version`, and its backup.
/// An interrupted migration had added `checksum_count` checksums before.
async fn migrate_store(
    format_version: usize,
    checksum_count: usize,
) -> (Deployment, MetadataBackup) {
    let MetadataBackup { cluster_id, mut records, .. } =
        serde_json::from_str(RELEASED_BACKUPS[format_version - 1]).unwrap();
    let leader = json!({
        "format_version": format_version, "cluster_id": cluster_id, "holder": "vacant",
        "term": 1, "transaction_id": 1,
    });
    records.insert("leader".into(), leader.to_string());
    for (key, value) in records.iter_mut().rev().take(checksum_count) {
        *value = add_checksum(key, value);
    }
    let mut deployment = Deployment::new(1, None);
    deployment.configs[0].cluster_id = cluster_id;
    put_records(&MetadataStore::open(&deployment.configs[0]).unwrap(), records).await;
    deployment.start_manager(0).await;
    let volume = deployment.create_admin().get_volume("db").await.unwrap();
    assert_eq!(
        (volume.snapshot_count, volume.limits.max_iops, volume.uri.is_some()),
        (1, Some(5000), true)
    );
    let backup = deployment.create_admin().create_backup().await.unwrap();
    deployment.stop_manager(0).await;
    (deployment, backup)
}

/// Changes a volume's size, or removes that record's checksum.
fn damage_volume_record(records: &Records, removes_checksum: bool) -> Records {
    let mut records = records.clone();
    let (_, value) = records.iter_mut().find(|(key, _)| key.starts_with("volumes/")).unwrap();
    *value = match removes_checksum {
        true => value.replace("checksum", "bhecksum"),
        false => value.replace("\"size_bytes\":", "\"size_bytes\":1"),
    };
    records
}

async fn check_migrated_records(format_version: usize, checksum_count: usize) {
    let (deployment, backup) = migrate_store(format_version, checksum_count).await;
    let config = &deployment.configs[0];
    assert!(backup.records.iter().all(|(key, value)| add_checksum(key, value) == *value));
    for removes_checksum in [false, true] {
        let records = damage_volume_record(&backup.records, removes_checksum);
        let damaged = MetadataBackup { records: records.clone(), ..backup.clone() };
        let error = restore_backup(config, damaged).await.unwrap_err().to_string();
        assert!(error.contains("fails its checksum"), "{error}");

        put_records(&MetadataStore::open(config).unwrap(), records).await;
        let shutdown = tokio::time::sleep(std::time::Duration::from_secs(60));
        let error = run_manager(config.clone(), shutdown).await.unwrap_err().to_string();
        assert!(
            error.contains("metadata.redb is damaged") && error.contains("volumes/"),
            "{error}"
        );
    }
}

#[tokio::test]
async fn formats_1_and_2_migrate_to_records_whose_damage_is_detected() {
    tokio::join!(
        check_migrated_records(1, 0),
        check_migrated_records(1, 3),
        check_migrated_records(2, 0),
        check_migrated_records(2, 3),
    );
}

#[tokio::test]
async fn backups_of_formats_1_and_2_are_restored_with_checksums() {
    for json in RELEASED_BACKUPS {
        let backup: MetadataBackup = serde_json::from_str(json).unwrap();
        let mut deployment = Deployment::new(1, None);
        let config = &mut deployment.configs[0];
        config.cluster_id = backup.cluster_id;
        restore_backup(config, backup).await.unwrap();
        let records = MetadataStore::open(config).unwrap().load_snapshot().await.unwrap().records;
        assert_eq!(records.keys().filter(|key| key.starts_with("volumes/")).count(), 2);
        assert!(records.iter().all(|(key, value)| add_checksum(key, value) == *value));
    }
}

#[tokio::test]
async fn damaged_database_gives_its_last_commit_or_an_error_that_names_the_file() {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let mut config = Deployment::new(1, None).configs.remove(0);
    config.data_dir = directory.path().into();
    let path = directory.path().join("metadata.redb");
    let store = MetadataStore::open(&config).unwrap();
    for index in 0..20 {
        put_records(&store, [(index.to_string(), "x".repeat(500))].into()).await;
    }
    let expected = store.load_snapshot().await.unwrap().records;
    let crashed_image = fs::read(&path).unwrap();
    drop(store);

    for image in [crashed_image, fs::read(&path).unwrap()] {
        let pages = (0..image.len()).step_by(PAGE_BYTES);
        let used_pages = pages.filter(|offset| image[*offset..][..PAGE_BYTES] != [0; PAGE_BYTES]);
        let flip_bit = |offset: usize, bit: u8| (offset, vec![image[offset] ^ (1 << bit)]);
        // Byte 9 selects one of the two commits in the header, and has no checksum.
        let mut patches = Vec::from_iter((0..4).map(|bit| flip_bit(9, bit)));
        for offset in used_pages {
            patches.push((offset, vec![0; PAGE_BYTES]));
            patches.extend([0, 2, 80, 210].map(|index| flip_bit(offset + index, 0)));
        }
        let mut error_count = 0;
        for (offset, bytes) in patches {
            let mut damaged = image.clone();
            damaged[offset..][..bytes.len()].copy_from_slice(&bytes);
            fs::write(&path, damaged).unwrap();
            match async { MetadataStore::open(&config)?.load_snapshot().await }.await {
                Ok(snapshot) => {
                    assert!(snapshot.records == expected, "wrong records after damage at {offset}")
                }
                Err(error) => {
                    let error = error.to_string();
                    assert!(error.contains("metadata.redb") && !error.contains("panic"), "{error}");
                    error_count += 1;
                }
            }
        }
        assert!(error_count > 0);
    }
}
