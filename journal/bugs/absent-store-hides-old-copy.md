# One report without its store made an old copy count as verified

**Found by** a model that tested the [fix for repeated recoveries](repeated-recovery-serves-old-copy.md) and did not write it.

**Symptom.** A backup of 0.1.0 was restored, the old copy of a moved disk was up, and the original was down. The copy's node started once without its `volumes`
directory, and again with it. The plan no longer listed the loss, and `--skip-losses` served data older than a flush (4 of 5 runs).

**Cause.** The disk's record kept only those unverified stores that each report still had.

**Fix.** An entry stays until its volume is recovered, whatever the disk reports. One whose store is absent withholds the disk's permission only while its volume is recovering.

**Failed attempt.** We first kept only the entries of recovering volumes. The same model then showed old data for a volume that the backup lacks, which is
recovering only while a node reports its store (5 of 6 runs).

**Test.** `possible_old_copy_stays_a_loss_after_a_report_without_its_store` (manager) fails without that, and with the first attempt.
The scripts of both cases pass on real processes (one and two runs). No other model has tested the second fix.

**Cost.** The disk's record keeps the id of a volume whose store never returns.
