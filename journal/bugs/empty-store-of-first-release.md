# A backup of 0.1.0 promoted a stale replica beside an empty store

**Found by.** A model that tested backup and recovery and did not write the code.

**Symptom.** A replica was evicted after the backup, and the only member's store lost its files. `metadata recover
--skip-losses` served the stale replica.

**Cause.** Stores of 0.1.0 have no record copy, so any reported directory counted as a replica with data.

**Fix.** A node reports how many of a replica's stores have a fence. Without a record copy, the replica counts only if every
shard has one. Otherwise it is a missing member, and the plan lists the loss.

**Attempts and wrong guesses.** My first version used the highest fence, which misses one empty shard of two.

**Tests.** `empty_store_of_the_first_release_is_a_missing_member` (manager), which failed before the fix.

**Cost.** One field in each replica's evidence.
