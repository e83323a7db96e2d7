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
the same send as the reads or the sync of its round, so a lone read still takes one round trip.

The lease is gone altogether. A takeover no longer waits up to 1.25 s for it, and a replica keeps no time.
The price is that a paused member delays reads, like writes, until its eviction.
