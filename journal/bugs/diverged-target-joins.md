# A rebuilt replica joined although its check found other contents

**Found by** a model that tested the core and did not write the code.

**Symptom.** A replica was restored from an `rsync` copy of its running directory. It was rebuilt incrementally, joined, and
returned zeros for 10 to 16 MiB of flushed data.

**Cause.** The store's replay had dropped writes, but reported a position after them. The check of the rebuild saw the
differing blocks. A repair leaves those alone, because no member is known to be right, and the target joined anyway.

**Fix.** If the members agree on a range and the target's intact index differs, the rebuild fails. The next one distrusts the
target's position, records that in its store, and compares every block. The members are taken to be right, also if there is one.

**Test.** `target_that_differs_outside_its_missed_writes_is_compared_in_full` fails without that.

Two later changes:

- The store is marked as diverged, and synced, before the attempt fails. The finding had been only in the controller's memory until the next rebuild.
  `diverged_target_stays_distrusted_after_a_controller_restart` tests that.
- Only a difference that a copy would change counts. Any other, such as a `Zero` that hides nothing, would have repeated the rebuild without end.
  `difference_that_no_copy_removes_is_no_divergence_of_the_target` tests that; no run has shown the repetition.

## What remains

No known fault of this version makes a store misreport its position, but release 0.4.0 can have left one, through its [replay](replay-drops-a-log.md).
`volume verify` reports the difference.

| Case | Result | Tests that are expected to fail |
|---|---|---|
| A target differs only outside the 16 MiB of each shard that the check reads | It joins. On real processes, it returned zeros for 8 MiB. | `target_that_differs_only_outside_the_sample_is_compared_in_full` |
| A member differs in a takeover | It stays. On real processes, it returned zeros for 16 MiB. | `takeover_evicts_the_diverged_one_of_two_restarted_members`, `takeover_evicts_the_diverged_one_of_three_restarted_members` |
| The only member, or a member and its copies, differ from a returning intact replica within the sample | The intact replica is overwritten. | `returning_intact_replica_keeps_a_block_in_the_sample` |

A comparison of the whole index fixed the first two cases. It [erased intact copies, and was removed](vote-erases-intact-member.md): the stores do not show which of them is right.
The third case is the same doubt. The sample still overwrites the target, because without that the symptom above returns.

Comparing every block in the copy itself was rejected: a diverged source would then overwrite every other member of a takeover.
