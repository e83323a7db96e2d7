# Restored hosts overwrote the current member

**Found by** a model that tested the documented caveats and did not write the code.

**Symptom.** A takeover reached only hosts that were restored with their memory. The current member was overwritten when it
returned, and nothing reported the loss of flushed data.

**Cause.** A returning replica's extra mutations always passed for an unacknowledged tail.

**Fix.** The controller stores the last flushed position in each member's lineage, at most once a second. The membership
lists the replicas that a takeover evicted unseen, and each is opened before it is rebuilt or deleted. If its flushed
position is above the served history, one commit records that and fails the export, and the replica is kept.

Reads before its return are still stale: the restored hosts cannot be told from paused ones. A replica that went down before
it had recorded any lost flush, or whose disk was full, proves nothing.

**Test.** `member_that_returns_with_flushed_writes_that_restored_hosts_lack_is_kept`, which fails without the record.

**Cost.** One log entry a second for each shard that is flushed, and one commit before such a replica's rebuild. We did not
measure the effect on speed.
