# A backup just after a recovery from 0.1.0 lists a false loss

**Found by** a model that tested the [fix for repeated recoveries](repeated-recovery-serves-old-copy.md) and did not write it.

**Symptom.** An upgrade restored a backup of 0.1.0. A new backup followed `metadata recover` while one node was paused. A later restore of that backup listed
each disk as a possible old copy, and accepting that failed the export (2 of 2 runs). Nothing was lost. Without the pause, it did not show.

**Cause.** That fix lists a disk's unverified stores in its record. An entry ends at the disk's next report after the recovery, so a backup before that keeps it.

**Open.** We kept that fix, because the bug before it served old data. No further fix was tried: ending the entries with the recovery's own transaction removes
a guard, and no time was left to test that independently.

**Test.** `backup_just_after_the_recovery_of_a_first_release_backup_lists_no_loss` (manager) is expected to fail. A backup 5 s later passes.
