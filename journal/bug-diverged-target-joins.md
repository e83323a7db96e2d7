# A rebuilt replica joined although its check found other contents

**Found by** a model that tested the core and did not write the code.

**Symptom.** A replica was restored from an `rsync` copy of its running directory. It was rebuilt incrementally, joined, and
returned zeros for 10 to 16 MiB of flushed data.

**Cause.** The store's replay had dropped writes, but reported a position after them. The check of the rebuild saw the
differing blocks. A repair leaves those alone, because no member is known to be right, and the target joined anyway.

**Fix.** If the members agree on a range and the target's intact index differs, the rebuild fails. The next one distrusts the
target's position, records that in its store, and compares every block. The members are taken to be right, also if there is one.

**Test.** `target_that_differs_outside_its_missed_writes_is_compared_in_full` fails without that.

## A difference outside the sample

The check read only 16 MiB of each shard, and a takeover had none. Release 0.4.0 can leave
such a store, through its [replay](bug-replay-drops-a-log.md). After an upgrade it stayed a member and returned zeros.

**Fix.**

- After the sample, the check compares the rest of the index, unless the store has stayed open since it was last a member.
- A takeover compares the members' indexes if one was reopened. A member that alone contradicts the others is evicted. After a mere restart of its process, that takes two others.
- A takeover, and a rebuild that writes wait for, spend at most 1 s on the comparison. It then continues in the background.
- The store is marked as diverged, and synced, before the attempt fails. The finding had been only in the controller's memory until the next rebuild.
- Only a difference that a copy would change counts. Any other, such as a `Zero` that hides nothing, would have repeated the rebuild without end.

Comparing every block in the copy itself was rejected: a diverged source would then overwrite every other member of a takeover. The first version
waited for the whole comparison, which would have failed the requests of a large volume after an ordinary reboot.

**Tests.** `target_that_differs_only_outside_the_sample_is_compared_in_full`, `takeover_evicts_a_restored_member_that_contradicts_the_others` and
`diverged_target_stays_distrusted_after_a_controller_restart` each fail without their part. `difference_that_no_copy_removes_is_no_divergence_of_the_target`
tests the last rule; no run has shown that repetition. On real processes, a store that 0.4.0 had left diverged returned zeros for 8 MiB after a rebuild, and for 16 MiB
after a takeover. With the fix, both runs read every block. `takeover_serves_before_a_long_comparison_finds_a_diverged_member` and
`writes_below_the_minimum_do_not_wait_for_a_long_comparison` test the bound and the later eviction.

**Cost.** With 1 GiB in one shard, two replicas and a cached index, on a busy 32-core VM:

| | Before, release build | After, optimized debug build |
|---|---|---|
| Rebuild after a kill of the node | 55, 64, 112 ms | 181, 188, 395 ms |
| Controller start to first read, after a reboot of every host | 83, 84, 132 ms | 214, 223, 242 ms |

That is about 0.12 s for each GiB, and by extrapolation a minute for a full shard of 500 GB. Any other rebuild after a node's restart takes that much longer.
In the background, a shard compares 2,048 versions each 10 ms, so 500 GB take at least 11 minutes.

## What remains

No known fault of this version makes a store misreport its position, but 0.4.0 can have left one.

- Nothing shows which of two contradicting stores is right, so no fix is possible there. A rebuild takes the only member to be right. A takeover keeps two members with the same
  continuity, and `volume verify` reports the difference. `takeover_evicts_the_diverged_one_of_two_restarted_members` is expected to fail.
- A diverged member can answer reads until a background comparison reaches its blocks. A controller restart ends that comparison.
- A member that resumes under a running controller is not compared.
- A takeover compares after it has copied the ranges of the last writes, so a diverged source can pass on its contents in those.
