# A read that nothing awaited failed the store

**Found by** the simulator, in seed 475174342661 of commit 8ed28fd. A model that did not write the code read the replay.

**Symptom.** Maintenance removed the old manifest files during a check of the metadata. The store failed with "write batch: file not found", and was evicted.

**Cause.** The check returned after its first bad copy. The store took the error of the other read, which no task awaited any more, for that of a write.

**Fix.** An error without a waiting task fails the store only if its request belongs to the writeback. That covers every caller that drops a request.

**Test.** `failed_read_that_the_metadata_check_no_longer_needs_does_not_fail_the_store` got that message without the fix.

**Cost.** None.
