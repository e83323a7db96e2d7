# With a backup of 0.1.0, a recovery served the old copy of a moved disk

**Found by** a model that tested the [fix for later backups](restore-serves-old-disk-copy.md) and did not write it.

**Symptom.** The cluster was upgraded and served, a disk moved, and the backup from before the upgrade was restored. With the old copy up and the original down,
`--skip-losses` listed no loss, and a read returned data older than a flush (3 of 3 runs).

**Cause.** With such a backup a disk needs no stored permission, because a recovery counts every absent disk as missing instead. It does so only if the stores are from 0.1.0 too.

**Fix.** The plan lists a loss for a store that a later release has served, on a disk that came into use without a permission. That disk yields when the original reports.
Counting absent disks would miss an original on a node that the backup lacks.

**Test.** `newer_store_without_a_permission_is_a_loss_with_a_backup_of_the_first_release` (manager) failed without the fix.

**Cost.** With such a backup, an original whose node has a new credential, or has run without it, lists that loss too.
