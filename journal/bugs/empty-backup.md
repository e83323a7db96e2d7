# A backup of lost metadata succeeded

**Found by.** A model that tested the managers and did not write the code.

**Symptom.** A manager started on an empty store while every node was down. `metadata backup` wrote a file without volumes,
which could replace a good one in a rotation.

**Cause.** Only a returning node showed the loss.

**Fix.** A backup is refused while the metadata lists no replica node.

**Tests.** `backup_of_empty_metadata_is_refused_while_no_replica_node_has_returned` (manager), which failed before the fix.

**Cost.** A new cluster has no backup before its first replica node joins.
