# A controller node with large records never completed its report

**Found by** a model that read the recovery code and did not write it. It was not run on real processes.

**Symptom.** With over 2 MiB of volume descriptions on one controller node, a recovery lists that node as unreported for good.

**Cause.** The running controllers' copies filled each report, and left no room for those of their markers. The manager asks for a volume until it has both.

**Fix.** A report has all or none of a volume's copies.

**Test.** `report_at_the_size_limit_has_every_copy_of_some_volume` (`pipevol-api`), which failed without the fix.

**Cost.** A controller node's report can have 4 MiB of descriptions.
