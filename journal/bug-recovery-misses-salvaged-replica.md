# A recovery returned to the history that a salvage had given up

**Found by** a model that tested the operator's tools and did not write the code.

**Symptom.** A replica was replaced while its node was down. Every member failed, the operator salvaged from the removed replica, and a client flushed new data. The metadata
and the controller were then lost. With only the former members up, `metadata recover --skip-losses` listed no loss, and the volume served the earlier data (3 of 3 runs).

**Cause.** A recovery awaited only members and placed replicas. The former members' records did not name the removed one.

**Fix.** The record, of which each member has a copy, lists the disks that were unusable when their replica was removed. An entry ends when that store is deleted, the disk
is lost or its tombstone expires. Unless the controller has reported its last commit, such a disk is a missing member until it reports. The backup's tombstones
would not do, because empty metadata has none.

**Test.** `removed_replica_that_a_salvage_may_have_selected_is_missing_until_it_is_deleted_or_lost` (manager) failed without the fix.

**Cost.** A field in the record, and one more write for each replica of a failed node. After a controller crash, `--skip-losses` skips the volumes of a failed node that is not
removed yet, although no salvage may have run. With empty metadata, that loss must be accepted.

## What remains

A replica is not listed if an earlier release removed it, if its disk was lost or its tombstone has expired, or if its node failed between the removal and the deletion. The volume
enters recovery mode again when that replica returns, and both histories are kept.
Listing every removed replica would cover the last case, at two more changes of the record for each move. That was not tried, for lack of time.
`removed_replica_whose_node_fails_before_the_deletion_is_missing` shows it, and is expected to fail.
