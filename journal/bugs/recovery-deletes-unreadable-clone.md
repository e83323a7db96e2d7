# A recovery could delete a clone that was unfinished at the backup

**Found by** a model that read the recovery code and did not write it. It was not run on real processes.

**Symptom.** A backup was taken during `volume clone`, and the clone was used afterwards. If its store was unreadable when its node started, the recovery of the source deleted it.

**Cause.** The recovery took the clone for a cancelled one, and created tombstones. Only a readable record copy held the deletion back.

**Fix.** A recovery creates no tombstone for a clone without a record.

**Test.** `recovery_deletes_no_unreadable_store_of_a_clone_that_was_unfinished_at_the_backup` (manager), which failed without the fix.

**Cost.** The stores of a clone that really was cancelled stay as orphans, for `node delete-orphans`.
