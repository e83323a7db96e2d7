# One budget for copies and checks

## Problem

[The fleet test](fleet-repair.md) used 4 to 25% of its links for repair. On one machine, the same code could fill a link's queue and raise a
neighbor's p50 from 0.6 to 20 ms. Both came from counts and intervals that each shard applied by itself:

| Rule of 0.5.0 | Effect |
|---|---|
| Beside a client of the same shard, read 256 KiB, write it, and only then read again | The round trip set the rate: 42 to 50 MiB/s on a link of 148 MiB/s, and 3 to 8 MiB/s behind a tenant's queue |
| Without such a client, keep nine of those copies in flight | Four idle volumes put 20 ms of queue in front of every other volume on the target |
| Read from the first member | One link and one disk did all the reading |
| Check 1 MiB in 10 ms before an erasure, on every member | 198 MiB/s on any hardware, and four bytes read for each one rebuilt |
| Only the members pace a client | One that fills their links fills the target's too. Each copied byte added to the lag, and the attempt ended at 64 MiB. |

## Options

These were decided on paper, apart from the ones with numbers further down.

| Option | Verdict |
|---|---|
| A configured rate | Wrong for most links and most hours, and an option is no default. |
| A token bucket whose rate follows the latency | A queue integrates the rate's error, so this is harder to keep stable than a window. It also needs timers of 100 µs, and a bound on the bytes in flight anyway. |
| The replica node grants credits | One true owner for each link and disk. But a replica of protocol 5 grants nothing, so a second mechanism would be needed, and a replica cannot see the queue in front of its own link. |
| A window of peak rate times shortest latency, as in BBR | A disk's mean latency can be several times its shortest. The window would shrink at each step. |
| Let copies add a quarter to the latency without them | That gives a fifth of any saturated resource, without knowing its capacity. But each controller takes the others' queue for its base, and with more than five the sum has no bound. |
| One pool of bytes that jobs wait for | Shards run on several threads, so the pool would need wakers. Equal shares need none. |
| **A window for each link and disk on the controller node, sized by queueing delay, with a floor from the replica node's report** | Chosen. |

## Design

`CopyBudget` belongs to the controller node, and has a `Window` for each resource in use. A job holds a `CopyAccount`, which gets an equal share
of each window that it uses, and may always have one transfer in flight. A transfer has a quarter of the share, from 16 to 256 KiB, and never more than the share.

Every 10 ms, or every two latencies, a window is multiplied by `(latency - delay + target) / latency`. Controllers that share a link all
aim at the same queue, so they need not know of each other. A link's `delay` comes from pings, which pass the same sockets and event loops as a tenant's write and
no disk. A disk's comes from the transfers themselves.

The floor is a third of the tenants' rate on that resource. On a saturated one that is a quarter of the capacity, which leaves a margin above the required fifth.
A replica node of protocol 6 reports the rates of all tenants and all copies (`Response::Load`), and each controller takes the fraction of the floor that
equals its fraction of the copies. With protocol 5, a controller counts only its own tenants.

A floor alone does not help a client's own rebuild, because the members do not feel the copy. `TargetThrottle` lets the members idle for up to a third of the time
while the target makes progress and has lagged by 4 MiB for 300 ms. I first meant to admit writes at the target's rate, but then a throttled replica that was
evicted for its slowness would slow its volume again. Pausing for the copy's own time on the link fails too: the members' queues
are longer than such a pause, so their links never idle and the client loses nothing.

## Results

`scripts/time-rebuilds` ran three times for each version on an idle 32-core VM, alternately with 0.5.0 in the first version's cases, and in those that only the second has. Several cases ran at once, which raises their p99 also before the rebuild.
*First* is the budget with the median of the pings. *Second* has the 85th percentile, cheaper comparisons, and corrections 2 to 4 of the next section. It also has other changes to the event loops, and ran on
another VM of that kind, so the two columns do not isolate the tuning. Cells give the range of MiB/s, and then of the tenant's p99 in ms.

