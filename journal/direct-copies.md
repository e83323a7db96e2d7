# Direct copies between replicas

## Problem

Every block of a rebuild passed through the volume's controller. On one machine its shard task was the limit, [at 800 to 925 MiB/s](copy-tail.md#what-stands-in-the-way). On 60 VMs, plain TCP along those paths
[took 10 to 12 s](fleet-second-run.md#where-a-racks-repair-goes), and 4 to 6 s from the sources to the targets. So no tuning of the relay could meet either target.

## Options

The difficulty is order. A copied block must not replace a live write that is newer, and only the controller's link orders the two.

| Option | Verdict |
|---|---|
| A cheaper relay, with opaque frames and hashing on the channels | It might double one rebuild, but the fleet's links would still carry each byte twice. |
| The target stores what it fetches at once, and tracks the live writes itself | One round trip less. But the rules for trims, snapshots and lost marks would exist twice, and the copy link would change the store. |
| The source pushes on the controller's order | One message less than a fetch. But a lost push concerns three nodes, and the target would have to accept and expire data that it has not asked for. |
| **The target fetches into memory, and the controller's repair names the checksums** | Chosen. |

The repair is the same request as before, at the same point of the same link, and the controller plans it with the same code. A run of it has checksums in place of bytes, and the replica substitutes the bytes that it has hashed to those checksums.
So the copy link needs no epoch, no order and no trust: whatever it does, the store gets what the relay would have sent, or nothing, and the next scan finds the difference. Every conclusion about damage still rests on a relayed read.

A member serves only the nodes that its controller has named on the current link, and checks the name in their certificates. A ticket would have needed secrets in the state machines, and would have outlived the rebuild.

A path is first probed by a fetch without keys, while the controller already relays. So a firewall between replica nodes costs no time, and the probe of a short rebuild overlaps its listing and its first scan.

## A fetch takes two round trips

`rebuild_fills_a_link_with_a_long_round_trip_beside_a_light_client` failed at once. There a fetch takes 9 ms where each leg of the relay took 3 ms, and the last 4 MiB must take under 40 ms. The link needs 32 ms.

| Paced | Transfers in a window | Growth without a queue | Those 4 MiB, ms |
|---|---|---|---|
| No | 4 | An eighth | 56 |
| No | 4, 8, 12, 16 | Rising to a half | 56, 56, 56, 54 |
| No | 8, 16 | An eighth | 56, 50 |
| Yes | 4, 8, 16 | An eighth | 54, 48, 46 |
| Yes | 4 | Rising to a half | 50 |
| **Yes** | **8** | **Rising to a half** | **Under 40** |

I first blamed the slow growth, and then the size of the transfers, and neither changed anything by itself. A trace showed a queue of 1.2 to 2.1 ms on a link that was 55% busy. Each growth of the window left as one burst,
and the pings took that burst for a full link. Fetches are therefore spread over their shortest latency. That latency is below the mean, so pacing never lowers the rate that the window permits.

On hosts with jitter, a window stays at its floor of one transfer for each job. A job may therefore always have two fetches in flight. That follows from the round trips, and was not timed on such hosts.

## Results

`scripts/time-rebuilds light` copies 2 GiB on tmpfs beside 2,000 writes/s, here for 3 s instead of 7. These runs alternated on an idle 32-core VM, whose host withheld at most 0.35 s of CPU time in each. They include the concurrent allocation of tmpfs pages (commit 85650b02).
`experiments/direct-copy-switches.patch` has the switches and the command. The VM's first two runs were the first to touch its memory.

| Variant | MiB/s | Tenant's p50, ms | Its p99, ms |
|---|---|---|---|
| Relay | 189, 869, 1,114 | 0.50, 0.81, 1.00 | 6.4, 4.6, 6.2 |
| **Direct** | 441, **1,708, 1,728** | 0.46, 0.66, 0.61 | 4.4, 4.4, 4.1 |
| The target's copy links always have subtasks | 1,388, 1,614, 1,544 | 0.64, 0.61, 0.68 | 4.4, 3.7, 4.4 |
| The sources' too | 1,272, 1,408, 1,381 | 0.54, 0.64, 0.65 | 3.2, 4.1, 4.0 |
| And repairs bypass the staging ring (A) | 1,967, 1,609, 1,822 | 0.60, 0.64, 0.79 | 3.1, 4.2, 6.8 |
| A, and the target allocates no space ahead | 1,670, 1,644, 1,601 | 0.63, 0.68, 0.76 | **2.4, 2.8, 2.3** |
| A, and several scans start at once (B) | 1,640, 1,916, 1,996 | 0.64, 0.70, 0.67 | 4.2, 4.3, 4.3 |
| B, without pacing and with four transfers | 1,998, 1,770, 1,795 | 0.69, 0.69, 0.70 | 4.2, 4.3, 4.1 |
| B, with three times the target delay | 2,216, 2,351, 2,181 | 0.93, 0.99, 1.04 | 4.8, 4.7, 4.3 |
| With TLS, once: relay; direct | 613; **1,293** | 0.78; 0.63 | 4.4; 3.7 |

Before each rebuild the tenant had a p50 of 0.3 to 0.4 ms, and mostly a p99 of 0.5 to 1.4 ms. One thread writes a new file on that tmpfs at 1,900 to 2,050 MiB/s, so the direct copy has 85% of the rate of its slowest disk.

- **Subtasks lose** while the store's task has time to spare, so they follow its ordinary policy.
- **Bypassing the ring gains about 30% beside those subtasks, and was not kept.** A live write counts as held only after every earlier batch. Behind an unstaged repair it would wait for the device, and at 80,000 writes/s a stall of 200 ms
  would then end the rebuild for its lag. The ring absorbs such a stall.
- **The p99 is not a queue of copies.** It stays at 4 ms, one tick of the kernel, at any rate. Only the variant without `fallocate` on the disk's workers lowered it.

That pointed to the workers: an event loop that wakes on the core of one waits until its next tick. They now yield, which was timed by itself on another idle VM, in turn. An eighth run did not finish within the series' time limit.

| The workers yield | MiB/s | Tenant's p50, ms | Its p99, ms |
|---|---|---|---|
| Never | 1,835, 1,990, 1,608 | 0.62, 0.67, 0.66 | 4.06, 4.13, 4.16 |
| After each 256 KiB of `fallocate` | 1,902, 1,629 | 0.64, 0.63 | 1.61, 2.32 |
| **Also after each queued write** | **1,990, 1,817** | 0.61, 0.66 | **1.66, 2.03** |

The shaped links ran eight cases at once, twice, while the host withheld 35 and 17 s of CPU time. Cells give MiB/s, and then the tenant's p50 and p99 in ms.

| Case | Limit, MiB/s | Relay | Direct |
|---|---|---|---|
| Tenant fills 1 Gbit/s, writing to 64 MiB | 117 | 31, 30 | 30, 28 |
| The same, uniform over 2 GiB | 117 | 27, 26 | 26, 26 |
| Four rebuilds beside a neighbor | 117 | 110, 113; 3.4, 2.3; 12.2, 7.5 | 106, 110; 2.3, 1.8; 10.5, 5.1 |
| Round trip of about 2.5 ms | 148 | 82, 104; 4.6, 4.2; 14.5, 10.7 | **50, 73**; 4.1, 3.6; 13.3, 8.8 |

**The distant link lost a third of its rate.** On a noisy host its window follows the noise, and the same window gives a fetch half the rate. That run predates the two fetches in flight, which do not help there: on a busy VM, the relay had 71 and 71 MiB/s, and fetches 57 and 63 with that rule, and 61 and 57 without it.

The script used to shape each replica's port. A fetch arrives from the source's port, so it would have bypassed the limit of the target's link. New connections now get their own range of local ports, by which the script finds them.

## Where the time goes

This is a profile of one direct copy at 984 MiB/s on a busy 32-core VM, with subtasks, before the concurrent allocation.

| Thread | Busy | Of which |
|---|---|---|
| The controller's shard | 65% | Over 40% is system calls for small frames, and polling. No function of its own takes over 1.4%. |
| Each source's store | 55% | 19 to 23% reads tmpfs. |
| Each source's link | 25% | 15% sends. |
| Each of the target's two links | 25% | 8% receives, and 2.5% hashes. |
| The target's disk workers | 23% each, on more than six | They wait for one inode's lock, in `fallocate` and `pwritev`. |

## Tests

The simulator runs both ends of the copy link. Its resets and stalls of connections include copy links, and in two seeds of five it delays, damages or loses replies. Of 11,489 fresh seeds, 6,795 stored fetched blocks and 873 fell back to the relay after a failed fetch. None had a violation.

Two later seeds sent `OpenReader` to a node of release 0.5.0, which had taken over the source's address. A real handshake checks the node's name before any frame, and the simulator now does too. A third seed, without any fetch, failed with a lost block after a metadata recovery. That was before the fix for such a loss.
14,238 further seeds on commit 380e5f36 had no violation.

## Larger scans with pauses

[On hosts that lack cores](copies-under-jitter.md#what-remains), and with [32 checks on one disk](shared-reads.md#what-remains), a job's share was one to four blocks, and so was each of its scans. A minimum of 64 blocks had saved a third of the replicas' CPU time,
but lets every job queue 256 KiB ahead of a tenant's read.

A scan now has at least 32 blocks. A job with a smaller share then pauses for the scan's latency times its excess, so it keeps its mean bytes in flight, with an eighth of the messages or fewer.

`scripts/time-clones drain --size 128M --clones 100` ran once with each variant, side by side, at a load average near 100. That shows a saving of CPU time, and is too little for the times.

| Minimum scan | First 25 clones spread | The replicas' CPU for that | Drain | The replicas' CPU for that |
|---|---|---|---|---|
| None | 27 s | 48 s | 8 s | 20 s |
| 32 blocks, with pauses | 27 s | 38 s | 4 s | 13 s |

## What stands in the way

[repair-targets.md](repair-targets.md#what-stands-in-the-way) has that for each target.
