# After a recovery, an export continued without the writes of a member that had just joined

**Found by** the [model check](model-check.md#a-client-that-outlives-its-controller). The simulator then reproduced it, in five forms. It was not run on real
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

**Cost.** After a controller crash, a replica that was placed and never opened, or whose store is unreadable, makes `--skip-losses` skip its volume. An export can fail although
such a replica had not joined. The simulator's checker permits that possible loss. Its first version missed a replica that the takeover then adopted, which failed 1 of 6,000 seeds.

## What remains

If the write was flushed, a new client reads the older block after the detach, because its only copy was rolled back.

If B returns as an image of its rebuild or of an earlier eviction and has also rebooted, or A died before it stored B's placement, the export continues. Every report then equals that of a
run in which B never joined, as with [restored replicas](bug-restored-replicas-serve-old-data.md). Only failing the export in those ordinary runs too would cover it, which was not done.
`export_fails_if_an_image_of_a_rebuild_returns_after_a_reboot` shows the first case, and is expected to fail.
