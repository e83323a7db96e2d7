use std::collections::VecDeque;

use super::client_queue::{MIN_EQUAL_PEAK_COUNT, PERIOD_DURATION, WINDOW_DURATION};
use super::*;

const STEP: Duration = Duration::from_micros(10);
/// At 80,000 writes/s, with 23 of the 24 writes of a full batch.
const MAX_BATCHES_PER_SECOND: u32 = 3478;
const SECOND: Duration = Duration::from_secs(1);
/// No depth in these tests reaches this rate, so the client runs a closed loop.
const UNLIMITED_RATE: u32 = 10_000_000;

/// A client, a batcher and replicas, on virtual time.
struct Simulation {
    now: Instant,
    batcher: WriteBatcher,
    queue_size: usize,
    /// Writes whose scheduled time has passed.
    unsent_count: f64,
    /// Writes that the client has sent during a pause of the input.
    unread_count: usize,
    queued_count: usize,
    /// The reply time of each dispatched write.
    replies: VecDeque<Instant>,
}

#[derive(Debug, Default)]
struct Counts {
    batch_count: u32,
    polling_window_count: u32,
    waiting_step_count: u32,
    /// The steps in which the controller took requests from the client.
    receive_count: u32,
    max_batch_size: usize,
}

impl Simulation {
    fn new(queue_size: usize) -> Self {
        let now = Instant::now();
        let (batcher, replies) = (WriteBatcher::new(now), VecDeque::new());
        Self {
            now,
            batcher,
            queue_size,
            unsent_count: 0.0,
            unread_count: 0,
            queued_count: 0,
            replies,
        }
    }

    fn get_depth(&self) -> usize {
        self.queued_count + self.replies.len()
    }

    fn run_client(&mut self, rate: u32, duration: Duration) -> Counts {
        let (mut counts, ends_at) = (Counts::default(), self.now + duration);
        while self.now < ends_at {
            self.now += STEP;
            self.unsent_count += f64::from(rate) * STEP.as_secs_f64();
            while self.unsent_count >= 1.0 && self.get_depth() + self.unread_count < self.queue_size
            {
                self.unsent_count -= 1.0;
                self.unread_count += 1;
            }
            while self.replies.pop_front_if(|time| *time <= self.now).is_some() {}
            counts.polling_window_count +=
                u32::from(self.batcher.record_depth(self.now, self.get_depth()));
            if self.unread_count > 0 && self.batcher.get_input_pause_end(self.now).is_none() {
                counts.receive_count += 1;
                (0..self.unread_count).for_each(|_| self.batcher.record_request(Some(4096)));
                self.queued_count += std::mem::take(&mut self.unread_count);
                self.batcher.record_depth(self.now, self.get_depth());
            }
            if !self.batcher.poll_dispatch(self.now) {
                counts.waiting_step_count += 1;
            } else if self.queued_count > 0 {
                counts.batch_count += 1;
                counts.max_batch_size = counts.max_batch_size.max(self.queued_count);
                // One round trip in a hundred is slow.
                let round_trip_us = if counts.batch_count % 100 == 0 { 900 } else { 300 };
                let replied_at = self.now + Duration::from_micros(round_trip_us);
                self.replies.resize(self.get_depth(), replied_at);
                self.queued_count = 0;
            }
        }
        counts
    }
}

#[test]
fn client_with_its_own_rate_is_batched_without_polling() {
    for rate in [10_000, 20_000, 80_000] {
        let mut simulation = Simulation::new(256);
        simulation.run_client(rate, WINDOW_DURATION);
        let counts = simulation.run_client(rate, SECOND);
        assert!(
            counts.batch_count <= MAX_BATCHES_PER_SECOND && counts.polling_window_count == 0,
            "{rate}: {counts:?}"
        );
        assert_eq!(counts.receive_count, counts.batch_count, "{rate}");
    }
}

#[test]
fn interval_shrinks_so_that_a_high_rate_does_not_enlarge_the_batches() {
    for rate in [160_000, 512_000] {
        let mut simulation = Simulation::new(1024);
        simulation.run_client(rate, WINDOW_DURATION);
        let counts = simulation.run_client(rate, SECOND);
        assert!(
            counts.batch_count <= rate / 23 && counts.max_batch_size <= 30,
            "{rate}: {counts:?}"
        );
    }
}

