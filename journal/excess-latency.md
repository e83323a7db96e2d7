# Excess latency decides that a member is slow

## Problem

The [rules of 0.5.0](eviction-decision.md) looked only for a lack of progress, sampled every 50 ms. A paused member cost every request 420 ms. A member with 20 ms of delay, 3% of packet loss
or a throttled link made progress, so it set the volume's p99 without end. A stalled sync had only the timeout of a dead member.

## The measure

After each batch of inputs, the shard notes the sequences that two other members have reached and this one has not, and when they did (`shard/excess_latency.rs`). The age of the oldest
note is how long a request has waited for this member alone. That costs a few comparisons for each batch, and needs no timer: the periodic check comes within 50 ms, and then repeats every 8 ms
while a member is silent. [eviction.md](../docs/eviction.md#slow-members) lists the limits.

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

## Results

`experiments/measure_slow_members.py` degrades one member of the main job on tmpfs, with TLS, while another has a flush stall of 50 ms each second. Latencies count from the scheduled send.

The first table is from an idle 32-core VM on commit 1cbb307a, at 80,000 writes/s and 500 flushes/s, with three runs. The pause and the cut last 2 s, and the other faults 5 s.

| Fault | Longest write, ms | Longest flush, ms | Write p99 from 3 s on, ms | Seconds with two copies | Rebuilds |
|---|---|---|---|---|---|
| SIGSTOP | **650**, 84, 80 | 79, 80, 79 | | 2.8, 2.9, 2.9 | 0, 0, 0 |
| Every packet dropped | **518**, 77, 77 | 76, 75, 74 | | 4.4, 4.1, 4.0 | 0, 1, 1 |
| 20 ms of delay | 681, 610, 633 | 51, 53, 59 | 3.0, 4.7, 1.8 | 4.7, 4.8, 4.8 | 0, 0, 0 |
| 3% loss | 78, 79, 76 | 75, 73, 73 | 3.4, 3.3, 4.6 | 12.9, 13.0, 13.0 | 0, 0, 0 |
| A link of 1 Gbit/s | 479, 502, 433 | 59, 111, 82 | **475**, 2.8, **72** | 5.5, 5.2, 5.1 | 0, 1, 1 |
| Syncs stall for 6 s | 11, 10, 8 | 1,065, 1,020, 1,075 | 2.9, 3.6, 3.7 | 4.5, 4.5, 4.5 | 0, 0, 0 |
| The disk stalls for 50 ms each second | 9, 14, 10 | 58, 61, 59 | 5.2, 3.0, 3.0 | 0, 0, 0 | |

The p99 of the 2 s before the fault, which include the load's start, was 4 to 13 ms. The bold figures are misses. In the first two, no flush waited over 80 ms, so the eviction was on time.
I suspected the pausing of writes for a learner, but the cause was [the memory of its backlog](learner-backlog.md).

Release 0.5.0 ran only on a busy machine, once, at 10,000 writes/s. There a pause cost 414 ms against 76, and the p99 from 3 s on was 206 ms against 4.2 with 3% loss, and 1,974 ms against 5.2 behind 200 Mbit/s.

### The price without a fault

Each run lasts about 20 s on a 32-core VM that other jobs also loaded, with a load average of 70 to 350. A cell has the evictions of each run, and its volume-seconds with two copies. None needed a rebuild.

| Load and cores | 0.5.0 | Limits up to 400 ms | Limits up to 1 s |
|---|---|---|---|
| 8 volumes at 1,000 writes/s, beside 24 busy processes on 4 cores | 0, 0 | 0, 0 | |
| 2 volumes with 32 writes of 1 MiB in flight, beside 8 busy processes on 4 cores | 0 | 0 | |
| 15 volumes at 500 writes/s, at the lowest priority | 0 | 0 | |
| The same, beside 12 busy processes on 8 cores | 0 | 11 (11.1 s), 0, 1 (0.7 s) | 0, 1 (0.6 s) |

**The price is not zero:** 0.6 of 660 volume-seconds in the last cell, against none in one run of 0.5.0. That eviction came at a longest write of 203 ms, so some member paused far longer than its peers
had yet. Only a node-wide record of noise could have known better, since each shard sees three links. So few runs do not show that the higher ceiling helped.

A shard now also follows the mean delay of its own checks. With 12 to 24 busy processes on 8 cores that mean was 1.2 to 8.8 ms. Above 0.6 ms, a silence has the 400 ms of release 0.5.0. The peaks
need a long pause to have happened already, and the mean does not. Four runs without this rule had no eviction either, so only the simulator shows its effect.

## A delay that precedes the link

The shortest round trip of a connection counted as its length, so a link that opened during a delay kept its member. That includes the link of a learner that had exceeded its lag.

| Option | Verdict |
|---|---|
| Count no distance beyond the other members' | Every volume with a remote third copy would lose it at each attach. |
| A record for each controller node | In a fleet of 400 servers, a controller has links to a tenth of them. |
| A record for each shard, across links | Chosen. The first version also kept it across a restart of the replica, and `constant_round_trip_time_does_not_count_as_a_pause` failed: a node that has moved never joined. |
| The manager's mark of a slow link | Chosen too, for a controller or a node that has just started. It applies only to a measurement that is under 10 s older than the mark. Otherwise one incident would condemn a distant member for good. |
| The controller node's shortest round trip to the member's rack | Chosen later, for a delay that nobody has seen begin. A controller with 45 links has four or five to each of ten racks, and a remote rack stays remote as a whole. A rack label that spans sites more than 5 ms apart now costs the farther nodes their members. The first version kept the rack's value for good and counted the node's own earlier links, so a node that had moved never joined. |
| The manager compares the pings of a rack's nodes | Its reports have medians, which include a saturating client's queue. |

## A delay beside jitter

On 60 VMs whose pings had a median of 2 to 5 ms and a p99 of 50 ms, members with 20 ms of added delay were evicted only after 8 to 40 s. Two rules took the others' jitter for evidence:

- One late ping of another member restarted the 600 ms. The reference is now the lowest of each member's last four pings, since the suspect is judged by its lowest too.
- A comparison that such a ping had decided excused the link for 30 s. That now needs a queue of 32 blocks on the link, without which there is nothing to excuse.

In the simulator, with a mean round trip of 4 to 5 ms, four seeds took 3.2, 3.6, 1.9 and 5.9 s before, and 1.5, 0.9, 0.8 and 0.9 s with both changes. They were not timed apart, and [the next run on such VMs](fleet-third-run.md#other-cases) had both.

## A comparison that a stall decides

With one shard at 80,000 writes/s, two of six runs on a busy VM did not evict a member behind 1 Gbit/s within 5 s. A trace of six further runs showed one such miss: a stall had delayed every ping of the comparison by 13 to 14 ms, which excused the link
for 30 s. A link is now excused only after it has kept up four times, and is slow if it loses twice before that.

In six runs afterwards, at real-time priority, each evicted the member. The p99 from 3 s on was 8.8, 2.0, 3.4, 2.7, 3.0 and 3.4 ms, against 3.4 to 9.1 ms before the fault. In one of eight runs with a fault of only 2 s, no comparison had started by its end, for a cause that was not found.

The margin stays small. The 256 writes of that client take about 8 ms on the throttled link and 2 to 3 ms on the others, so a link of 2 Gbit/s would probably not be evicted, although it cannot carry the load.

## Wrong guesses

- **That a pending ping is an excess from the time it is sent.** The pings of different links are not sent together, so a member was evicted while all three were paused. A ping now counts
  from the time that the others have responded to anything since.
- **That the others' latest ping shows a shared pause.** A member that resumes answers its next ping at once. Their latest write latency and their decaying peak count too.
- **That a limit never needs to exceed the old 400 ms.** With 12 busy processes on 8 cores, one run had 11 evictions, and a longest write of 436 ms. The members' noise now raises it up to 1 s.

## Known limits

- A delay that no controller has seen begin counts as distance, if the controller uses no other node of that rack. Nothing then tells it from a remote copy that the operator intends.
- A link must be three times slower than the others, or its pings 400 ms late. A lower factor would not help the case above, in which 2 Gbit/s carry the client's 256 writes in 4 ms against 2 to 3 ms: that is less than one wait for a core.
  Only a trial eviction would show the gain, and it would take a copy from every saturated volume every 30 s. So no rule was added.
- A disk that is slightly slower than the others, under a client that saturates them and flushes, gets the whole backlog, and is evicted by the limit for syncs.
- On links whose jitter is as large as the added delay, a comparison seldom finds three times the others' round trip.
