# A refused revert reported success

**Found by** a model that tested the snapshot commands and did not write the code.

**Symptom.** A salvage had lost a snapshot, so the controller refused a revert to it. The snapshot was deleted between two polls of
`snapshot revert`, which then printed "Reverted" and exited with 0, although the volume was unchanged (3 of 3 runs).

**Cause.** The result was derived from the names of the lost snapshots, and a deletion removes the name.

**Fix.** A revert's audit event names its intent, and the volume's record keeps the intents of its last 64 refused reverts. A revert that succeeded
still reports success after its snapshot is deleted.

**The same mistake.** A repeated revert, update or salvage took its result from a later volume of the same name. Each now fails, as a create does.

**Tests.** `revert_keeps_its_result_after_its_snapshot_is_deleted_and_replaced` and `repeated_request_does_not_succeed_on_a_later_volume_of_that_name`
failed without the fix.

**Cost.** One optional field in the volume's record. A request that is repeated after 64 later refused reverts of its volume is judged by the
snapshot's name, as before.
