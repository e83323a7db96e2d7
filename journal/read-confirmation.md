# Reads without a clock

## Problem

A controller answered reads under a 1 s lease from every member. A host that was frozen together with its
monotonic clock resumed inside that lease, after another controller had taken over and written. It then
returned old data.

## Options

| Option | Result |
|---|---|
| `CLOCK_BOOTTIME` for the lease | Not built. It counts a suspend, but a paused VM can stop it too. |
| A majority answers after the read | Unsafe: a takeover may fence only one member. |
| Every member answers a ping that was sent after the read arrived | Chosen. |

Requests join a round, and a link has one ping outstanding, so the rounds grow with the load. A ping leaves in
the same send as the reads or the sync of its round, so a lone read still takes one round trip. A flush now
[carries its round in the sync request](flush-path.md#the-protocol).

The lease is gone altogether. A takeover no longer waits up to 1.25 s for it, and a replica keeps no time.
The price is that a paused member delays reads, like writes, until its eviction.

## Cost

Thousands of random reads/s at depth 256 on a 32-core VM, with 21 to 24 cores busy, in three alternating runs:

| Build | tmpfs | Reference layout |
|---|---|---|
| Leases | 710, 852, 788 | 671, 747, 717 |
| A ping whenever a link has none outstanding | 602, 643, 643 | 578, 589, 471 |
| One round at a time on all links (chosen) | 644, 695, 705 | 564, 662, 620 |
| No pings, which is unsafe | 764, 818, 819 | 738, 782, 693 |

I expected four outstanding pings to help, by saving the wait for the next round. They gave 571 against 541 in one run.
Spreading a batch over the members in groups of 6 blocks instead of 32 gave 708, since each gets a message anyway.

An injected disk stall on tmpfs raised the read p99 to 43 ms, because the injector blocked the event loop, and with it the
pings. It now holds the requests, as it does for io_uring. An event loop that really blocks, as on a tmpfs that is swapped
out, still delays every read.
