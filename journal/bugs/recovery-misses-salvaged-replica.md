# A recovery returned to the history that a salvage had given up

**Found by** a model that tested the operator's tools and did not write the code.

**Symptom.** A replica was replaced while its node was down. Every member failed, the operator salvaged from the removed replica, and a client flushed new data. The metadata
and the controller were then lost. With only the former members up, `metadata recover --skip-losses` listed no loss, and the volume served the earlier data (3 of 3 runs).

**Cause.** A recovery awaited only members and placed replicas. The former members' records did not name the removed one.

**Fix.** The record, of which each member has a copy, lists the disks of removed replicas. An entry ends when that store is deleted, the disk
is lost or its tombstone expires. Unless the controller has reported its last commit, and every other controller node has reported too, such a disk is a
missing member until it reports. The backup's tombstones
would not do, because empty metadata has none.

**Test.** `removed_replica_that_a_salvage_may_have_selected_is_missing_until_it_is_deleted_or_lost` (manager) failed without the fix.

**Cost.** A field in the record, and one more write for each removed replica. After a controller crash, or while a controller node is down, `--skip-losses` skips the volumes of a failed node that is not
removed yet, although no salvage may have run. With empty metadata, that loss must be accepted.

## What the first fix missed

| Gap | Found by | Test (manager), which failed without the fix |
|---|---|---|
| Only disks that were unusable at the removal were listed, and a node can fail between the removal and the deletion. | The fix's author | `removed_replica_whose_node_fails_before_the_deletion_is_missing` |
| A clean stop waived the list, although a later salvage on another controller node fences no member (3 of 3 runs on real processes). | A model that tested the fix and did not write it | `removed_replica_is_missing_after_a_clean_stop_while_another_controller_node_is_down` |

## What remains

A replica is not listed if an earlier release removed it, if its disk was lost, or if its tombstone has expired or is missing from recovered metadata. The list is also waived
if the salvage ran on a controller node that the backup lacks, and the earlier controller reports its last commit. The volume
enters recovery mode again when that replica returns, and both histories are kept.

No report can show these cases. Take two histories that are equal up to the backup and the stop of the members. In the first, nothing follows. In the second, the lost disk
returns, a salvage selects it, and its node fails again. The salvage writes only to that disk, its controller node and the metadata, and the recovery has none of them. So every
report is equal. To be safe in the second, a recovery must list a loss in the first: for every volume that has ever lost a disk, with no node to bring back, and with a failed export.
`node remove` would then settle nothing, and operators would have to accept a loss in nearly every recovery, which hides the real ones.
`removed_replica_on_a_lost_disk_is_missing` shows the case, and is expected to fail.
