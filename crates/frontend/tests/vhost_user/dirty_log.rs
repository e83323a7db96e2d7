//! The log that lets a client copy a running guest's memory to another host.

use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::fs::FileExt;

use pipevol_frontend::vhost_user::{Device, Message};
use pipevol_protocol::Output;
use rustix::fs::{MemfdFlags, memfd_create};
use vhost::vhost_user::message::FrontendReq::{SET_FEATURES, SET_LOG_BASE, SET_VRING_ADDR};

use crate::guest::*;

const PAGE_BYTES: u64 = 4096;
const LOG_BYTES: u64 = 2 * REGION_BYTES / PAGE_BYTES / 8;
const LOG_FEATURE: u64 = 1 << 26;

fn restart_queue(device: &mut Device) -> Worker {
    Worker(device.start_queues().unwrap().remove(0).worker)
}

/// Sends `message` to a device whose idle queue it stops.
fn stop_queue_with(device: &mut Device, worker: Worker, message: Message) {
    let mut reply = std::pin::pin!(device.handle_message(message));
    assert!(poll_once(reply.as_mut()).is_none(), "the queue still runs");
    worker.complete_requests([], Ok(Output::Done));
    drop(worker);
    poll_once(reply).expect("the queue has stopped").unwrap();
}

/// Executes one read that crosses a page boundary. Returns the pages that it has changed.
fn execute_read(guest: &Guest, worker: &Worker, byte: u8) -> BTreeSet<u64> {
    guest.submit_request(1, READ, 0, &[], 6144);
    let before = guest.read_bytes(0, 2 * REGION_BYTES);
    let (context, _) = worker.take_only_request();
    worker.complete_requests([context], Ok(Output::Data([vec![byte; 6144].into()].into())));
    let after = guest.read_bytes(0, 2 * REGION_BYTES);
    let pages = before.chunks(PAGE_BYTES as usize).zip(after.chunks(PAGE_BYTES as usize));
    (0..).zip(pages).filter(|(_, (old, new))| old != new).map(|(page, _)| page).collect()
}

fn take_marked_pages(log: &File) -> BTreeSet<u64> {
    let mut bits = [0; LOG_BYTES as usize];
    log.read_exact_at(&mut bits, 0).unwrap();
    log.write_all_at(&[0; LOG_BYTES as usize], 0).unwrap();
    (0..LOG_BYTES * 8).filter(|page| bits[*page as usize / 8] & 1 << (page % 8) != 0).collect()
}

#[test]
fn exactly_the_changed_pages_are_marked_while_the_feature_is_set_also_after_a_handover() {
    let mut guest = Guest::new(EVENT_INDEX_FEATURE);
    let (mut device, worker) = guest.connect();
    let log = File::from(memfd_create("log", MemfdFlags::CLOEXEC).unwrap());
    log.set_len(LOG_BYTES).unwrap();
    stop_queue_with(&mut device, worker, build_message(SET_LOG_BASE, &[LOG_BYTES, 0], &[&log]));
    let features = guest.features | 1 << 30;
    send_message(&mut device, SET_FEATURES, &[features | LOG_FEATURE], &[]).unwrap();
    let mut rings = describe_rings();
    (rings[0], rings[4]) = (1 << 32, USED_RING);
    send_message(&mut device, SET_VRING_ADDR, &rings, &[]).unwrap();
    let worker = restart_queue(&mut device);
    let changed_pages = execute_read(&guest, &worker, 1);
    assert!(changed_pages.len() >= 3 && changed_pages.contains(&(USED_RING / PAGE_BYTES)));
    assert_eq!(take_marked_pages(&log), changed_pages);

    let inherited = device.suspend_device().unwrap();
    let mut device = Device::new(guest.export.clone());
    device.resume_device(inherited).unwrap();
    let worker = restart_queue(&mut device);
    let changed_pages = execute_read(&guest, &worker, 2);
    assert_eq!(take_marked_pages(&log), changed_pages);

    stop_queue_with(&mut device, worker, build_message(SET_FEATURES, &[features], &[]));
    assert!(!execute_read(&guest, &restart_queue(&mut device), 3).is_empty());
    assert_eq!(take_marked_pages(&log), BTreeSet::new());
}
