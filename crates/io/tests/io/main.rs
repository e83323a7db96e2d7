//! Tests with real threads, sockets and files.

mod disk;
mod disk_driver;
mod disk_faults;
mod disk_health;
mod disk_journal;
mod disk_replacement;
mod event_loop;
mod fuzz;
mod network;
mod offloading;
mod stage_latency;
mod tls;

use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant};

use pipevol_io::{Context, EventLoopPool, Mailbox, Task, Turn};

/// Only a test that would otherwise hang reaches this.
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

/// A task whose turn is a closure that receives the turn's messages.
struct ClosureTask<M, F> {
    messages: Vec<M>,
    run_turn: F,
}

impl<M: Send + 'static, F: FnMut(Vec<M>) -> Turn + Send + 'static> Task for ClosureTask<M, F> {
    type Message = M;

    fn handle_message(&mut self, _now: Instant, message: M) {
        self.messages.push(message);
    }

    fn run_turn(&mut self) -> Turn {
        (self.run_turn)(std::mem::take(&mut self.messages))
    }
}

fn spawn_task<M: Send + 'static, F: FnMut(Vec<M>) -> Turn + Send + 'static>(
    pool: &EventLoopPool,
    create_closure: impl FnOnce(&Context) -> F,
) -> Mailbox<M> {
    pool.spawn_task(pipevol_protocol::VolumeId(0), |context, _| {
        Ok(ClosureTask { messages: Vec::new(), run_turn: create_closure(context) })
    })
    .unwrap()
}

/// Returns a channel that receives a value once a new task has had a turn.
fn probe_loop(pool: &EventLoopPool) -> Receiver<()> {
    let (sender, receiver) = channel();
    spawn_task(pool, |_| {
        move |_: Vec<()>| {
            let _ = sender.send(());
            Turn::Exit
        }
    });
    receiver
}

#[track_caller]
fn receive_value<T>(receiver: &Receiver<T>) -> T {
    receiver.recv_timeout(TEST_TIMEOUT).unwrap()
}

/// Returns bytes whose period is a prime, so that a misplaced range compares unequal.
fn build_pattern(seed: usize, length: usize) -> Vec<u8> {
    let period: Vec<u8> = (0..251).map(|index| (index + seed) as u8).collect();
    let mut bytes = period.repeat(length.div_ceil(period.len()));
    bytes.truncate(length);
    bytes
}
