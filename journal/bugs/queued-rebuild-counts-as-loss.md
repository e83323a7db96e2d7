# A recovery listed a loss for each queued rebuild

**Found by** a model that tested the [fix for forgotten joins](forgotten-join-loses-writes.md) and did not write it. It was a regression of that fix.

**Symptom.** A node failed, and most of its rebuilds were queued when the controller crashed and the metadata was restored. With every node up, `--skip-losses` skipped
those volumes. Accepting the loss failed 5 of 6 exports, although nothing was lost (2 of 2 runs).

**Cause.** A placed replica without a store counted as a possible image from before its join. A queued replica has no store either.

**Fix.** The record marks a replica that is placed without a store as queued, until its rebuild is admitted. The members get that change with the admission. A queued
replica cannot have joined, so it is not missing once its disk has reported, and is not awaited.

**Test.** `replica_without_a_store_is_missing_only_once_its_rebuild_was_admitted` (manager) failed without the fix.

**Cost.** A field in the record, and one more write for each new replica.

## What remains

A crash between a rebuild's admission and the target's first record still lists a loss, for at most `max_rebuilds_per_node` volumes on each node. The script that showed the
bug crashes just as the next rebuild is admitted, and now fails 1 of 6 exports (one run). Such a target reports the same as one that joined and returned as an empty image.
The flag could last until the target has stored its record, if the join waited for the end of the flag. That was not tried: it puts a heartbeat into every rebuild, too late for a test of its own.
`admitted_target_that_was_never_opened_is_no_loss` shows the case, and is expected to fail.