| Case | Limit, MiB/s | 0.5.0 | First | Second |
|---|---|---|---|---|
| Tenant fills 1 Gbit/s, writing to 64 MiB | 117 | 3–8 | 29–31 | 29–30 |
| The same, uniform over 2 GiB | 117 | 3–4 | 26–29 | 27–29 |
| Its writes/s, of 30,300 | | 30,200–30,300 | 23,100–26,000 | 23,000–24,000 |
| Another volume's tenant fills the link | 117 | 43–44 | 45–58 | 42–45 |
| Four rebuilds beside a neighbor, whose p99 was 2.4–4.3 before (once 9.9) | 117 | 116–117; 30–31 | 116; 6.0–7.4 | 112–116; 4.6–10.7 |
| That neighbor's p50, from 0.6 ms | | 20 | 1.9–2.2 | 1.7–2.0 |
| Round trip of about 2.5 ms | 148 | 42–50 | 130–132 | 87–98 |
| tmpfs, fresh, 2,000 writes/s | 3,570 | 496–548; 2.0–2.3 | 1,350–1,363; 5.6–5.8 | 671–897; 3.7 |
| tmpfs, aged | 3,570 | 390–435; 2.1–3.1 | | 526–619; 3.1–3.5 |
| tmpfs, 80,000 writes/s, whose p99 was 4.5–5.4 before | 3,570 | 551–565; 3.6–3.7 (once 76; 88) | | 959–1,068; 6.5–7.2 |
| ext4, fresh, all nodes on one disk | 1,070 | 152–264; 2.4–8.5 | | 314–378; 3.8–4.9 |
| ext4, aged | 440 | 192–214; 1.8–1.9 | 360–426; 2.4–2.5 | 201–283; 3.0–8.5 |
| Check, tmpfs, fresh | | 198; 1.8–1.9 | 3,215–3,341; 2.4–3.9 | 2,930–3,098; 3.2–4.3 |
| Check, tmpfs, aged | | 198; 2.5–3.0 | | 1,148–1,291; 4.7–5.4 |
| Check, ext4, fresh | 730 | 198; 1.8–2.7 | | 326–425; 2.6–3.0 |
| Check, ext4, aged | 185 | 149–184; 1.9–2.3 | 202–211; 2.0–2.5 | 208–229; 3.0–4.1 |

fio wrote 2,118 and read 2,179 MiB/s on that disk, and read 554 MiB/s in random blocks of 4 KiB. A copy reads and writes it, and the check of a drain reads three replicas.
The first version restarted the rebuild in two of its six saturated runs, for a cause that was not recorded. The second did in none.

The second version lost a third of its rate on the distant link, because jitter alone put the 85th percentile above the target, and ambient delay was measured only at the floor. A window
now drains as soon as it meets delay. One run on a busy VM then gave 137 MiB/s. Restoring the whole window at once after each drain queued 2.9 ms in the link model, so it now
returns with each completed transfer. The table predates these two changes.

The final version (commit 3d6ef7a, built without LTO) ran only on a busy VM, with a load average of 23 to 37, three times alternately with 0.5.0:

| Case | 0.5.0 | Final |
|---|---|---|
| Tenant fills 1 Gbit/s; uniform | 3–6; 3–12 | 30–32; 26–29 |
| Four rebuilds beside a neighbor | 116–117; 29–30 | 107–114; 5.6–10.7 |
| Round trip of about 2.5 ms | 51–54 | 79–90 |
| tmpfs, fresh | 517–582; 2.3–4.1 | 496, 338, 676; 6.7, 4.6, 2.3 |
| Check, tmpfs, fresh | 198; 2.2–3.9 | 1,303–2,118; 3.2–8.5 |

So **the 137 MiB/s did not hold**; that run had real-time priority. Where cores are contended, the 85th percentile gives away most of the gain on fast and on distant links, and on tmpfs the
final version was no faster than 0.5.0. The median gave 111 MiB/s on the distant link and 731 to 1,026 on tmpfs under a higher load, in single runs. **Time `PING_PERCENTILE = 50` by itself first.**
One of the three uniform runs also restarted its rebuild as "too slow", against four restarts in those of 0.5.0. Why the throttle did not prevent that is not known; it is off while the target makes no progress for 50 ms.

**Not met:** half of a loopback hop, or of the fresh ext4 disk, with a p99 under 2 ms. On loopback the shard's thread is the link. It receives, hashes and sends each copied block, and the tenant's
writes wait for those turns, so rate and tail trade against each other: see the next table, whose best point is 1,566 MiB/s at 1.95 ms. Before the cheaper comparisons, that thread spent 1.4 s on each GiB, and the
target 3.3 s, most of it in the allocation of tmpfs pages. The next steps are to move the hashing and the comparison of scans to another task, or to let the target read from the sources directly, and to keep copies out of
the target's staging ring. A check also raises the p99 on tmpfs, because its window follows only the disk's target of 2 ms while its reads run on the replica's event loop.

