# A restore took a disk in use out of service

**Found by.** A model that tested backup and recovery and did not write the code. Another, which tested the operator's tools,
showed the second form.

**Symptom.** A disk had moved to another node after the backup, or was removed before it and added again. After the restore,
its node closed it, and a serving volume returned `EIO`.

**Cause.** The manager enforced the old disk records.

**Fix.** A node reports the disks that it was last permitted. Such a disk moves at once if the recorded owner's credential is
revoked, which only a manager can have signed. If that owner is only absent, the node keeps its permission during the
recovery. A restore drops the pending disk removals.

**Attempts and wrong guesses.** Moving the disk on the node's word alone would let any node claim the disks of one that is
down.

**Tests.** `restore_keeps_a_disk_in_service_that_has_moved_since_the_backup` (real processes) and
`restore_repeats_no_disk_removal` (manager). Both failed before the fix.

**Cost.** An unfinished `disk remove` must be repeated after a restore.