#[test]
fn steady_depth_between_slow_replies_is_not_a_full_queue() {
    let start = Instant::now();
    let mut batcher = WriteBatcher::new(start);
    for index in 0..10_000 {
        batcher.record_request(Some(4096));
        let depth = if index % 600 == 0 { 4 } else { 1 + index as usize % 2 };
        assert!(!batcher.record_depth(start + index * SECOND / 2000, depth), "{index}");
    }
}

#[test]
fn input_is_not_paused_soon_after_an_urgent_request() {
    let mut simulation = Simulation::new(256);
    simulation.run_client(80_000, WINDOW_DURATION);
    simulation.batcher.record_request(None);
    simulation.queued_count += 1;
    simulation.run_client(80_000, STEP);
    let counts = simulation.run_client(80_000, URGENT_PERIOD / 2);
    assert!(counts.receive_count >= 800, "{counts:?}");
    simulation.run_client(80_000, URGENT_PERIOD);
    let counts = simulation.run_client(80_000, URGENT_PERIOD);
    assert_eq!(counts.receive_count, counts.batch_count);
}

#[test]
fn closed_loop_client_gets_polling_and_never_waits() {
    let mut simulation = Simulation::new(0);
    for queue_size in [1, 256, 2, 64] {
        let is_smaller = queue_size < std::mem::replace(&mut simulation.queue_size, queue_size);
        let history_duration = 2 * (PERIOD_DURATION + WINDOW_DURATION) * u32::from(is_smaller);
        let duration = history_duration + (MIN_EQUAL_PEAK_COUNT + 1) * WINDOW_DURATION;
        simulation.run_client(UNLIMITED_RATE, duration);
        let counts = simulation.run_client(UNLIMITED_RATE, 10 * WINDOW_DURATION);
        assert_eq!(
            (counts.polling_window_count, counts.waiting_step_count),
            (10, 0),
            "{queue_size}"
        );
    }
}

#[test]
fn client_with_a_backlog_catches_up_and_is_batched_again() {
    let mut simulation = Simulation::new(256);
    simulation.unsent_count = 80_000.0;
    assert!(simulation.run_client(80_000, 8 * WINDOW_DURATION).polling_window_count > 0);
    assert!(simulation.unsent_count < 1.0);
    let counts = simulation.run_client(80_000, SECOND);
    assert!(
        counts.batch_count <= MAX_BATCHES_PER_SECOND && counts.polling_window_count == 0,
        "{counts:?}"
    );
}

#[test]
fn serial_flushes_allow_no_polling() {
    let start = Instant::now();
    let mut batcher = WriteBatcher::new(start);
    for index in 0..500 {
        batcher.record_request(None);
        assert!(!batcher.record_depth(start + index * SECOND / 500, 1));
    }
}

#[test]
fn write_waits_only_behind_another_and_only_until_the_deadline() {
    let start = Instant::now();
    let mut batcher = WriteBatcher::new(start);
    let submit_request = |batcher: &mut WriteBatcher, write_bytes, depth| {
        batcher.record_request(write_bytes);
        batcher.record_depth(start, depth);
        batcher.poll_dispatch(start)
    };
    assert!(submit_request(&mut batcher, Some(4096), 1));
    assert!(!submit_request(&mut batcher, Some(4096), 2));
    assert!(submit_request(&mut batcher, None, 3));
    assert!(submit_request(&mut batcher, Some(MAX_BATCH_BYTES), 4));
    assert!(!submit_request(&mut batcher, Some(4096), 5));
    assert!(batcher.poll_dispatch(batcher.get_deadline().unwrap()));
    assert_eq!(batcher.get_deadline(), None);
}

