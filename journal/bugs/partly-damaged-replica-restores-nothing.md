# A replica with one store that does not open restored no block of its other shards

**Found by** the simulator, with seed 468674351637 on commit 040c0af.

**Symptom.** The members cannot read one block. An evicted replica has it intact, but its store of another shard has a damaged
manifest. The replica is kept, and the block reads `EIO`. In the seed, the operator then ran `volume accept-loss`, which erased that
only copy.

**Cause.** A stale replica is compared with the members only in a rebuild, which needs every one of its stores. A lost block in
any shard kept the damaged store from being emptied. After an acceptance, a replaced replica was deleted without a rebuild.

**Fix.** The check records the shards in which the members lack nothing, and a damaged store of such a shard is emptied. That result ends
after 60 s, with a join, and with a report of a lost block. After an acceptance, a replaced replica with a damaged store is rebuilt before it is deleted.

**Tests.** `block_is_restored_from_an_evicted_replica_whose_other_store_does_not_open` fails without the first rule, and
`store_that_does_not_open_is_erased_for_a_lost_block_of_its_shard_only_after_an_acceptance` without the second. In one run each on real
processes, the block read `EIO` before the first rule and was restored with it.

**Cost.** A kept replica can now have an emptied store. If its rebuild then stops to protect older versions, a salvage from it may lack that shard,
as it did while the store did not open. After an acceptance, a replaced replica is rebuilt once before its deletion.

## What remains

If the members also lack a block of the damaged store's own shard, that store is kept, so the replica's other shards restore nothing. Their blocks read `EIO`,
although a returning replica should restore them. Nothing is erased. They are restored once the store opens, once the lost blocks of its shard are
written again, or by `accept-loss`, which erases that store.

A fix needs a rebuild of only some shards that ends without a join, and a rule for when to repeat it. It was not attempted: it would add a state to every rebuild,
for a case that takes two blocks without an intact copy on any member, and two bad copies of one store's metadata.
`block_is_restored_while_the_members_also_lack_a_block_of_the_store_that_does_not_open` is expected to fail.
