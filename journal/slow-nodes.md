# Finding and replacing a slow node

## Problem

In [the fleet test](fleet-repair.md#other-faults), a disk at a tenth of its demand lost 49 of 54 replicas within 17 s. Nine rejoined on it, none was replaced, and the disk stayed
`healthy`. A server that reached only the manager kept 49 volumes at two copies for as long as the fault lasted. With 20 ms of added delay, `status` showed nothing.

The grace period ran only while the manager could not reach a disk, or while an admitted rebuild did not run. So 49 replicas shared four admissions, and each aged only during its turn.
A replica that rejoined and was evicted again started from zero. So did one whose node came or went, and a node that restarted every 30 s was never replaced.

## The grace period

Every second now counts, and each MiB of progress takes one back (`repair/grace_period.rs`). That is one rule for a rebuild that fails, crawls or flaps, and it needs no window over which to measure a rate.
Progress is never saved up, so a cursor that jumps over a hole buys no later stall.

| Question | Answer | Why not the alternative |
|---|---|---|
| What is progress? | The rise of the highest cursor. Copied bytes count too, until two attempts have failed without raising that cursor. | The cursor alone stands still while a resumed attempt catches up. Copied bytes alone would let a rebuild that always fails at the same point run for ever. |
| Does a queued rebuild age? | Only while the admitted rebuilds on its disk make no progress. | If every queued second counted, a rack's repair in a small cluster would give each waiting volume a second and third replacement after a minute. They would all read from the same sources. |
| What if the grace period is short? | A running or queued rebuild has at least 10 s. | The simulator uses a period of 0, with which a move would be cancelled at its first sweep, for ever. |
| Does a node's return restart it? | Once, until there is progress. Going down no longer does. | A reboot must have time to open its stores. A crash loop must not. |
| Is a crawling move cancelled? | Only once a replacement is placed. | A drain to its only possible target would start from nothing every minute. |

The first version required 1 MiB/s of each rebuild. On a saturated real disk, the copy budget is at its floor of 8 MiB/s, which 16 or more small rebuilds then share. All of them counted as stalled: 25 moves of 32 MiB with a grace period of 10 s
marked 7 of 12 disks, and caused 118 placements and 323 starts. I had seen that case on paper, and wrongly expected such small rebuilds to end first. Progress is now multiplied by half the number of rebuilds on the most crowded of its disks.
A replica at the threshold also gained and lost its replacement every second, so one that has stalled for the period now stays replaced until progress has taken all of that time back.

## Locating the fault

A controller sees only that one of its replicas is late. It cannot tell that replica's disk from its node, or from its own link. The manager compares the reports (`slowness/diagnosis.rs`):

- Each controller that uses a disk has one vote, which most of its volumes there decide. Votes by volume were rejected, because one cut-off controller with most of a disk's volumes would condemn that disk.
- An idle member is a witness against stalled rebuilds, since its controller still reaches it. It is none against latency. Otherwise one volume whose rebuild fails for a reason of its own would mark its whole disk,
  or idle volumes would outvote the only busy one.
- A controller that the others contradict about two or more nodes is marked itself. One contradiction marks nothing, because either end may be at fault, and that replica is replaced by its own grace period.
- A late ping does not prove a slow link. With 2 s of disk latency under a saturating client, the pings were up to 4.5 s late, and the first version blamed the whole node. The manager now also reads the node's own device latencies.
- Excess latency is relative, so it never shows a controller that is far from all of its replicas. For that the manager uses the write round trips that every report already had.

The cost of a sweep follows the number of complaints, not the size of the fleet: a heartbeat indexes its own node's, and only the accused disks are visited.

## What follows from a mark

| Option | Verdict |
|---|---|
| Replace only the evicted replicas | A flapping replica rejoins before its period ends, and a member that may not be evicted never starts one. |
| Never place on a marked disk | A cluster of three nodes could then create no volume. A marked disk is the last choice, and only a move refuses it. |
| End the mark when the complaints end | They end when the busy replicas have left. Rebalancing would fill the disk again, and the cycle would repeat every few minutes. So such a mark lasts for an hour, unless a busy member is prompt there or an operator runs `node uncordon`. |
| Replace every marked disk | Under overload some disk is always the slowest, and each replacement adds load. At most 5% of the nodes are replaced at a time, and a mark that is held counts. |
| Store the marks | A new leader would have to trust old evidence. It finds a disk that is still in use within 5 s. It does forget an emptied one, which costs one more cycle. |

The limit on slow evictions counts nodes, at a tenth of the fleet and at least two. A limit in volumes cannot work, because one node of three has all of them. The manager refuses the commit itself. A flag in the assignments alone
would arrive after a fault of the whole network had already evicted a member of every volume. The refusal uses the path of a commit that names an unplaced replica, which the controller settles by an unchanged membership.

## Checks

`slow_nodes.rs` in the manager's tests has each case on virtual time. With 100 volumes and a grace period of 10 s, a node that only the manager reaches has all 75 replacements placed within 13 s.
An end-to-end test slows a real disk under load and waits for its replacement, and `scripts/test-monitoring` waits for the alert.

## What remains

- A slow source makes its targets crawl, and they are replaced in vain, up to twice the replica count. The first target continues meanwhile.
- A controller that is marked is only reported and avoided. Its exports stay, because their clients are on its host.
- The thresholds were chosen on paper. [On 60 VMs](fleet-second-run.md#other-cases) they marked each injected fault but the packet loss, and several hosts that lost CPU time.
