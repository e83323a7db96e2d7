# A store that did not open blocked a takeover that needed another shard of its replica

**Found by** the simulator, with seed 276654575179 on commit 81d9382.

**Symptom.** After a power loss, one of two members had the latest writes of shard 0, and its store of shard 2 did not open. The other
had two bad blocks in shard 2. The whole volume waited for a salvage, which would have erased that store.

**Cause.** A takeover made a replica a member for all shards or for none. So it had to replace the damaged store, and
[rightly refused](../rebuild.md#a-target-whose-store-does-not-open) while the other member lacked blocks of that shard.

**Fix.** If some member has no damaged store, the takeover first reconciles only the shards without one, and restarts. That member then has the
highest position in each, so the usual selection evicts the damaged replica, and the erasure guard keeps it. No new state is stored: a
takeover that fails after some shards have finished already leaves the same one.

**Test.** `takeover_copies_the_latest_writes_of_a_member_whose_other_store_does_not_open` fails without the fix. The seed now passes. In one run each on
real processes, the volume was unavailable before the fix, and served the latest write after it. None of 3,000 fresh seeds reached the new path.

**Cost.** The volume serves with one copy less, and the bad blocks read `EIO`, where all requests waited before.

**Limit.** If every member has a store that does not open, and a source has bad blocks, the volume still waits for a salvage.
That is the [documented rule](../../docs/guarantees.md#3-identical-replicas): to serve, the takeover would have to erase a store that may have a block's only intact copy.
