//! Targets that format version 1 has written must stay readable. Never change the fixtures.

use std::path::PathBuf;

use pipevol_api::{Secret, TargetSpec};

use super::*;

const KEY: &str = "0123456789abcdef0123456789abcdef";

fn list_specs(root: PathBuf) -> [TargetSpec; 2] {
    [("plain", None), ("encrypted", Some(Secret::new(KEY)))].map(|(name, key)| TargetSpec {
        url: url::Url::from_file_path(root.join(name)).unwrap().into(),
        key,
        ..TargetSpec::default()
    })
}

/// The same changes made the fixtures. The second snapshot has an increment in two regions.
fn build_volume() -> (ModelVolume, [SnapshotId; 2]) {
    let volume = ModelVolume::new(600_000);
    volume.write_blocks([0, 1, 2, 9, 599_999]);
    let first = volume.create_snapshot();
    volume.write_blocks([1, 300_000]);
    volume.trim_blocks(9..10);
    (volume.clone(), [first, volume.create_snapshot()])
}

#[tokio::test]
async fn targets_of_version_1_restore() {
    let (volume, snapshots) = build_volume();
    for spec in list_specs(PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("fixtures/version-1")) {
        let repository = Repository::open(&spec).await.unwrap();
        let fixture = Fixture { store: FaultyStore::new(0), repository, volume: volume.clone() };
        let backups = fixture.repository.list_backups(None, 10).await.unwrap();
        for snapshot in snapshots {
            let source = volume.describe_snapshot(snapshot).0;
            let backup =
                backups.iter().find(|backup| backup.record.as_ref().unwrap().source == source);
            assert_eq!(
                fixture.restore_backup(backup.unwrap().id).await,
                Ok(volume.get_contents(snapshot))
            );
        }
    }
}

#[tokio::test]
#[ignore = "writes the fixtures of a new format version to $FIXTURE_DIRECTORY"]
async fn write_fixtures() {
    let (volume, snapshots) = build_volume();
    for spec in list_specs(std::env::var("FIXTURE_DIRECTORY").unwrap().into()) {
        let repository = Repository::initialize(&spec).await.unwrap();
        let fixture = Fixture { store: FaultyStore::new(0), repository, volume: volume.clone() };
        for snapshot in snapshots {
            fixture.upload_backup(&fixture.start_backup(snapshot).await.unwrap()).await.unwrap();
        }
    }
}
