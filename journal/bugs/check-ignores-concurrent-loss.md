# A check permitted an erasure although a block was lost while it ran

**Found by** a model that read the [check of each shard](partly-damaged-replica-restores-nothing.md), and did not write it. The simulator then
showed it. It was not run on real processes.

**Symptom.** An evicted replica had a store that did not open, so the only member was checked. A block was damaged after the check had read it, and a
client's read failed. The check still ended as clean, and the store was emptied with the only intact copy of that block.

**Cause.** A reported loss outdated the last finished check, but not the running one. The same result permits the deletion of a stale replica.

**Fix.** A running check records the shards that report a loss. If it finds one of them intact, its result is outdated at once, and the check repeats.

**Test.** Without the fix, `store_that_does_not_open_is_kept_for_a_block_that_is_lost_during_the_check` fails, because that block still reads `EIO` after the store's repair.

**Cost.** One more read of the volume in that case.

**Limit.** Damage that follows the check's read, and that nothing reads before the erasure, is still unnoticed.
