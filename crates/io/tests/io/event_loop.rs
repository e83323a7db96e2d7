use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::sync::mpsc::{TryRecvError, channel};
use std::time::{Duration, Instant};

use pipevol_io::{EventLoopPool, Turn};

use crate::{TEST_TIMEOUT, probe_loop, receive_value, spawn_task};

#[test]
fn messages_arrive_in_order_and_no_wake_up_is_lost() {
    let pool = EventLoopPool::new(Some(1));
    let (senders, receivers): (Vec<_>, Vec<_>) = (0..3).map(|_| channel()).unzip();
    let mailbox = spawn_task(&pool, |_| {
        move |messages: Vec<(usize, u32)>| {
            messages.into_iter().for_each(|(index, value)| senders[index].send(value).unwrap());
            Turn::Wait(None)
        }
    });
    std::thread::scope(|scope| {
        for (index, receiver) in receivers.into_iter().enumerate() {
            let mailbox = &mailbox;
            scope.spawn(move || {
                for value in (0..6000).step_by(3) {
                    mailbox.send((index, value));
                    mailbox.send_batch(&mut vec![(index, value + 1), (index, value + 2)]);
                    (value..value + 3)
                        .for_each(|value| assert_eq!(receive_value(&receiver), value));
                }
            });
        }
    });
}

#[test]
fn idle_task_gets_one_turn_at_each_deadline_and_no_other() {
    let pool = EventLoopPool::new(Some(1));
    // The timer is first set for this later deadline.
    spawn_task(&pool, |_| |_: Vec<()>| Turn::Wait(Some(Instant::now() + Duration::from_hours(1))));
    let (sender, receiver) = channel();
    let mut delays = [0, 50, 200, 3000, 100].into_iter().map(Duration::from_micros);
    let mut deadline = Some(Instant::now());
    spawn_task(&pool, move |_| {
        move |_: Vec<()>| {
            sender.send(deadline.is_some_and(|deadline| deadline <= Instant::now())).unwrap();
            deadline = delays.next().map(|delay| Instant::now() + delay);
            Turn::Wait(deadline)
        }
    });
    (0..6).for_each(|_| assert!(receive_value(&receiver), "a turn came before its deadline"));
    assert!(receiver.recv_timeout(Duration::from_millis(100)).is_err());
}

#[test]
fn busy_tasks_do_not_starve_a_timer() {
    let pool = EventLoopPool::new(Some(1));
    spawn_task(&pool, |_| |_: Vec<()>| Turn::Yield);
    spawn_task(&pool, |context| {
        let waker = context.get_waker().clone();
        move |_: Vec<()>| {
            waker.wake_by_ref();
            Turn::Wait(None)
        }
    });
    let (sender, receiver) = channel();
    spawn_task(&pool, |_| {
        move |_: Vec<()>| match sender.send(()) {
            Ok(()) => Turn::Wait(Some(Instant::now() + Duration::from_millis(1))),
            Err(_) => Turn::Exit,
        }
    });
    (0..5).for_each(|_| receive_value(&receiver));
}

#[tokio::test]
async fn panic_closes_one_mailbox_and_the_loop_continues() {
    let pool = EventLoopPool::new(Some(1));
    let [victim, neighbor] = [(); 2].map(|()| {
        spawn_task(&pool, |_| {
            |messages: Vec<()>| {
                assert!(messages.is_empty(), "this panic is expected");
                Turn::Wait(None)
            }
        })
    });
    victim.send(());
    victim.wait_closed().await;
    receive_value(&probe_loop(&pool));
    assert!(victim.is_closed() && !neighbor.is_closed());
}

#[test]
fn dropping_the_pool_drops_its_tasks() {
    let pool = EventLoopPool::new(Some(2));
    let (sender, receiver) = channel();
    let mailbox = spawn_task(&pool, |_| {
        move |_: Vec<()>| {
            sender.send(()).unwrap();
            Turn::Wait(None)
        }
    });
    receive_value(&receiver);
    drop(pool);
    assert!(mailbox.is_closed());
    assert_eq!(receiver.try_recv(), Err(TryRecvError::Disconnected));
}

#[test]
fn task_leaves_a_busy_loop_and_returns_with_its_socket() {
    let pool = EventLoopPool::new(Some(2));
    let (mut client, server) = UnixStream::pair().unwrap();
    server.set_nonblocking(true).unwrap();
    let (sender, receiver) = channel();
    spawn_task(&pool, |context| {
        let mut socket = context.register_source(server, mio::Interest::READABLE).unwrap();
        move |_: Vec<()>| {
            while socket.is_readable() && socket.source.read(&mut [0]).is_ok_and(|count| count > 0)
            {
                sender.send(std::thread::current().name().unwrap().to_owned()).unwrap();
            }
            socket.clear_readable();
            Turn::Wait(None)
        }
    });
    let mut wait_for_thread = |expected_name: &str| {
        let deadline = Instant::now() + TEST_TIMEOUT;
        client.write_all(&[0]).unwrap();
        while receive_value(&receiver) != expected_name {
            assert!(Instant::now() < deadline, "the task did not move to {expected_name}");
            std::thread::sleep(Duration::from_millis(2));
            client.write_all(&[0]).unwrap();
        }
    };
    wait_for_thread("event-loop-0");
    // It is busy only on the first loop, so the other task is the one that has to stay away.
    let busy_task = spawn_task(&pool, |_| {
        |stop_messages: Vec<()>| match std::thread::current().name() {
            _ if !stop_messages.is_empty() => Turn::Exit,
            Some("event-loop-0") => {
                std::thread::sleep(Duration::from_millis(1));
                Turn::Yield
            }
            _ => Turn::Wait(Some(Instant::now() + Duration::from_millis(5))),
        }
    });
    wait_for_thread("event-loop-1");
    busy_task.send(());
    wait_for_thread("event-loop-0");
}
