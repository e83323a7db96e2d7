# A restore gave a disk back to its old copy

**Found by** a model that tested backup and recovery and did not write the code.

**Symptom.** After the backup a disk had moved, and its old directory had returned to the first node as an unused copy. After the restore, the
node with the current disk lost its permission, and the client got `EIO`.

**Cause.** The manager used the owner that a node had stored for a duplicate only if the disk had no record.

**Fix.** It also does so if the record names another node and the disk is not in use. The stores on such a copy are no evidence for a recovery.

**Test.** `restore_does_not_return_a_disk_to_a_node_that_knows_its_copy_to_be_old` (manager), which failed without the fix.

**Cost.** If a node crashes just as a disk moves to it, it waits for the earlier owner once more.

**A plan just before a move.** The same model saw a plan list a moved disk as missing, in the second between the old node's report and the new node's
next heartbeat. The plan now waits for that (`plan_waits_for_a_disk_that_is_about_to_move`).
