# A second restore of a backup of 0.1.0 served an old copy

**Found by** the model that wrote the [fix for repeated recoveries](repeated-recovery-serves-old-copy.md), from reading the code.

**Symptom.** The old copy of a moved disk was up, and the original was down. After a second `metadata restore` of the backup, `--skip-losses` listed no loss, and a read
returned data older than a flush (one run).

**Cause.** After the first restore, the node stored a permission for the copy. The second restore took that for proof of the original.

**Fix.** A disk with unverified stores gets its permission only once one of its volumes is in service.

**Test.** `possible_old_copy_stays_a_loss_after_a_second_restore` (manager) failed without the fix.

**Cost.** None was measured. No other model has tested this fix.

## What remains

The node needs the permission once another volume on that disk is recovered or created, and a second restore then still lists no loss. The node would have to store which
of the disk's stores are unverified. That was not tried: it changes the node's file and its report, too late for a test of its own.
`possible_old_copy_with_a_volume_in_service_stays_a_loss_after_a_second_restore` shows the case, and is expected to fail.
