//! A real store commits through the journal of a file system in memory, which runs within the store's turns.

use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::{Duration, Instant};

use pipevol_io::{DiskFaults, DiskOptions, DiskQueue, EventLoopPool, Turn};
use pipevol_protocol::{BlockData, Mutation, Sequence, StoreRequest};
use pipevol_store::{IndexCache, Store, StoreEvent, StoreOptions};

use crate::disk_driver::{DEFAULT_OPTIONS, KEY, create_memory_directory, open_disk};
use crate::{TEST_TIMEOUT, build_pattern, spawn_task};

/// Without a delay, with one that the store serves, and with one that it leaves to the journal's task.
const LATENCIES: [Duration; 3] =
    [Duration::ZERO, Duration::from_micros(900), Duration::from_millis(5)];
/// The journal prepares its segments and writes its second markers meanwhile, so its task is idle afterwards.
const PAUSE_DURATION: Duration = Duration::from_millis(400);
/// Below the 10 s after which the journal's task wakes to remove unused segments, and would find a forgotten commit.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(7);

fn open_store() -> Store {
    let options = StoreOptions {
        key: KEY,
        tuning: Default::default(),
        cache: IndexCache::new(1 << 20),
        maintenance_budget: Default::default(),
        space_budget: Default::default(),
        discards_damaged: false,
        accepts_loss: false,
        random_seed: 1,
        staging_ring: None,
        witness: None,
    };
    Store::open(options, Instant::now())
}

fn write_and_sync(store: &mut Store, now: Instant, sequence: Sequence) {
    let data = BlockData::new(build_pattern(0, 4096).into());
    let mutations = vec![Mutation::Write { first_block: 0, data }];
    store.handle_request(now, StoreRequest::Mutate { first_sequence: sequence, mutations });
    store.handle_request(now, StoreRequest::Sync { through: sequence });
}

/// Runs a store that syncs two writes, until `is_finished`, which gets it and the number of its commits since the
/// second write. Returns when all of its disk requests have ended.
fn run_store(latency: Duration, is_finished: fn(&Store, usize) -> bool) {
    let directory = create_memory_directory();
    let options = DiskOptions { allows_fault_injection: true, ..DEFAULT_OPTIONS };
    let disk = open_disk(&directory, options).unwrap();
    disk.set_faults(DiskFaults { latency, ..DiskFaults::default() });
    let (pool, (guard, activity)) = (EventLoopPool::new(Some(1)), channel::<()>());
    let (finish_sender, finish_signal) = channel();
    let _mailbox = spawn_task(&pool, |context| {
        let mut queue = DiskQueue::new(context, disk, KEY, guard).unwrap();
        let (mut store, mut commit_count, mut second_write_at) = (open_store(), None, None);
        move |_: Vec<()>| {
            let now = Instant::now();
            store.handle_timeout(now);
            queue.handle_timeout(now);
            for (id, result) in queue.drain_completions() {
                store.handle_disk_completion(now, id, result);
            }
            while let Some(event) = store.poll_event() {
                match event {
                    StoreEvent::Opened => write_and_sync(&mut store, now, Sequence(1)),
                    StoreEvent::Response(_) => {}
                    StoreEvent::Failed(error) => panic!("the store failed: {error}"),
                }
            }
            if commit_count.is_none()
                && store.get_progress().durable.sequence == Sequence(1)
                && *second_write_at.get_or_insert(now + PAUSE_DURATION) <= now
            {
                (commit_count, second_write_at) = (Some(0), None);
                write_and_sync(&mut store, now, Sequence(2));
            }
            while let Some(request) = store.poll_disk_request(now) {
                let is_commit = request.operation.is_journal_commit();
                commit_count = commit_count.map(|count| count + usize::from(is_commit));
                queue.submit_request(now, request);
            }
            queue.finish_turn();
            if is_finished(&store, commit_count.unwrap_or(0)) {
                finish_sender.send(()).unwrap();
                Turn::Exit
            } else if queue.has_completions() {
                Turn::Yield
            } else {
                let deadlines = [store.poll_timeout(), queue.poll_timeout(now), second_write_at];
                Turn::Wait(deadlines.into_iter().flatten().min())
            }
        }
    });
    assert_eq!(finish_signal.recv_timeout(TEST_TIMEOUT), Ok(()), "{latency:?}");
    let result = activity.recv_timeout(COMMIT_TIMEOUT);
    assert_eq!(result, Err(RecvTimeoutError::Disconnected), "{latency:?}");
}

#[test]
fn commit_completes_whichever_task_serves_its_deadlines() {
    for latency in LATENCIES {
        run_store(latency, |store, commit_count| {
            commit_count > 0 && store.get_progress().durable.sequence == Sequence(2)
        });
    }
}

#[test]
fn journal_finishes_the_commit_of_a_store_that_has_ended() {
    for latency in LATENCIES {
        run_store(latency, |_, commit_count| commit_count > 0);
    }
}
