# One report without its store made an old copy count as verified

**Found by** a model that tested the [fix for repeated recoveries](bug-repeated-recovery-serves-old-copy.md) and did not write it.

**Symptom.** A backup of 0.1.0 was restored, the old copy of a moved disk was up, and the original was down. The copy's node started once without its `volumes`
directory, and again with it. The plan no longer listed the loss, and `--skip-losses` served data older than a flush (4 of 5 runs).

**Cause.** The disk's record kept only those unverified stores that each report still had.

**Fix.** The entry of a recovering volume stays, whatever the disk reports.

**Test.** `possible_old_copy_stays_a_loss_after_a_report_without_its_store` (manager) fails without that.

**Cost.** None.
