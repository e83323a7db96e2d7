# A vote of indexes erased the only intact member

**Found by** a model that tested an attempted fix for [diverged stores](diverged-target-joins.md#what-remains) and did not write it. No release had it.

**Symptom.** Release 0.4.0 had left one of two members diverged. After the upgrade, a third replica was added, and all nodes restarted. The intact member was evicted and
overwritten. Flushed blocks then read as zeros, and `volume verify` passed. A replaced disk did the same, and so did a restart of the intact node alone, or its reboot among two members.

**Cause.** A takeover compared the members' whole indexes, and evicted a reopened member that alone contradicted the others. A rebuild compared a reopened target's whole index,
and overwrote it. But a rebuild copies from one member, so two that agree can be a diverged store and its copy. Nor does a restart show which store 0.4.0 has damaged.

**Fix.** Both comparisons are removed. A diverged store then serves old data, but an operator can still choose the right copy. These repairs of the vote were rejected:

| Idea | Why not |
|---|---|
| Evict only a member that lacks versions, and has none that differs | It was written, but not run. If the diverged store has missed only trims, the intact member still gets the trimmed data back. It also repairs no missed overwrite. |
| Let no replica join while the members differ | The copy may be from before the upgrade. |
| Trust the higher stamp | A stamp covers a whole index page, and a repair raises it. |

**Tests.** `takeover_keeps_the_only_intact_member` and `returning_intact_replica_keeps_a_block_outside_the_sample` fail with the comparisons.
On real processes, each of the four cases kept the block in 3 of 3 attempts.

**Cost.** A diverged member [stays a member](diverged-target-joins.md#what-remains) until an operator empties its disk, as in 0.4.0. Takeovers and rebuilds no longer spend 0.12 s for each GiB on a comparison.
