# A node that stopped at the end of its drain counted as a loss

**Found by** a model that tested the [fix that lists removed replicas](recovery-misses-salvaged-replica.md) and did not write it. It was a regression of that fix.

**Symptom.** A node was stopped as soon as `node drain` returned, and was not removed. After a controller crash and a restore, the plan listed a loss for its former volumes.
Accepting it failed 3 of 3 exports, although nothing was lost (2 of 2 runs).

**Cause.** The drain ended when the disk no longer reported the store. The volume's record drops the former disk only in a later sweep, and only while the disk is reachable.

**Fix.** A drain of a node or a disk also waits until no record lists the disk.

**Test.** `node_that_stops_at_the_end_of_its_drain_is_no_missing_member` (manager) failed without the fix.

**Cost.** A drain waits for one more sweep, which runs each second.
