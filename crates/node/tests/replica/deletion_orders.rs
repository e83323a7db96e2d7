//! The store of a live volume is deleted only if the manager still orders that at the time of the deletion.

use std::sync::atomic::Ordering;
use std::time::Duration;

use pipevol_api::{ReplicaDeletion, VolumeMarker};
use pipevol_protocol::Membership;
use rustix::fs::{CWD, FileType, Mode, mknodat};

use crate::fixture::Fixture;
use crate::{VOLUME, check_block, open_store, write_blocks};

/// Creates a store on the first disk, and returns the order to delete it.
async fn create_surplus_store(fixture: &mut Fixture) -> ReplicaDeletion {
    let disk = fixture.start_daemon().await.disks[0].id;
    write_blocks(&mut open_store(fixture, disk, VOLUME).await.0, 5).await;
    fixture.wait_for_report(|report| report.disks[0].volumes.contains(&VOLUME)).await;
    let marker = Some(VolumeMarker::for_departure(&Membership::default()));
    ReplicaDeletion { disk, volume: VOLUME, marker }
}

#[tokio::test]
async fn order_that_the_manager_has_withdrawn_since_its_delivery_deletes_nothing() {
    let mut fixture = Fixture::new().await;
    let order = create_surplus_store(&mut fixture).await;
    let disk = order.disk;
    let report = fixture.change_assignments(|assignments| assignments.deletions.push(order)).await;
    assert_eq!(report.disks[0].volumes, [VOLUME].into());
    fixture.change_assignments(|assignments| assignments.deletions.clear()).await;
    check_block(&mut open_store(&fixture, disk, VOLUME).await.0, 5).await;
}

#[tokio::test]
async fn slow_write_of_the_marker_does_not_expire_a_confirmed_order() {
    const MARKER_WRITE_DURATION: Duration = Duration::from_secs(6);
    let mut fixture = Fixture::new().await;
    let order = create_surplus_store(&mut fixture).await;
    fixture.confirms_deletions.store(true, Ordering::Relaxed);
    // The daemon's open of this FIFO blocks until it has a reader.
    let path = fixture.config.data_dirs[0].join(".markers.json.tmp");
    mknodat(CWD, &path, FileType::Fifo, Mode::RUSR | Mode::WUSR, 0).unwrap();
    let reader = std::thread::spawn(move || {
        std::thread::sleep(MARKER_WRITE_DURATION);
        std::fs::read(path).unwrap()
    });
    let report = fixture.change_assignments(|assignments| assignments.deletions.push(order)).await;
    assert!(!reader.join().unwrap().is_empty());
    assert_eq!(report.disks[0].volumes, [].into());
}
