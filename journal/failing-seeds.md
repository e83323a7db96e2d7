# Failing seeds

Long runs of fresh seeds on a 32-core VM, and what their violations were. `pipevol-simulator replay SEED` repeats one on its
commit; a later commit may give the seed another schedule. Models diagnosed them from the replays and the source.

| Commit | Seeds | Violations | Causes |
|---|---|---|---|
| 8ed28fd | 135,719 from 475174242804 | 11 | Product bugs and gaps of the checkers, each with its own journal file |
| e1a65b4 | 200,000 from 854935717085 | 8 | A [hidden loss](bugs/salvage-trusts-old-boot-id.md), a [blocked takeover](bugs/protected-members-block-takeover.md), a [false report](bugs/blocked-member-counts-as-unproven.md) and a [stale order](bugs/stale-deletion-order-blocks-rebuild.md), all fixed |
| 4b5a7b6 | 120,000 from 724973675009 | 6 | Five false reports of a timeout, below, and an [unreadable write after a recovery](bugs/damaged-write-after-recovery.md) (724973680212) |
| 040c0af | 50,000 from 468674331470 | 3 | A timeout that the corrections below accept, a [copy that is not used](bugs/partly-damaged-replica-restores-nothing.md), and a [false report of damage](bugs/checker-unfinished-frame.md) |
| 0c606d2 | 100,000 from 422955509946 | 0 | |
| 81d9382 | 200,000 from 276654418943 | 3 | A [copy retired after an accepted loss](bugs/accepted-loss-retires-unread-replica.md) and a [blocked takeover](bugs/damaged-store-blocks-takeover.md), both fixed, and [two members with damaged last writes](bugs/protected-members-block-takeover.md#what-remains) (276654518443) |
| 2ec9230, with the product code of 81d9382 | 100,000 from 995730540020 | 2 | A [copy retired after an accepted loss](bugs/accepted-loss-retires-unread-replica.md) (995730586886) and a [false report](bugs/checker-forgets-unproven-open.md) (995730599446), both fixed |
| The same | 100,000 from 394424689015 | 2 | That retired copy again (394424775092), and the two members with damaged last writes (394424735441) |
| a6267a4 | 100,000 from 209676285947 | 2 | The [unreadable write after a recovery](bugs/damaged-write-after-recovery.md) (209676316134), and a [wrong order of events in the simulator](bugs/simulator-early-close.md) (209676326773), which is fixed |
| A working copy just before a155a3f | 24,000 from 50983423857 and 408076746620 | 1 | That unreadable write again (408076764588) |
| ce24672 | 100,000 from 886471516850 | 3 | That unreadable write (886471518844, which also fails on 2ec9230), the two members with damaged last writes (886471601137), and the [old space report of a silent member](bugs/silent-member-refuses-writes.md) (886471522960), which is fixed |
| fa2c728 | 24,000 from 272625142379 | 1 | An [acceptance after the deadline](#an-acceptance-after-the-deadline) (272625154213) |
| fa2c728 | 100,000 from 784484691550 | 1 | A [delay after a cancelled partial write](bugs/cancelled-merge-delays-writes.md) (784484703012, which also fails on 2ec9230), which is fixed |
| 643f3c7 | 100,000 from 540242695439 | 5 | That unreadable write (540242702717, 540242710935 and 540242760567), the two members with damaged last writes (540242709149), and a [delayed assignment](#an-assignment-that-outlasts-its-fault) (540242705848) |
| d259a13 | 100,000 from 564139634646 | 1 | That unreadable write (564139673976) |
| d736b2b | 100,000 from 813964125006 | 0 | |
| 36a77b4 | 200,000 | 2 | An `EIO` after a crash of every process and a recovery (684855456174), whose outline is that of the unreadable write, and a [disk that stayed full](#a-replaced-disk-that-stayed-full) (684855449552) |
| 3baa031 | 200,000 from 987381342878 | 4 | All follow a [recovery that accepted a loss](#four-seeds-after-a-lossy-recovery). Three are fixed. |
| f90d4597 | 200,000 from 525453177761 | 5 | [Five seeds](#five-seeds-of-f90d4597), of which one returns old data after four faults |
| 21bba553 | 20,000 from 516488381896 | 1 | The simulated operator never ran `metadata recover`, because it was waiting for a migration's commit (516488398581). It now runs that first, and then repeats the commit. |
| A working copy just before 47510e45 | 25,000 from 320110881463 | 1 | A forwarded write beyond the size that the source knew (320110893196), which e84700aa fixes |
| A working copy of the same time | 3,000 | 1 | A false report (955085386563). The checker let a client that had migrated follow a forced attach to another host. It now ends there, like any client of a Unix socket. This appeared once the simulated hosts had distinct boot ids. |
| A working copy near 4bca34b4 | 24,778 from 1084241236356 | 0 | |
| a7c02440 | 7,004 from 171677136344 | 0 | |
| 6e04b119 | 200,000 from 456263534600 | 8 | [Eight seeds](#the-seeds-of-6e04b119), of which three are false reports |
| Two working copies before 2fed9ee5 | 14,000 from 48356520925, and 12,000 from 650351550267 | 0 | |
| A working copy just before fb2a6bc1 | 10,000 from 239892535783 | 1 | A [forgotten volume that had never served](bugs/unserved-volume-is-forgotten.md) (239892540603) |
| a655fe05, 33e03b56, b15557e3 and 8c51fed5 | 5,000, 8,000, 4,000 and 18,427 | 0 | |
| 06df2c18 | 200,000 from 273283050000 | 3 | [Three seeds](#the-seeds-of-06df2c18), of which one is a false report. None loses data or returns wrong data. |

Two open bugs can still fail a seed: [what remains](bugs/damaged-write-after-recovery.md#what-remains) of that unreadable write, and the two members with damaged last writes.
The replays of the six seeds of 643f3c7 and d259a13 show each cause, so none of those verdicts is only probable.

## An assignment that outlasts its fault

In seed 540242705848, a fault of 0.2 s delayed the manager's assignments to the controller by 8.45 s, and later ones queued behind them. The only member
meanwhile restarted at another address. The controller dialed the old one until a write timed out, 4.7 s after that restart. The completion checker extends a
fault until its delayed network messages and disk requests are due, but omits these assignments, so the report is false. In a trial that counted them, the assignment arrived
0.12 s after the timeout, the member resumed 36 ms later, and the seed passed.

Seed 456263555534 was the same, so the fault now lasts until its last delayed assignment is due, and then has the usual 3 s. An assignment without an injected delay extends nothing.
`delayed_assignment_excuses_a_timeout_only_until_it_has_arrived_and_settled` checks both bounds. Delivering the assignments at the fault's end would have needed no change of the rule, but would have removed the longest delays from the seeds.

## An acceptance after the deadline

In seed 272625154213, three stale replicas had versions of a block that the only member could not read. Their rebuilds ran one at a time, and each
retried that block for 36 s before it stopped. The simulated operator's `accept-loss` preceded the controller's report to the manager, and was refused. Its next one was due at the
progress checker's deadline, which counts such retries only for a rebuild that writes a lost mark. In a trial with a later deadline, all three had joined 7 s after it. The checker is unchanged, and the [retries are now shorter](#four-seeds-after-a-lossy-recovery).

## False reports of a timeout

The completion checker accepts a timeout only within 3 s of a fault. That rule was new, and was wrong in three ways. These seeds
fail on 4b5a7b6.

| Seeds | What delayed the request | Correction |
|---|---|---|
| 653978799145, 653978835556, 653978848626, 111334138826, 724973688915, 724973699090, 724973759194 | A member lost power with an unanswered open. That closes no connection, so the controller dialed again only after its 5 s timeout. | Such a link counts until 3 s after its redial. [The first correction was too wide](bugs/simulator-accepts-any-timeout.md). |
| 724973758473 | A slow disk's request, whose random latency outlasted the fault by over 4 s | The fault lasts until that request is due. |
| 724973717468 | `--min-replicas 2` with one member. The manager had refused to lower it, but the checker used the requested value. | The checker uses the assigned value. |

Seeds 653978846307 and 404393423092, from the same runs, were a [product bug](bugs/old-space-report-refuses-writes.md), and pass on 4b5a7b6.

## Deliberate bugs that seeds miss

On 0c606d2, 5,000 seeds missed two. Neither a checker nor the schedules had become weaker. These runs are of 2ec9230 with the narrower timeout rules.

| Bug | Why | `scripts/check-mutations` now |
|---|---|---|
| `evict-sole-durable-member` | It is as rare as before, when seed 3404 was the first. Of seeds 0 to 11,999, the revocation checker fails 5283, 8279 and 9546, which pass without the bug. At that rate, 5,000 seeds miss it after about one change of the schedules in four. | Names a scripted test |
| `revoke-despite-proven-member` | 3e03ae8 gave a takeover a second proof, by rank, and the mutation broke only the first. With both broken, seeds 2, 8, 19 and 29 of the first 30 fail. | Breaks both. The old mutation remains as `keep-loss-despite-proven-member`, with its scripted test. |

## A replaced disk that stayed full

In seed 684855449552, another program kept a disk full, and that disk was then replaced by an old image. The checkers took the fault for ended, as
the image had free space. But the simulated program belonged to the node and not to the image, so it filled the new disk too, and writes rightly got `ENOSPC`.
The replacement now ends the fault. No checker changed. `replaced_disk_is_no_longer_filled_by_another_program` gives the same violation without that.

## Four seeds after a lossy recovery

These fail on 3baa031. None returned wrong data. A model that did not write the code diagnosed each from its replay.

| Seed | Violation | Cause | Outcome |
|---|---|---|---|
| 987381449195, 987381524735 | The volumes never settle | The simulated operator omitted a step of the runbook. | Fixed in the simulator |
| 987381350394 | The volume stays degraded | Each rebuild retried the same unreadable block for 33 s. | Fixed in the product |
| 987381365862 | An unexplained `EIO` | A [damaged, unacknowledged write](bugs/damaged-write-after-recovery.md#beside-a-member-that-has-lost-power), after a recovery and a member's power loss | Fixed later |

**The operator.** In 987381524735, a clone was repeated under a new epoch of its source, and one disk kept the store of the first attempt. The metadata was lost before that
replica was rebuilt. The recovery listed it as a loss, as it does for any [rebuild that had not begun](bugs/queued-rebuild-counts-as-loss.md#what-remains), and then kept it, because its epoch is
not in the members' lineage. The other seed has the same outline. The operator ran `accept-loss` only where the checkers allowed old data, and here they rightly allow none. It now runs it after each plan that listed a loss.
No allowance changed: both seeds now reach the final reads, which must return the latest data, and do.

**The retries.** One member remained, with a bad block, and three stale replicas had older versions of it. Their rebuilds ran one at a time, and each read the block for 33 s before it stopped. A fourth
replica, which was empty, then did the same. The volume had one copy for 150 s, and the check that asks for `accept-loss` was restarted by each placement. With a later deadline, the seed was healthy after 218 s.
This is also the cause of [an earlier seed](#an-acceptance-after-the-deadline). A rebuild that follows a stopped one now retries for 2 s, as in a takeover. That is safe for the same reason: the source keeps its copy, and a later
read undoes the mark. In `replacement_does_not_repeat_the_retries_of_the_rebuilds_that_have_stopped`, the second copy exists 30 s earlier. A longer deadline in the checker was the other option, and would have hidden that time.

## The id of a group's snapshot

Seed 80335977997 of 9318e9ac waited for the export of a snapshot that did not exist. The simulator took a new snapshot's id from the last completed intent, which was the deletion of a failed
group's snapshot. A first fix read the id from the metadata instead, but under the wrong key, and its fallback to the old rule hid that. The key is corrected, and the fallback is gone.

## Five seeds of f90d4597

| Seed | Violation | Cause | Outcome |
|---|---|---|---|
| 525453352770 | Old data | [Both members' disks were rolled back](bugs/rolled-back-members-hide-eviction.md) past an eviction, and the controller and the metadata were lost. | Fixed in the product |
| 525453180159 | A liveness check | Rebalancing [repeats a stalled move](bugs/rebalancing-repeats-stalled-move.md). | Fixed |
| 525453365901 | No verification without mismatches | The same: a volume with one copy and lost blocks gains a second replica every 45 s. | Fixed |
| 525453230784 | An unexplained `EIO` | The [damaged write after a recovery](bugs/damaged-write-after-recovery.md#beside-a-member-that-has-lost-power), beside a member that had lost power. | Fixed in the product |
| 525453204123 | A false report | The checker did not know that a seeded clone inherits its base's lost marks. | Fixed in the checker, and [narrowed later](second-reading-promises.md#a-seeds-lost-marks) |

## The seeds of 6e04b119

| Seed | Violation | Cause | Outcome |
|---|---|---|---|
| 456263540158 | The volumes never settle | A volume with four lost replicas [is not rebuilt on a slow node](bugs/slow-disk-replica-is-dropped.md). | Fixed |
| 456263555534 | A timeout | [An assignment that outlasts its fault](#an-assignment-that-outlasts-its-fault), by the trace. During a migration, a write waited for the next write generation, and a fault delayed the assignments by 9.65 s. | A false report. It passes with the same faults since the checker counts that delay. |
| 456263564873 | A diff lists an unchanged block | That is allowed for a block that was written twice with the same bytes. In an encrypted seed, the checker counted those writes by their plaintext, and found none. | Fixed in the checker |
| 456263728089 | The same | It passes on f9d8bb59, which has that fix of the checker and the same data path. | Fixed in the checker |
| 456263596700 | The volume waits for a salvage | The [two members with damaged last writes](bugs/protected-members-block-takeover.md#what-remains) | Open, as before |
| 456263665189 | An unexplained `EIO` | A [damaged write after repeated crashes and a recovery](bugs/damaged-write-after-recovery.md#after-repeated-crashes) | Fixed. The lost mark replaced a hole, not data. |
| 456263694080 | An unexplained `EIO` | The same symptom with another cause: the two members with the write had lost power. | Fixed |
| 456263676511 | A snapshot does not exist | The controller crashed as its last commit for a snapshot group was stored, and older metadata was restored 0.4 s later. The recovery listed no loss, and one volume's snapshot was then not found by its name. | [Fixed](bugs/group-snapshot-loses-name.md) |

## The seeds of 06df2c18

| Seed | Violation | Cause | Outcome |
|---|---|---|---|
| 273283098993 | A member has a lost mark in place of a written block | The mark was right when its rebuild wrote it, since both members had that block damaged. An evicted replica with an intact copy joined 22 ms later. The acknowledgement checker excuses a mark only while no member has the block, and so allows no time for the repair. | A false report. In a trial that skipped this block, all three members were repaired from that copy 3.5 s later, and the seed passed. The checker is unchanged. |
| 273283132748 | A read gets `OutOfRange` | An unmarked copy of the metadata [undid a resize](bugs/unmarked-metadata-undoes-commands.md#a-resize) that no replica had stored. | Open |
| 273283182612 | A migration's commit never returns | After an unmarked copy of the metadata, a recovery [brought back another migration](bugs/unmarked-metadata-undoes-commands.md#a-migrations-commit). | Open |
