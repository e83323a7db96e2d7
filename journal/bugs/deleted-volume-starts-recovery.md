# A returning controller node started a recovery of a deleted volume

**Found by** a model that tested backup and recovery and did not write the code.

**Symptom.** A controller node was down while its detached volume moved and was deleted, and the replica's node was retired. When it returned after
10 minutes, new volumes and backups were refused until `metadata recover` had accepted a loss. No data was affected.

**Cause.** The node reported a volume without a record. Only a tombstone, which had expired, or a marker on a replica's disk proved the deletion.

**Fix.** When a volume leaves an absent controller node, that node's record lists its volumes until it has applied its assignments.
Keeping the tombstones instead was rejected on paper, because every deletion during the absence would add some.

**Test.** `controller_node_that_returns_with_a_long_deleted_volume_starts_no_recovery` (manager), which failed without the fix.

**Cost.** A field in the node's record, and two writes for each such absence.
