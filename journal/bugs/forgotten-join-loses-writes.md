# After a recovery, an export continued without the writes of a member that had just joined

**Found by** the [model check](../model-check.md#a-client-that-outlives-its-controller). The simulator then reproduced it, in five forms. It was not run on real
processes, where the source must die between a commit and its reply.

**Symptom.** B joins and the only member, A, is evicted, before A has stored either commit. B alone acknowledges a write. The controller is lost, the metadata is
restored, and B loses that write: its disk returns as an earlier image, or it loses power. The plan listed no loss, and the export read the older block from A.

**Cause.** A had only restarted, so it proved that it had every write of the recorded healthy set. Nothing was required of a replica outside that set,
although the last commits may be known to no node.

**Fix.** Unless the controller has reported its last commit:

- A placed replica without a readable store is a missing member, as it already was while its disk was unreported. The plan lists the loss, and accepting it fails the export.
- The first takeover reports a possible loss, which fails the export, if a replica outside the set opens as rolled back, or is awaited, complete and unproven.

**Rejected on paper.** Requiring continuity of every awaited replica would fail the export after any recovery during a rebuild, because a target is confirmed only at its promotion.

**Tests.** The five forms are in `forgotten_joins.rs`, and each read the older block without the fix. A sixth test shows that a recovery during a rebuild or its join keeps
the export. The model has the weaknesses `recovery-ignores-empty-replica` and `ignores-unproven-successor`. With two replicas, one shard, one write, two proposals, a takeover, a fault and a
restore, it found the bug in seconds, and now has no violation in 5,954,194 states.

**Cost.** After a controller crash, a replica whose [rebuild was admitted](queued-rebuild-counts-as-loss.md) and that has no readable store makes `--skip-losses` skip its volume. An export can fail although
such a replica had not joined. The simulator's checker permits that possible loss. Its first version missed a replica that the takeover then adopted, which failed 1 of 6,000 seeds.

## An image of the rebuild, after a reboot

The first fix took an incomplete store for proof that its replica had not joined. That holds only while the witness would show the join, and a reboot erases the witness.
The witness now records that a rebuild has begun. Without that mark, an awaited, incomplete replica may have joined, and the export fails.
`export_fails_if_an_image_of_a_rebuild_returns_after_a_reboot` read the older block without this.

It costs a word in the witness and a flag in the reply to an open. An export also fails if a recovery follows both a controller crash and a reboot of a rebuild's target, although nothing may be lost.

## What remains

If the write was flushed, a new client reads the older block after the detach, because its only copy was rolled back.

If B returns as an image of an earlier eviction and has also rebooted, or as an empty image after A died without the record that admits B's rebuild, the export continues. No report can show that.
In one history B is evicted, its host reboots, and nothing else happens. In the other B rejoins, replaces A, takes writes, and its disk is rolled back to the eviction during a reboot. The join and the writes
were stored only by B's disk, B's witness, the controller and the metadata, which are all lost. A's store and B's are equal in both.

To be safe in the second, the first takeover must await every evicted replica, and fail the export if its host has rebooted. A reboot is the usual cause of an eviction, and awaiting such a replica
[made volumes unavailable](recovery-awaits-evicted-replica.md) after an ordinary disk failure. The other way is a join that waits until an earlier member has stored it. The last member could then not fail during a join without
a salvage, although B is complete. Either trades a common outage for a case that takes an operator's restore of a disk image, so neither was made.
`export_fails_if_an_image_of_an_earlier_eviction_returns_after_a_reboot` shows the case, and is expected to fail.
