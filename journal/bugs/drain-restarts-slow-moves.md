# A drain of many clones nearly stopped on an overloaded host

**Symptom.** `scripts/time-clones drain --size 256M` exceeded its 600 s at load averages of 50 to 300. The volumes stayed healthy.

**Reproduction.** `experiments/measure_starved_drain.py` puts the controller and eight replica nodes on one core beside a busy loop, and drains a node with about ten clones of 64 MiB. The grace period is 2 s.
My first version used nice 19. Not even the copy of the base finished then, and the machine's other work decided each run. The loop now has nice -20, so that other work hardly counts.

**Causes.** There were two, and each fed the other.

1. **The manager threw progress away.** A volume that has all its copies drops a target that makes under 1 MiB/s for 10 s, and starts again on another disk. Here the controller and the sources were the cause, so every target crawled.
   Volumes had up to five targets at once, which were dropped at 99%, during the check of their sample.
2. **The checks read too little at a time.** A disk's window was at its floor, and was divided among all checking shards. A replica made 200 reads a second of 18 KiB, and spent 12 ms of CPU time on each MiB.
   That overhead took the core, which kept the window at its floor.

**Fix.** Each further target of a volume that has all its copies may stall for twice as long as the previous one, up to 64 times the period. A replica that joins resets that. A volume that lacks a copy is unchanged, because it keeps its stalled targets.
Scans now have at least 32 blocks, and [pause instead of shrinking](../direct-copies.md#larger-scans-with-pauses).

Keeping the stalled target beside its replacement was rejected on paper. It loses no progress, but triples the rebuilds on a host that is already overloaded.

**Test.** `drain_finishes_although_every_target_crawls` (manager) exceeds four targets for each volume without the doubling.

## Measurements

The runs of a row ran at the same time, each on a core of its own, on a busy 32-core VM. *Before* is f9d8bb59. *After* is 2fed9ee5, which has both fixes and the direct copies. Cells give the time, in steps of 20 s, and the placements. About ten are needed.

| `--nice` | Before | After |
|---|---|---|
| -10 | 60 s, 14; **4 of 10 replicas remained after 300 s**, 48 | 81 s, 11; 40 s, 10 |
| -7 | **9 of 9 remained after 400 s** in both runs, 59 | 344 s, 49; 4 of 11 remained from 240 s to the end at 400 s, 45 |

The doubling alone did not suffice. With it and without the larger scans, no replica had left after 120 s in one run of the first version, although the placements fell from 27 to 17.

## What remains

Where a thread gets a twentieth of a core, a drain progresses, but can still pause for minutes, and makes four or five placements for each replica. The default grace period of 60 s was not tried. The manager could learn from one volume's stall that the others' targets are not at fault.
