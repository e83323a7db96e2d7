# A rebuilt replica joined although its check found other contents

**Found by** a model that tested the core and did not write the code.

**Symptom.** A replica was restored from an `rsync` copy of its running directory. It was rebuilt incrementally, joined, and
returned zeros for 10 to 16 MiB of flushed data.

**Cause.** The store's replay had dropped writes, but reported a position after them. The check of the rebuild saw the
differing blocks. A repair leaves those alone, because no member is known to be right, and the target joined anyway.

**Fix.** If the members agree on a range and the target's intact index differs, the rebuild fails. The next one distrusts the
target's position, records that in its store, and compares every block. The members are taken to be right, also if there is one.

**Test.** `target_that_differs_outside_its_missed_writes_is_compared_in_full` fails without that.

**Cost.** None without a divergence.

## What remains

This is a second defence, after the [fix of the replay](bug-replay-drops-a-log.md). The check reads only 16 MiB of each shard unless it
finds damage, so it can miss a store that misreports its position for another reason. None is known. A divergence between members is still only reported.

No fix was attempted. Comparing every index would make each rejoin take time in proportion to the volume's data.
`target_that_differs_only_outside_the_sample_is_compared_in_full` is expected to fail. It takes the store from another simulated
run, which has the same identity and position.
