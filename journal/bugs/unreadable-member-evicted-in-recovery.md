# A deposed controller evicted an unreadable member after a restore

**Found by** a model that tested backup and recovery and did not write the code.

**Symptom.** A forced attach had moved a volume away from a cut-off controller. After a restore, the current member restarted and could not read its
store. The old controller evicted it and returned old data, and `metadata recover --skip-losses` listed no loss.

**Cause.** Any report of a store counted as proof that no successor had fenced it. A node also reports an empty or unreadable store, without a fence.

**Fix.** Only a store with a record copy counts, for an eviction and for the plan (`Claim::is_readable_store`).

**Test.** `serving_controller_evicts_no_unreadable_member_until_that_loss_is_accepted` (manager), which failed without the fix.

**Cost.** In recovery mode, requests wait for such a member as for one that is down, until `metadata recover` accepts its loss.
