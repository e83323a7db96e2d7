# Three state machines in the controller

## Problem

The controller must keep hundreds of requests in flight, use several cores for one volume, and run
unchanged in a deterministic simulator. The healthy set belongs to the volume, but a lock on it
would be taken by every write.

## Options

These were compared on paper. Only the last was built.

| Option | Why not |
|---|---|
| One state machine for the whole volume | One volume is limited to one core. |
| One for each shard, with the healthy set behind a lock or an atomic pointer | The simulator cannot explore the interleavings of shared memory, so the riskiest code would be the least tested. |
| One for each shard, each with its own healthy set | A failure costs one commit for each shard, and "the replica is healthy" stops having a meaning. |
| A router for each connection, a machine for each shard, and one for the volume, joined by FIFO messages | Chosen. |

The price is that a shard learns of a committed set some time after the commit. That is safe in
both directions because a shard only ever requires too many replicas: it drops a member only on
`SetMembers`, and it starts to require a joining replica before the join is proposed.

## Decisions inside a shard

- **Inputs record, `poll_action` acts.** A batch of 64 requests becomes two frames for each replica,
  and one cumulative acknowledgement completes all of them. No batching timer is needed.
- **Hot blocks need no lock.** Replicas apply in sequence order, so overlapping writes are sent at
  once. A read notes the latest in-flight write to its range, is sent at once too, and its *result*
  waits for that write's commit. The first sketch delayed the read itself, which costs two round
  trips and can starve on a hot block.
- **Partial writes** merge into the in-flight copy of their block if there is one, so a stream of
  512-byte writes to one block costs one read in total.
- **One cut across shards without a pause.** The first sketch stopped admission on all shards, then
  sequenced the snapshot. It is enough to sequence it at once and withhold *acknowledgements* of
  later writes until every shard has sequenced it: a write that depends on an excluded write cannot
  have been sent yet.
- **Leases are requested on demand.** An idle or write-only volume holds none, so a takeover of such
  a volume does not wait. The first read after an idle period requests the lease in parallel with the
  read, and pays no extra round trip.

## Every volume always has a controller

The alternative was to start one for attached volumes only, and a temporary one for a revert or a
repair. That needs a second life cycle, and a detached volume would silently lose copies. An idle
controller costs three connections for each shard and one ping every two seconds.
