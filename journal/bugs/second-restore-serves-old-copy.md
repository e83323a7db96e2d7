# A second restore of a backup of 0.1.0 served an old copy

**Found by** the model that wrote the [fix for repeated recoveries](repeated-recovery-serves-old-copy.md), from reading the code.

**Symptom.** The old copy of a moved disk was up, and the original was down. After a second `metadata restore` of the backup, `--skip-losses` listed no loss, and a read
returned data older than a flush (one run).

**Cause.** After the first restore, the node stored a permission for the copy. The second restore took that for proof of the original.

**Fix.** A disk with unverified stores gets its permission only once one of its volumes is in service.

**Test.** `possible_old_copy_stays_a_loss_after_a_second_restore` (manager) failed without the fix.

**Cost.** None was measured. No other model has tested this fix.

## A copy that serves another volume

The node needs the permission once another volume on that disk is recovered or created, and a second restore then still listed no loss. One permission for the whole disk
cannot say that only some of its stores are trusted.

**Fix.** The node stores the disk's unverified stores with its permission, and reports them. Metadata without a current record of the disk takes them over.
The permission is still withheld as above, for nodes of release 0.5.0.

**Test.** `possible_old_copy_with_a_volume_in_service_stays_a_loss_after_a_second_restore` (manager) was expected to fail, and now passes. It was not run on real processes.

**Cost.** An optional field in the node's permission file and in its report. A node that is down from the recovery of a volume until the next restore still lists that store, which is a false loss.