## The median of the pings

`PING_PERCENTILE = 50` was timed by itself, alternately with 85, on a 32-core VM with a load average of 73 to 169. The cluster had a higher priority than the other work. The switches are in
`experiments/copy-speed-switches.patch`. Cells give each run's MiB/s, and then the tenant's p99 in ms.

| Case | 85 | 50 |
|---|---|---|
| tmpfs, 2,000 writes/s, whose p99 was 3.0–6.6 before | 119, 417, 189; 8.5, 7.8, 6.9 | 340, 751, 214; 7.5, 7.6, 8.6 |
| The check in those runs | 684, 852, 429 | 685, 1,262, 393 |
| Round trip of about 2.5 ms, one run | 52; 11.5 | 77; 11.9 |

So the median is 1.1 to 2.9 times as fast where cores are contended, and the noise there hides any cost to the tenant. The link model shows that cost: a queue of 2.2 ms on the distant link, which fails
`copies_fill_a_link_and_keep_its_queue_short`. The quiet runs further down had 1,935 MiB/s at a p99 of 2.64 ms, against about 1,440 at 2.1 to 2.3. **The tenants come first, so it stays at 85.** The check was faster than the rebuild in every run.

Scans of 512 versions with eight chunks and a disk target of 0.5 ms, together, lowered the p99 by 1.5 to 1.8 ms and the rate by 27 to 54%, and the check's by 60 to 70%. They were not kept.

Each job had at least 16 KiB in flight, whatever its share. The manager now admits 16 small rebuilds on a disk, whose 32 shards would queue 4 ms on 1 Gbit/s. So a transfer may now be as small as one block. Beside four rebuilds,
a neighbor's p50 was 2.9 ms with that change and 3.6 without, in one pair of runs, and its p99 was 12 ms in both.

**What stands in the way of a neighbor's p99 of 2 ms** was not found. Ten variants of the percentile, the target delay and the sizes of scans and copies all gave 10 to 14 ms on that VM, against 1.7 to 6.4 before the rebuilds. The target link's queue,
sampled with `tc`, had a median of 0.13 ms and a p99 of 2.4 ms in a run whose tenant had 11 ms. So most of the tail was not the queue that the window controls. In another run, the event loops' timers were 1.9 to 3.3 ms late at their p99. It needs a quiet machine.

A profile of the tmpfs case under that load gave, for each GiB: 3.4 s on the target, of which 1.3 s allocated tmpfs pages; 3.2 s on the controller, of which 0.08 s hashed; and 1.25 s on each source. So moving the hashing to another
task, as proposed above, would gain little. About a quarter of the controller's time was wake-ups and task switches, because its windows were small.

## What went wrong on the way

1. **The shortest round trip is not the base.** In the simulator I raised a link's round trip from 0.2 to 3.2 ms after it had opened. The window took the 3 ms for its own
   queue, and the copy fell to 36 of 156 MiB/s. Delay that remains at the floor now counts as *ambient*, and is tolerated up to 25 ms. Beside other controllers' copies the
   limit is 2 ms, because each would take the others' queue for ambient.
2. **Ambient delay latched.** When it ended, the window grew until its own queue had replaced it: 0.7 s of 10 ms left 15 ms of queue without end in the link model.
   A window that meets delay now drops to its floor for two intervals each second, and measures again.
3. **The window's own traffic passed for ambient delay.** A window never shrinks below what the resource recently passed in the target time, which protects it from noise.
   I first counted that as the floor, and three links that share one shard thread then raised each other's targets. The tenant's p99 was 5.7 ms on loopback. See the table below.
4. **The throttle fired on pauses.** At 80,000 writes/s, 4 MiB are 13 ms, and a target on tmpfs pauses that long. One run had a p99 of 55 ms, against 8 ms with a threshold
   of 32 MiB. Hence the 300 ms.
5. **Overlapping chunks ended a sample early.** The check of a returning target stopped when any chunks had covered 16 MiB, while an earlier one had yet to report
   its difference. An existing test caught it only after another change had shifted the random choices.
