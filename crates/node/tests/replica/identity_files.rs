//! A running node rewrites the identity files of its disks.

use std::fs;
use std::time::{Duration, Instant};

use crate::fixture::Fixture;
use crate::{VOLUME, check_block, open_store, write_blocks};

#[tokio::test]
async fn disk_whose_identity_files_were_deleted_while_it_was_open_opens_again() {
    let mut fixture = Fixture::new().await;
    let disk = fixture.start_daemon().await.disks[0].id;
    write_blocks(&mut open_store(&fixture, disk, VOLUME).await.0, 5).await;
    let paths = ["identity.0", "identity.1"].map(|name| fixture.config.data_dirs[0].join(name));
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    let deadline = Instant::now() + Duration::from_secs(30);
    while !paths.iter().all(|path| path.exists()) {
        assert!(Instant::now() < deadline, "no health check has restored {paths:?}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    fixture.stop_daemon().await;
    assert_eq!(fixture.start_daemon().await.disks[0].id, disk);
    check_block(&mut open_store(&fixture, disk, VOLUME).await.0, 5).await;
}
