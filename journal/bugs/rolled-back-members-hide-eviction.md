# After a recovery, an evicted replica served beside members that were rolled back

**Found by** the simulator, in seed 525453352770 of commit f90d4597. It was not shown on real processes, and was not run on an earlier release.

**Symptom.** A replica is evicted, and writes are flushed on the other two. Both of their disks are then restored from images that precede the eviction, the controller crashes, and the metadata is lost or restored.
`metadata recover` listed no loss, and the evicted replica served its old data. In the seed the export failed, but its reason said that the flushed data was intact.

**Cause.** The images have erased every stored record of the eviction, and the controller's node had not cached it. So the recovered healthy set has all three. The evicted replica proves that it had only a process crash. The other two
report `RolledBack`, and the takeover evicts them. The faults had destroyed every copy of those writes, so the bug is that nobody had to accept that loss.

The recovery rests on one argument: a member holds the record of each membership before it acknowledges a write under it, so if every member reports, no later membership is missing. That is false for a store that
has lost synced records. The recovery knew this of an empty disk, but not of an old one, because the inspection of a closed store ignored the host's witness.

**Fix.** The inspection now follows the log's position and compares it with the witness, and the node reports the result. Unless the volume's last commit is known from its controller, a replica
that is rolled back counts as a missing member, like an empty one. The plan then lists its writes as a loss, and the export fails once that is accepted.

| Option | Why not |
|---|---|
| Let the takeover wait for a salvage unless its source reaches the witness | This was the first proposal. It needs a new field in the link protocol and a new reason for an outage, and the operator would learn of the loss only after a plan that listed none. |
| Keep the latest record's stamp in the witness | It would list no loss for a rollback that crosses no commit. But a watermark is committed every 30 s, so nearly every image crosses one, and the witness needs a new layout. |
| Compare the store's rank instead of its position | A replica that is being rebuilt after a rollback keeps its old rank until the end, so every recovery in that time would list a loss. |

**Cost.** After a controller crash, one rolled-back member makes the recovery ask, even if the other members have every write. A node of release 0.5.0 does not report a rollback. A reboot clears the witness, which is the
[case without evidence](../../docs/guarantees.md#when-a-volume-returns-old-data).

**Why the model missed it.** It accepted any loss in a recovery once a disk had been replaced. It now accepts one only if the plan lists it, or after a reboot, and has the weakness `recovery-trusts-rolled-back-replica`.

**Tests.** `recovery_lists_a_loss_for_members_that_are_rolled_back_past_an_eviction` replaces the expected failure, and fails if the inspection ignores the witness. The seed passes. Three existing tests changed:

- Two of `forgotten_joins.rs` lose a flushed write to an image without a reboot. They required a plan without a loss, and now require one with it.
- `salvage_distrusts_the_boot_id_of_a_writer_from_old_metadata` relied on a recovery that saw no loss. It now uses an unmarked copy of the metadata, which starts no recovery. It still fails if the salvage trusts the boot id.