#[test]
fn input_is_not_paused_after_a_batch_that_may_have_filled_the_socket() {
    for (write_count, is_paused) in [(32, true), (38, false)] {
        let mut simulation = Simulation::new(256);
        simulation.run_client(80_000, WINDOW_DURATION);
        let Simulation { now, mut batcher, queued_count, .. } = simulation;
        let now = now + 2 * MAX_BATCH_INTERVAL;
        (queued_count..write_count).for_each(|_| batcher.record_request(Some(4096)));
        batcher.record_depth(now, 64);
        assert!(batcher.poll_dispatch(now));
        assert_eq!(batcher.get_input_pause_end(now).is_some(), is_paused, "{write_count}");
    }
}

fn create_pairing_simulation(queue_size: usize) -> Simulation {
    let mut simulation = Simulation::new(queue_size);
    simulation.batcher.set_pairing(true);
    simulation
}

#[test]
fn writes_of_a_slow_client_leave_in_pairs_only_while_pairing_is_enabled() {
    let mut simulation = create_pairing_simulation(256);
    let counts = simulation.run_client(2000, 2 * SECOND);
    assert!(counts.batch_count <= 2000 && counts.polling_window_count == 0, "{counts:?}");
    simulation.batcher.set_pairing(false);
    let counts = simulation.run_client(2000, SECOND);
    assert!(counts.batch_count >= 1990, "{counts:?}");
}

#[test]
fn pairing_delays_under_one_percent_of_the_writes_that_get_no_partner() {
    let steps_per_wait = write_pairing::MAX_WAIT.div_duration_f32(STEP).round() as u32;
    for (queue_size, rate) in [(1, 2000), (1, UNLIMITED_RATE), (256, 500)] {
        let counts = create_pairing_simulation(queue_size).run_client(rate, 4 * SECOND);
        let delayed_count = counts.waiting_step_count / steps_per_wait;
        assert!((1..counts.batch_count / 100).contains(&delayed_count), "{rate}: {counts:?}");
    }
}

#[test]
fn pairing_leaves_a_closed_loop_its_polling() {
    for queue_size in [1, 2, 3, 64] {
        let mut simulation = create_pairing_simulation(queue_size);
        simulation.run_client(UNLIMITED_RATE, (MIN_EQUAL_PEAK_COUNT + 1) * WINDOW_DURATION);
        let counts = simulation.run_client(UNLIMITED_RATE, 10 * WINDOW_DURATION);
        assert_eq!(counts.polling_window_count, 10, "{queue_size}");
    }
}

#[test]
fn frequent_flushes_suspend_pairing_and_never_wait() {
    for (flush_interval, is_paired) in [(41, true), (5, false)] {
        let start = Instant::now();
        let mut batcher = WriteBatcher::new(start);
        batcher.set_pairing(true);
        let mut held_count = 0;
        for index in 1..=2000 {
            let is_flush = index % flush_interval == 0;
            batcher.record_request((!is_flush).then_some(4096));
            let is_held = !batcher.poll_dispatch(start + index * SECOND / 2000);
            assert!(!(is_held && is_flush), "{index}");
            held_count += u32::from(is_held);
        }
        assert!(if is_paired { held_count > 950 } else { held_count < 20 }, "{held_count}");
    }
}

#[test]
fn single_write_waits_until_its_deadline_unless_it_is_large() {
    let start = Instant::now();
    let mut batcher = WriteBatcher::new(start);
    batcher.set_pairing(true);
    batcher.record_request(Some(MAX_PAIRED_WRITE_BYTES));
    assert!(!batcher.poll_dispatch(start));
    let deadline = start + write_pairing::MAX_WAIT;
    assert_eq!(batcher.get_deadline(), Some(deadline));
    assert!(batcher.poll_dispatch(deadline));
    batcher.record_request(Some(2 * MAX_PAIRED_WRITE_BYTES));
    assert!(batcher.poll_dispatch(deadline));
}

#[test]
fn only_a_full_queue_is_split_into_batches() {
    let cases = [(8, UNLIMITED_RATE, 16), (256, UNLIMITED_RATE, 64), (256, 80_000, usize::MAX)];
    for (queue_size, rate, expected_limit) in cases {
        let mut simulation = Simulation::new(queue_size);
        simulation.run_client(rate, SECOND);
        assert_eq!(simulation.batcher.get_turn_request_limit(), expected_limit);
    }
}
