# After a restore, a recovery serves the old copy of a moved disk

**Found by** a model that tested the fixes for disk copies and did not write them.

**Symptom.** A disk moves to another node after the metadata backup. The host of the manager and the controller is lost. The first node starts
with an old copy of the disk, and the second is down during `metadata recover --skip-losses`, whose plan lists no loss. With every node back,
the volume is `healthy` and returns data older than a flush. `status` calls the original a copy. It showed in 7 of 7 runs, and the control
passed 3 of 3. If the controller's directory survives, its watermark turns the stale read into `EIO`.

**Cause.** The restored record names the first node, so its copy was used although that node had no stored permission for it. Only a disk
without any record needed one.

**Fix.** A restore, or a copy of the manager's directory, marks each disk's record as restored. Until the disk is in use again, that record counts as
none: a disk with stores is used only if its node has the stored permission, or after `disk add`. This also covers a backup without volumes, and an
original on a node that the backup lacks. The salvage that `metadata recover` starts is refused while such a disk has the volume, as `volume salvage` is.

**Rejected on paper.** Using the disk, and listing a loss while a replica node is unreported, misses a node that joined after the backup.

**Tests.** `old_copy_of_a_moved_disk_stays_unused_after_a_restore` (real processes), and `disk_origins.rs` in the manager suite. Five of the latter's six
first tests failed without the fix; the other checks that the mark ends. The script that showed the bug passes, and was removed.

**An original that returns late.** A copy can still come into use: by `disk add`, on a host image that has the permission, or under unmarked old metadata. The original's newer
record was then ignored, and the volume stayed `healthy`. A newer, authenticated record on an unused disk now starts recovery mode. The operator puts that disk into service and chooses
its history with `--prefer-node`, or accepts the loss, which supersedes its record. `original_that_returns_after_a_recovery_from_its_copy_restarts_recovery_mode` (real processes) covers both, and failed without the fix.

**An original without its permission.** If its node has run without it, and the old copy's host image has the permission, the copy comes into use. The plan lists the original's newer record as a loss, so
no old data is served unannounced. `original_that_lost_its_permission_is_a_loss_if_its_old_copy_kept_one` (real processes) shows that, and needed no fix.

**A race that the tests exposed.** Just after `disk add`, a plan omitted the disk's unrecorded volumes until the node's next report, so `metadata recover` found
nothing to do. `copy_that_no_manager_has_seen_stays_unused_with_empty_metadata` failed three times in a row on a busy machine. The evidence is now assessed with the addition.

**Cost.** A field in the disk's record, and one write for each disk after a restore. A disk then needs `disk add` if it moves before its first
report, or its node has run without it or has a new credential. With a backup of 0.1.0, which stored no permissions, the [plan lists a loss](first-release-backup-serves-old-copy.md) instead.