6. **Reading one member was first enough to erase a stale copy.** The gate had always needed only one complete member, but in practice the check had read them all. See the next section.

Single runs beside 2,000 writes/s on tmpfs, on a busy 32-core VM with the cluster at real-time priority. The switches are in `experiments/copy-budget-switches.patch`,
whose first lines give its base commit and command.

| Target; percentile of pings | Lower bound from the peak rate | Versions in a copy; in a scan | MiB/s | p50; p99, ms |
|---|---|---|---|---|
| 0.5 ms; 50 | Whole target, counted as the floor | 64; 2,048 | 729 | 1.07; 18.6 |
| 0.5 ms; 50 | Half | 64; 2,048 | 1,935 | 1.00; 2.64 |
| 0.5 ms; 50 | None | 64; 2,048 | 1,484 | 0.89; 2.81 |
| 0.25 ms; 50 | None | 64; 2,048 | 1,039 | 0.66; 2.10 |
| 0.25 ms; 50 | None | 32; 512 | 966 | 0.69; 1.66 |
| 0.5 ms; 85 | None | 64; 2,048 | 1,267 | 0.80; 2.16 |
| **0.5 ms; 85** | **Half** | **64; 2,048** | 1,478, 1,404 | 0.78, 0.85; 2.06, 2.27 |
| 0.5 ms; 85 | Half | 64; 512 | 1,566, 1,322 | 0.82, 0.85; 1.95, 1.99 |
| 0.4 ms; 85 | Half | 32; 512 | 1,059, 980 | 0.77, 0.75; 8.96, 2.35 |

At normal priority, with a load average of 87, the first three rows gave 878, 687 and 403 MiB/s, and an earlier run of 0.5.0 gave 305. So the bound from the peak rate stays. Shorter
scans gain 0.1 to 0.3 ms, but a returning replica scans one chunk for each round trip, so they would slow its catch-up on a distant link.

## Reading less before an erasure

| Case | Bytes read for each one rebuilt, before | Now |
|---|---|---|
| A dead replica is replaced | 4: the copy, and three members | 2: the copy, half on each source, and the new member |
| A member is drained or moved | 5: the copy, and four members | 4: the copy, and the three that stay |
| A stale replica that is reachable is erased | 3 for the check | 3 |

The first case erases nothing. The dead replica only leaves the placement, and the manager gives a store on an unusable disk no permit. If it returns, it is placed
again and all members are read, as before. The status therefore has `is_removable` beside `is_erasable`. If the replica is still placed 10 s after the short check, because
the manager reaches it or is of 0.5.0, the full check follows. A member that is not read still lists its index, and any sign of damage in a range makes the check read all
of them there. What is given up is an early scrub of the two old members: the half of each that the copy did not read waits for the periodic one.

A drain could reach 3 if the copy's reads counted as evidence for their source. They do not yet, because they may come from the page cache and use cached index pages.

## The structure

`chunk.rs` ran five modes through one function. The loop (`chunk/mod.rs`) now knows only scans, corrections and copies. `RebuildPlanner` and `CheckPlanner` each own the state of
their kind of round, and return a `Plan`. `scan.rs` has the operations on one scan, and `comparison.rs` those between scans.

A check used to have one scan in flight, because only its reply showed where the next must start. The traversal now predicts that from the density of the last one.

## What remains

- The manager's side has since been built: see [repair-budget.md](repair-budget.md) and [slow-nodes.md](slow-nodes.md).
- **Learners** must not be waited for. `throttle_writes` looks at `Role::Target`, so give a learner another role, or it will cost a saturating client up to a third of its rate.
- **The slow-member detector** can use the pings of a copy, which come every 2 ms. It should allow a source the budget's target delay.
- What the tenant waits for on loopback has since been found: see [copy-tail.md](copy-tail.md).
- On 60 VMs that were short of cores, the checks before erasures read about 5 KiB at a time. Many jobs probably share a disk's window at its floor there. They now [take turns with larger scans](direct-copies.md#larger-scans-with-pauses).
- A controller's own link has no window. Its queue shows in every ping, so copies yield to it, but their floor follows only the tenants on the replica's node.
- The windows' bytes, at most 8 MiB for each link and as much again that waits for the target, are not charged to the node's memory budget.
- A store's checkpoints and merges keep their own `MaintenanceBudget`.
