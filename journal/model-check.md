# Model check of the membership protocol

## Problem

The eviction, join, lease and takeover rules had only been reviewed on paper, and their failures need
ten or more particular steps in a row, which random simulation rarely produces.

## Two bugs in the rules

I found both while reading the code to write the model. The model then reproduced each, and passes with
the fixes. They remain as `--weakness` variants.

**A replica that is ahead in only one shard** (`adopts-partly-ahead-replica`). A takeover adopted a
stale replica that was ahead of the members in any shard.

1. Of members A and B, only B receives a write in shard 1, and only A one in shard 0.
2. B is evicted. The write in shard 0 is acknowledged and flushed.
3. A takeover commits {A, B}, because B is ahead in shard 1.

B is now a member that lacks a flushed write and never restarted, so it may serve alone if A fails
before reconciliation. The fix adopts only a replica that is behind in no shard.

**An old image also restores the old fence** (`resumes-unproven-member`). A controller resumed any
redialled member that held all that this controller had acknowledged.

1. Controller 1 is cut off. An image of member A is taken.
2. Controller 2 fences A, serves and flushes a write.
3. A is restored. Controller 1 redials it, gets a lease and returns old data.

The fix evicts an unproven member or starts a new epoch. Both need a commit, which reveals the owner.

**The witness must record the fence.** The model found no counterexample with one takeover, so the
fence was first left out. With two takeovers it found one in 22 steps:

1. Controller 1 evicts B, which holds an unacknowledged write, and is cut off with A and C.
2. Controller 2 fences A and B, and adopts B because it is ahead. A is restored from an image taken
   before the fence, at the same position, so it passes as a process crash.
3. Controller 2 serves from B alone. Controller 1 resumes A, gets its leases and returns old data.

A miss: the simulator found that a superseded controller answered flushes. The model's flush covers
only the writes of its own controller, so it had no property to break.

## Size

The model has no message queues. Replies that only add obligations (acknowledgements, leases) arrive
at once, a lease expires only when a takeover waits for it, and reads are an invariant, not a step.
States are counted after sorting the replicas.

| Shards | Writes | Proposals | Takeovers | Faults | States | In the tests |
|---|---|---|---|---|---|---|
| 1 | 1 | 1 | 1 | 1 | 168,252 | yes |
| 1 | 1 | 0 | 1 | 2 | 201,075 | yes |
| 1 | 1 | 0 | 2 | 1 | 310,376 | yes |
| 1 | 2 | 2 | 1 | 0 | 107,309 | yes |
| 2 | 2 | 1 | 1 | 0 | 172,843 | yes |

Those counts are from the version whose witness still had the fence. Erasing the state of a permanently
fenced controller and dropping steps without effect together saved less than I expected: 208,349 to
168,252 in the first row. Before that change, a second takeover made that row 4,493,472 states (15 s of
CPU on a 2-core VM) and a second fault 2,345,650 (9 s). So the tests raise one bound at a time.

With the fence in the witness, three larger bounds have no violation. From the first row, a second
takeover gives 3,162,476 states, a second fault 1,884,389, and two writes and proposals 3,666,554.

## Recovery

The newest record that any node reports can still be old, because a commit takes effect before a replica
stores its copy. With `--weakness awaits-only-known-members`, the model finds this in 16 steps:

1. The only member is A, and the metadata is backed up.
2. B joins and A is evicted. The backup is restored, and a write that only B has is acknowledged.
3. Every node reports. No store has a copy of the eviction, so the recovered record lists A.
4. A takeover reaches only A, which has never restarted, and serves without the write.

The recovered membership therefore lists the replicas with data in `awaited_replicas`. The first takeover must
reach them all, and their positions show which is current. Its commit of the watermarks clears the list. Awaiting nobody
(`trusts-rewritten-members`) also fails, and so does reporting no loss once the known members have
reported (`expects-only-known-members`).

## Size with confirmation rounds, retained writes and recovery

No row has a violation, and each of the 24 weakened rules has a counterexample.
`cargo test -p pipevol-model -- --include-ignored` took 177 s on a busy 32-core VM.

| Shards | Writes | Proposals | Takeovers | Faults | Restores | States |
|---|---|---|---|---|---|---|
| 1 | 1 | 1 | 1 | 1 | 0 | 305,320 |
| 1 | 1 | 0 | 1 | 2 | 0 | 473,519 |
| 1 | 1 | 0 | 2 | 1 | 0 | 555,261 |
| 2 | 2 | 1 | 1 | 0 | 0 | 325,041 |
| 1 | 2 | 2 | 1 | 0 | 0 | 176,766 |
| 1 | 1 | 1 | 1 | 0 | 1 | 466,099 |
| 1 | 1 | 0 | 2 | 0 | 1 | 632,158 |
| 1 | 1 | 2 | 1 | 1 | 0 | 865,459 |
| 1 | 1 | 2 | 1 | 0 | 1 | 3,162,572 |
| 1 | 1 | 1 | 2 | 0 | 1 | 11,256,229 |

The last three rows are now part of `--large-suite`.

## A client that outlives its controller

The model now has possible losses, clean stops, failed exports, and members that a takeover leaves out. Its client must read each of its
acknowledged writes unless the export has failed. That found [a loss after a recovery](bugs/forgotten-eviction-loses-writes.md), in three forms.

Four other counterexamples were errors of the model. Two counted an unflushed write on a rolled-back member as still held. Two required a flushed write on a
replica that a takeover had selected for one shard, below its watermark. The invariants now permit those cases.

These bounds, with three replicas and one shard, had no violation before the last of those fixes, which needs two shards. With their weaknesses they took 347 s on six threads of a busy 32-core VM.

| Writes | Proposals | Takeovers | Faults | Restores | States |
|---|---|---|---|---|---|
| 1 | 2 | 1 | 1 | 0 | 977,298 |
| 1 | 2 | 1 | 0 | 1 | 4,165,734 |
| 1 | 1 | 2 | 0 | 1 | 18,014,035 |
| 2 | 1 | 1 | 1 | 0 | 2,405,140 |
| 1 | 1 | 2 | 1 | 0 | 5,492,650 |
| 1 | 1 | 1 | 1 | 1 | 22,645,655 |

The suite's seventh row (two replicas, two shards, two writes, two proposals and a restore) has no violation in 6,922,336 states at 81d9382, where the whole suite passed in 296 s on four threads.

**A last counterexample.** `--replicas 2 --shards 2 --writes 2 --proposals 2 --takeovers 1 --faults 1 --restores 1` failed after about four minutes on 12 threads:

1. The only member is A. The metadata is backed up, and an image of B's empty disk is taken.
2. B joins and A is evicted. A stores neither commit. B alone gets a flushed write.
3. The metadata and B's disk are both restored, and the controller is lost.
4. The recovery finds nothing missing. A proves its continuity, so the export continues without that write.

The simulator reproduced it, and it is [fixed](bugs/forgotten-join-loses-writes.md). One shard and one write suffice to show it, and those bounds are now in the suite. The larger ones were not run again.
