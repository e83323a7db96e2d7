# Event loop, buffers and links

## Problem

One 4 KiB write may cost 8 µs of CPU time over a controller and three replicas, so the budget holds
only if each system call, wake-up and allocation is shared by a batch. A server also hosts 45
replicas, most of them idle, and a test machine hosts 400 replica processes.

The options below were compared by counting calls. None of the rejected ones was built or timed.

## Scheduling

| Option | Verdict |
|---|---|
| Tokio tasks | Its timers have a resolution of 1 ms, and injected latency is 100 µs. It stays on the control path. |
| io_uring for sockets | It could merge a turn's three calls into one, but containers often deny it, so epoll is needed anyway. |
| epoll with one state machine per task | Chosen. |

- **Timers.** One timerfd per loop. A busy task postpones its deadline in every turn, so the loop
  keeps the earlier deadline and accepts one spurious turn. The timerfd is set only before a sleep,
  and only if it would expire too late. It is edge-triggered, and never read.
- **Mailboxes.** A sender writes to the eventfd only if the receiving loop is asleep and nobody has
  woken it yet. A message within one loop makes no system call.
- **Short reads.** A read that returns less than was asked for has drained the socket, so the read
  that would return `EAGAIN` is skipped. The trap is a FIN that arrives with the last data: no second
  event follows, so `EPOLLRDHUP` keeps the socket readable.
- **Write interest** is registered only while a socket is full. A Unix socket reports `EPOLLOUT` when
  its peer reads, which would add a wake-up to every batch of replies.
- **Panics** are caught around each turn. A replica shard that panicked is started again only after
  its disk requests have ended, and then assumes that it granted a lease, as a restarted process does.

## System calls of a replica

`strace -c` on one replica's event loop, while fio wrote 6,144 random 4 KiB blocks at depth 64. This
was one run of a debug build on a busy 2-core VM, so the batches of about 40 writes are not typical.

| | `recvfrom` | `sendto` | `epoll_wait` | Disk writes | `timerfd_settime` | `futex` |
|---|---|---|---|---|---|---|
| tmpfs | 153 | 154 | 158 | 305 `pwritev` | 13 | 19 |
| ext4 | 155 | 164 | 209 | 168 `io_uring_enter` | 21 | 74 |

So a batch costs five calls on tmpfs, and no socket call returned `EAGAIN`. The tmpfs trace also had
516 `pread` calls, probably from the background scrub. A second trace showed two wasted calls:

- A store asks for its next background slice with a deadline in the past, and the loop set the timerfd
  to 1 ns and slept. It now polls without sleeping.
- An io_uring completion can end `epoll_wait` with `EINTR`, and only the next call reports the ring.
  This remains.

## Receive buffers

A write is copied from the socket into a pooled buffer of just over 1 MiB, and travels on as a
`Bytes` slice. The pool gets the buffer back through `BytesMut::try_reclaim`, so dropping a slice on
another thread is one atomic decrement.

A slice pins its whole buffer. With one long-lived 512-byte write in each buffer, 1,000 requests would
hold 1 GiB. Copying every small slice would add a copy to the main job, so slices are shared until 16
buffers of a loop are pinned, and small ones are copied from then on.

A message must be contiguous. Near the end of a buffer a read therefore stops 8 KiB after the current
message, which normally keeps the part that moves to the next buffer below that size.

## Handshake

It runs on Tokio, together with the read of the first frame, so an event loop only ever sees an
authenticated link whose shard is known. At the limit of 512 pending handshakes the listener closes
the oldest one. Refusing the newest would let 512 idle sockets lock every controller out.

The first handshake authenticated the peers and not the frames after it, so it refused every address
but loopback. `Stream` is the only type that calls `recv` and `sendmsg`, and it alone decides whether
the socket is exhausted, so [TLS](security.md) was later added inside it. There is one protocol version
so far: the handshake checks that the ranges overlap, and nothing depends on the result yet.
