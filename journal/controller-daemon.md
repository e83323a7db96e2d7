# The controller daemon: what runs where

**Problem.** A 4 KiB write may cost 8 µs of CPU in four processes together. The daemon must also
accept clients, follow the manager and survive a bug in one volume, and none of that may reach the
write path.

## Connections and shards are separate tasks

| Option | Cost per batch | Other effects |
|---|---|---|
| One object per event loop that owns all its connections and shards, and calls them directly | No lock | A second path for other loops; its own fair scheduling; a panic stops every volume on the loop |
| One task per connection and per shard, with mailboxes | A few uncontended locks, and one move of each message | One path for both cases; the loop's scheduler gives turns and contains panics |

The plan was the first option. The second was built, because a mailbox makes no system call unless
the receiving thread sleeps, and its cost is per batch. The first was not built or timed.

System calls of the event loop thread, from one `strace -c -p TID` run each of 100 batches of 4 KiB
writes (one shard, one connection, dev profile, a heavily loaded 2-core VM):

| Writes per batch | Receives | Sends | `epoll_wait` | Other | Total per batch | Per write |
|---|---|---|---|---|---|---|
| 1 | 4.6 | 4.6 | 3.4 | 0.8 | 13.4 | 13.4 |
| 32 | 5.0 | 4.6 | 3.7 | 1.1 | 14.4 | 0.45 |

One client and three links need at least four receives and four sends, and the totals include the
pings and timers of these slow runs. The count hardly depends on the batch size, so only submitting
several sockets in one call (io_uring) could lower it much.

The handshake runs on Tokio and reads exactly one message at a time, so the event loop receives a
bare socket with no buffered bytes. TLS was added there without touching the transmission phase.

## Backpressure

A connection is not read while it has 2,048 requests outstanding, or 16 MiB in outstanding payloads
and unsent replies. One budget covers both, because a read moves from the first to the second
without changing its size. Two cases escaped the first design:

- A block status request has no payload, but its reply can have thousands of extents. It now
  reserves 1 MiB.
- A client could fill its budget on an unavailable volume, disconnect and repeat, while the shards
  kept the payloads until their deadline. A connection now holds its slot until its last request
  has completed.

## Closing

On shutdown the specification suggests answering with `ESHUTDOWN`. The daemon instead stops reading,
finishes the admitted requests and closes, so that a client that reconnects and resends sees no
error during a restart. `qemu-io` with `reconnect-delay` wrote and read back 150 ranges without an
error through one SIGTERM and one SIGKILL of the controller.

Draining ends after 3 s, because a detach of an unavailable volume must not wait for the 30 s I/O
timeout. That left unsequenced writes in the shards. A partial-block write among them waits for a
read of its block, so a revert that followed the detach could be sequenced first, and the write
would then change the reverted volume. Shards now drop the unsequenced writes of a closed connection.
This was found by reading. Without the fix, the test
`detach_of_an_unavailable_volume_discards_its_waiting_writes` shows a write that takes effect after
the detach has returned.

## The cache of exports

An export must return while the managers are down, so assignments are cached on disk. Caching them
whole would rewrite the file at every membership commit, and would let a takeover start from an old
list of replicas. A takeover needs a manager's commit anyway, so the cache keeps only names, sizes,
limits and exports, and the volume's controller starts with the first live assignment.

## `NO_HOLE`

The specification asks that the range be provisioned, so that later writes cannot fail for lack of
space. A redirect-on-write store cannot promise that, and storing zeros would turn a request with no
payload into up to 4 GiB of writes on each replica. The flag is accepted and has no effect.
