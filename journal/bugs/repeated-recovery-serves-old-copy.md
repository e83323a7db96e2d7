# With a backup of 0.1.0, a repeated recovery dropped its loss and served an old copy

**Found by** a model that tested the [fix that lists this loss](first-release-backup-serves-old-copy.md) and did not write it.

**Symptom.** The old copy of a moved disk was up, and the original was down. The first `metadata recover --skip-losses` skipped the volume. The second listed no loss,
and a read returned data older than a flush. That happened once the backup's own volumes had been recovered, or a new volume had been placed on the disk (3 of 3 runs each).

**Cause.** Each plan derived the loss again from two conditions that end too early: a record of 0.1.0 exists, and the disk has only recovering volumes.

**Fix.** When such a disk comes into use, its record lists its stores as unverified. An entry ends when its volume is recovered, or the disk moves to a node that has the permission.

**Test.** `possible_old_copy_stays_a_loss_after_a_partial_recovery_and_a_placement` (manager) failed without the fix.

**Cost.** An optional field in the disk's record. Once the copy has a volume in service, it does not yield to the original, whose newer writes the plan lists as a loss.
