# After a restore, a recovery serves the old copy of a moved disk

**Found by** a model that tested the fixes for disk copies and did not write them.

**Symptom.** A disk moves to another node after the metadata backup. The host of the manager and the controller is lost. The first node starts
with an old copy of the disk, and the second is down during `metadata recover --skip-losses`, whose plan lists no loss. With every node back,
the volume is `healthy` and returns data older than a flush. `status` calls the original a copy. It showed in 7 of 7 runs, and the control
passed 3 of 3. If the controller's directory survives, its watermark turns the stale read into `EIO`.

**Cause,** from reading. The restored record names the first node, so its copy is used without a stored permission (`manager/src/rules/disks.rs`).
The plan ignores `lacked_permission`. A newer record on an unused duplicate counts only while the volume is in recovery mode.

**Open.** No fix was attempted, for lack of time. To try: count a member on such a disk as missing while a replica node is unreported, and
enter recovery mode again when a duplicate has a newer or forked record.

**Test.** `scripts/known_bugs/restore_serves_old_disk_copy.py` is expected to fail.
