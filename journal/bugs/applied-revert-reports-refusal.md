# A repeated revert that had succeeded answers that nothing was changed (open)

**Found by** a model that tested repeated requests and did not write the code, on real processes in 3 of 3 runs.

**Symptom.** A revert with `Idempotency-Key` A returns 200. A salvage loses the snapshot, and a revert to it with key B returns 409. Key A now returns 409 "nothing was changed" too,
until the snapshot is deleted. No data is lost, and the revert does not run twice.

**Cause.** `get_snapshot_outcome` calls `require_not_lost` for the snapshot's name, even if the request's own intent is not in `refused_reverts`.

**Fix.** None was attempted, for lack of time. The result should come from the request's own intent alone, where the request has one.

**Test.** `applied_revert_keeps_its_result_after_a_later_revert_is_refused` (manager) shows the bug, and is expected to fail.
