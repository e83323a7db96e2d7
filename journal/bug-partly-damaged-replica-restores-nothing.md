# A replica with one store that does not open restores no block of its other shards

**Found by** the simulator, with seed 468674351637 on commit 040c0af.

**Symptom.** The members cannot read one block. An evicted replica has it intact, but its store of another shard has a damaged
manifest. The replica is kept, and the block reads `EIO`. In the seed, the operator then ran `volume accept-loss`, which erased that
only copy.

**Cause.** By reading, a stale replica is compared with the members only in a rebuild, which needs every one of its stores.

**Open.** No fix was attempted, for lack of time. The fix to try: empty only the store that does not open, once its own shard has
been checked, and then rebuild and compare the rest.
`block_is_restored_from_an_evicted_replica_whose_other_store_does_not_open` is expected to fail.
