# After a metadata recovery, a finished restore's volume was deleted

**Found by** the first test of a restore under old metadata, before any release had backups.

**Symptom.** The metadata was backed up during a restore. The restore finished, and a tenant wrote to the volume. After `metadata restore` and
`metadata recover`, the volume had its temporary name again and its job had failed. The cleanup of the failed restore then deleted the volume.

**Cause.** The job owned its volume for as long as that had the temporary name. I had assumed that a recovery takes the name from the newest
description in the stores, but it keeps the name in the metadata, since no volume had ever been renamed.

**Fix.** Ownership is a field of the volume's record, `is_restoring`, which the end of the restore and every recovery clear. Failing the job when a
sweep sees recovery mode would not do, because a recovery can end by itself between two sweeps.

**The name.** At first the volume returned as `restoring-JOB`. A recovery prefers the name in the metadata, because it may itself have renamed that volume. A record with `is_restoring` is now the exception: the newest
description names the volume, which then competes for that name by the rules for [rival names](../recovered-names.md). The end of a restore sets a new creation order, so it beats a deleted predecessor and loses to a successor.
A renaming clears `is_restoring`, so that it lasts. The job counts as completed if its volume has the requested name.

**Test.** `old_metadata_neither_repeats_a_finished_restore_nor_deletes_its_volume` loses the volume if the cleanup goes by the name. Its stores hold the
newer description, so no test yet covers a recovery from an older one, in which only the recovery clears the field. `recovered_restore_leaves_its_name_to_a_later_volume` covers a rival.
