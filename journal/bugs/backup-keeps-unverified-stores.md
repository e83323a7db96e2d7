# A backup just after a recovery from 0.1.0 lists a false loss

**Found by** a model that tested the [fix for repeated recoveries](repeated-recovery-serves-old-copy.md) and did not write it.

**Symptom.** An upgrade restored a backup of 0.1.0. A new backup followed `metadata recover` while one node was paused. A later restore of that backup listed
each disk as a possible old copy, and accepting that failed the export (2 of 2 runs). Nothing was lost. Without the pause, it did not show.

**Cause.** That fix lists a disk's unverified stores in its record. An entry ends at the disk's next report after the recovery, so a backup before that keeps it.

**Fix.** The transaction that recovers a volume ends the entries of its disks. The next report did the same a moment later, so this removes no guard.

**Test.** `backup_just_after_the_recovery_of_a_first_release_backup_lists_no_loss` (manager) was expected to fail, and now passes.
