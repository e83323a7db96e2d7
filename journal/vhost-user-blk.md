# The vhost-user-blk frontend

## Problem

Over NBD, a guest's write passes through QEMU's block layer and is copied into a socket and out of it.
vhost-user-blk lets the controller read the guest's virtqueues itself. One copy remains, because the
guest can change a buffer while it is hashed or sent, which would make the checksum wrong.

The difficulty is that a controller process serves many tenants on a few event loops. Most
vhost-user back ends serve one guest per process, and so may block or crash on its behalf.

Nothing below was timed: the choices follow from reading the libraries, QEMU and the specifications.
The comparison to run is `pipevol bench --connections 4 --queue-depth 256` with each `--frontend`.

## What the rust-vmm crates could not do

The plan was to use their request handler and their queue. We use their message types, descriptor
type, constants and volatile memory access, and wrote the rest.

| Component | Why it was not used |
|---|---|
| `vhost-user-backend` | It runs its own threads for each device. |
| `vhost::BackendReqHandler` | It retries `EAGAIN` in a loop, so half a header blocks or spins a thread. Its `get_vring_base` is synchronous, but that reply must wait for outstanding requests. |
| `virtio_queue::Queue` | `add_used` publishes the used index for each request, not each batch. A chain cannot be built from a head index, which resubmission needs. Its iterator just ends at a bad descriptor. |
| `GuestMemoryMmap` | A region is exactly its mapping. We round mappings out to whole pages, so that any file offset works and a huge-page mapping can be replaced. |

## One task per queue

Each queue is a client of the data path, exactly like an NBD connection, so limits, statistics and
the spreading over event loops needed no new code. The control socket is a Tokio task.

The first design stopped a queue by a message to its task. That leaves an interval in which the socket
is closed, the guest may reuse its memory, and a late read still writes to it. Now the queue, which
alone holds the mappings, is behind a mutex that the task takes once per turn. The control task
removes the queue before it closes the socket. A second mutex makes that lock fair: the standard one
lets a busy queue reacquire it ahead of a waiter, here the Tokio thread of the whole process.

A change of the memory table drains and restarts the queues. Swapping the table under running queues
would avoid that wait, but each outstanding read would then have to be translated again.

## Restart

After a disconnect QEMU knows only the used index. If requests completed out of order, continuing
from there repeats a completed request and loses an outstanding one. The inflight region fixes this;
`restart_check_fails_without_the_inflight_region` shows the failure. Further points:

- A kick or an interrupt can be lost with the process. A queue therefore starts without a kick, and
  interrupts once.
- A client can reconnect to a controller that did not restart. An original write that still waits for
  a partial-block merge could then be sequenced after its resubmitted copy and after a newer write. A
  new connection waits until the queues of every closed one have withdrawn their unsequenced writes.
- QEMU reads the configuration space when it creates the device, not when it reconnects. We announce
  a change after a reconnect, or the guest would miss a resize that coincided with the restart. For
  the same reason the guest cannot switch the write cache off: we would forget that.

cloud-hypervisor passes the available index instead. SIGKILL worked, because the log overrides that index. SIGTERM
drained the queue and marked the log unused, so the requests that the guest added meanwhile were skipped.

| Option | Result |
|---|---|
| Keep the log in use after SIGTERM | Helps only clients with an inflight region. |
| Always start at the used index | After a crash without a log, it repeats completed requests. |
| Start there if the used ring's event index equals it | Chosen. The device owns that field, and now keeps the two equal only while the completed requests are a prefix. |

## A client that misbehaves

**Truncated memory** raises SIGBUS. Requiring `F_SEAL_SHRINK` would be simplest, but it excludes
QEMU's `memory-backend-file`, and libblkio's ring memfd cannot be sealed. Using `pread` would cost a
system call per buffer. Instead a handler maps zero pages over the region and sets a flag. The flag is
checked after the copy and before submission, or those zeros would be written to the volume.

**A full eventfd** blocks `write`. Setting `O_NONBLOCK` does not help, since the client shares that
flag, and `poll` before `write` is a race. We submit an empty Linux AIO read with `IOCB_FLAG_RESFD`,
whose completion adds to the counter without waiting. It is still one system call per interrupt, plus
one per 64 to discard the completion events.

**Other descriptors for interrupts.** The specification also allows a pipe, and User-mode Linux passes one end of a socket pair. We refused both,
so its `virtio_blk` failed to probe. A Unix stream socket is now accepted: `MSG_DONTWAIT` applies to one call, so the client cannot undo it. Its receive
side is shut down and must be empty, because closing a socket closes the descriptors that are queued in it, and that can block. A pipe stays refused.
Its writer takes a lock that a client can hold during a splice, and QEMU uses pipes only on hosts without eventfd. With Debian's User-mode Linux 6.1,
a direct write and read of 800 KiB then matched (one run).

**A chain with no status byte** stops the queue. Returning it as used looks more tolerant, but
libblkio's driver initializes the status to success, so the request would appear to have succeeded.

Not handled: `close` of a descriptor that a client passed can block (a FUSE file, a lingering
socket). That needs a compromised QEMU; a guest cannot cause it.
[bugs/blocking-descriptor-close.md](bugs/blocking-descriptor-close.md) has the later fix.

## The benchmark client

`bench` and `soak` use `virtio-driver`, libblkio's driver, so that a misreading of the specification
cannot cancel out between client and server. It hides its socket and has no timeouts, so one thread
per connection makes the handshake and then reads the configuration every 50 ms to notice a close. It
has no indirect descriptors and no inflight region; the scripted guest in
`crates/frontend/tests/vhost_user` and the real one in `scripts/test-workloads guest` cover those.

`scripts/test-workloads guest` passed with QEMU 7.2.22 and Linux 6.1 the first time that the guest loaded its
drivers: two queues, three controller restarts under load, then growth.

## One unexplained failure

The first run of `bench_and_soak_use_the_frontend` failed: the soak's depth-16 readers completed fewer
than 64 requests in 60 s, beside the depth-256 load and before any fault. No answer was wrong. The
2-core VM had a load average of about 60, replicas were being evicted as too slow, and a 2 MiB rebuild
took 7 s. Overload is the likely cause, but that is not proven: four later runs passed. Two other
guesses found no support. Handshakes took under 0.1 s of the client's 2 s timeout in a traced run. A
lost kick would stall a queue, yet the longest of 91,000 reads at depths 1 and 8 per queue took 35 ms.

It did not repeat at 2ec9230. That soak passed ten times on a 32-core VM with a load average near 170, and three times on one core
beside 30 busy loops. Those three took 27 to 57 s, and their longest request 1.7 s. The cause remains unproven.
