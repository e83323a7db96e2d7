//! A removal follows its disk when the mount points change.

use std::fs;

use crate::fixture::Fixture;

#[tokio::test]
async fn removed_disk_stays_closed_when_its_mount_point_is_exchanged() {
    let mut fixture = Fixture::new().await;
    let directory = fixture.config.data_dirs[0].clone();
    fixture.config.data_dirs = vec![directory.join("first"), directory.join("second")];
    let disks = fixture.start_daemon().await.disks;
    let (removed, remaining) = (&disks[0], &disks[1]);
    fixture
        .change_assignments(|assignments| {
            assignments.removed_disks = vec![(removed.id, removed.path.clone())];
        })
        .await;
    fixture.wait_for_report(|report| report.disks.len() == 1).await;
    fixture.change_assignments(|assignments| assignments.removed_disks.clear()).await;

    let temporary_path = removed.path.with_extension("unmounted");
    for expected_path in [&removed.path, &remaining.path] {
        fixture.stop_daemon().await;
        fs::rename(&removed.path, &temporary_path).unwrap();
        fs::rename(&remaining.path, &removed.path).unwrap();
        fs::rename(&temporary_path, &remaining.path).unwrap();
        let opened = fixture.start_daemon().await.disks;
        let opened = Vec::from_iter(opened.iter().map(|disk| (disk.id, &disk.path)));
        assert_eq!(opened, [(remaining.id, expected_path)]);
    }
    fixture.stop_daemon().await;
}
