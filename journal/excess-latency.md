# Excess latency decides that a member is slow

## Problem

The [rules of 0.5.0](eviction-decision.md) looked only for a lack of progress, sampled every 50 ms. A paused member cost every request 420 ms. A member with 20 ms of delay, 3% of packet loss
or a throttled link made progress, so it set the volume's p99 without end. A stalled sync had only the timeout of a dead member.

## The measure

After each batch of inputs, the shard notes the sequences that two other members have reached and this one has not, and when they did (`shard/excess_latency.rs`). The age of the oldest
note is how long a request has waited for this member alone. That costs a few comparisons for each batch, and needs no timer: the periodic check comes within 50 ms, and then repeats every 8 ms
while a member is silent. [architecture.md](../docs/architecture.md#slow-members) lists the limits.

One limit for all of it was the first plan, and fails on paper:

| Option | Why not |
|---|---|
| 70 ms for any write | A client that keeps its queue full has all of it at the slowest member. The scenario with disks that differ by 5% has an excess of 640 ms, and evicting that disk gains 5%. The 70 ms therefore apply only while the member sends nothing, not even the answer to a ping. |
| The share of time with an excess above a few ms | A stall of 50 ms each second is 5%, and saturation is 100%, so no threshold separates them from 20 ms of delay. |
| Whether the other members are idle | At 80,000 writes/s they always have a write in flight, however much capacity they have. |
| The others' latency for each block, as a bound on their capacity | A staging ring or a token bucket takes a burst at memory speed, so the bound is far too high. |

**A steady delay needs an experiment.** From outside, a slow link and the shard's own queue look alike. When the pings of one link have been late for 600 ms, the shard stops admitting writes until every queue has
drained, sends the waiting ones to all members at once, and compares the pings behind them (`shard/link_comparison.rs`). It is the idea of BBR's probe of the round trip. A link that loses twice in a row is
slow. One that keeps up may have twice its excess for the next 30 s. In the simulator, saturated links that differ by 25% evict nobody, and one that is ten times slower is evicted.

Packet loss needs no rule of its own. The first retransmission timeout is a silence, and the later ones extend the [learner's](learners.md) probation.

## Wrong guesses

- **That a pending ping is an excess from the time it is sent.** The pings of different links are not sent together, so a member was evicted while all three were paused. A ping now counts
  from the time that the others have responded to anything since.
- **That the others' latest ping shows a shared pause.** A member that resumes answers its next ping at once. Their latest write latency and their decaying peak count too.
- **That a limit never needs to exceed the old 400 ms.** With 12 busy processes on 8 cores, one run had 11 evictions, and a longest write of 436 ms. The members' noise now raises it up to 1 s.

## Known limits

- A delay that a link already has when it opens counts as its length. A volume that starts on a delayed node, or whose link to it is reset, keeps that member.
- A link must be three times slower than the others, or its pings 400 ms late.
- A disk that is slightly slower than the others, under a client that saturates them and flushes, gets the whole backlog, and is evicted by the limit for syncs.
