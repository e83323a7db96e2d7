# A slow member becomes a learner

## Problem

Release 0.5.0 closed the links of a member that it evicted as slow. Its return then needed a rebuild: a listing of the changed ranges, a scan, a copy and
a sample of 16 MiB, admitted by the manager. That price kept the limits high (400 ms for a pause, 5 s for a sync), and [lowering them](excess-latency.md) would have
made every short pause a rebuild.

## Design

The eviction is the usual commit. Afterwards the shard keeps the link, and goes on sending it every mutation and every sync request (`shard/learner.rs`). The store
therefore has a prefix of the shard's mutations, which is exactly the state of a target whose rebuild has finished. It joins by the same steps: the shard requires it for
every request, confirms it and syncs it, and the volume commits the join. The replica, the protocol and the manager needed no change for that, so a learner can be a node of 0.5.0.

Three details keep it safe:

- **Reads and jobs must see the link close.** They hold link ids in many places, and all of them handle a closed link. So the link gets a new id inside the shard, and
  the outbox maps that to the driver's id. The other option, a check of the role at each use, would have needed about ten checks, and any missed one makes a stale replica a source.
- **A learner that may have missed a repair is rebuilt.** Repairs are outside the sequence, and go only to members. Any `Repair` or `SetLostRange` to a member ends the
  learners, and none is kept if a member has damage or was repaired in the last minute.
- **It keeps its removal notice until it is promoted.** A recovery of old metadata takes a store with that notice for one that has not joined since, and does not wait for it. The
  promotion therefore sends a plain record copy ahead of its sync. The first version sent that copy at the eviction, as a rebuild does at its start. That was safe, but a recovered volume then
  waited for an unreachable learner that had never rejoined, which an existing scenario noticed.

`scripts/check-mutations` has a deliberate bug for each of the last two.

## When it joins

A learner is measured as a member would be, so a stalled sync or a delayed link keeps it out without a probe of its own. It must be prompt for 0.5 s, times four for each further
incident: up to 8 s, and up to 32 s after a second eviction. A target that was last evicted as slow passes through the same probation after its rebuild. That replaced the
separate rule for candidates, with its pings every 10 ms.

| First version | What went wrong | Now |
|---|---|---|
| Each onset of a symptom is an incident | A learner with a constant lag near a limit crossed it repeatedly, and reached 32 s within a second | An incident lasts until it has caught up |
| Up to 32 s from incidents alone | 6 s of packet loss left two copies for 38 s | 8 s, unless it has been evicted twice |
| A learner's ping counts once the members have responded | It is in no confirmation round, so under reads alone its pauses went unseen, and it was evicted three times | Its ping counts from its send |
| It is evicted again as soon as the manager stops accepting its slowness | The manager withdraws that at the join, until it has marked the disk | The acceptance lasts 10 s longer |

## Catching up under a saturating client

A client that saturates equal links gives a learner no spare capacity, so its lag would stay constant until the grace period replaced a working replica. Slowing the writes for every
learner would instead let a throttled link set the client's p99. The shard can tell the two apart, because it now knows both rates. If a late learner completes 80 to 110% of what the members
do, the writes pause for up to a third of the time. That stops for good once it gains less than 5% in a second, as with a pure delay.

The first version judged that gain by the excess latency of the oldest write. That reacts only after the lag itself has passed, so one of two shards gave up just as it began to work. It now counts mutations.

It also paused each shard by itself, with the throttle of a rebuild's target. That passed its scenario only while the two shards happened to be in phase: after a change of the write batcher, one
filled the link whenever the other paused, and the lag stayed at 360 ms. The shards now pause for the same 100 ms of each 300, counted from the eviction. A learner that follows a rebuild starts at a different
time in each shard, so its pauses can still miss each other, and so can those for a rebuild's target.

With those pauses, a lossy link also passed for one that keeps up, and cost a light client a p99 of 72 ms. Pacing now starts only if the members had a write in flight at every check, and the learner had no stall.

A learner whose own disk nearly kept up [passed for one too](slow-disk.md#a-slow-period-cost-writes-100-ms-after-the-eviction), so the writes do not pause for one that alone reports slow writeback.

A replica that could not keep up with the writes alone does not slow them during its rebuild either. Once the manager accepts its slowness, the client runs at its rate, so that the rebuild ends.

## Not built

- A learner that is silent for 5 s loses its link, as any replica does, although its lag may still be within bounds. It then needs a rebuild.
- A learner that is still slow when it is promoted is dropped and rebuilt, instead of becoming a learner again.
