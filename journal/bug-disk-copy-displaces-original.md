# With empty metadata, a copy of a disk displaced the original

**Found by.** A model that tested backup and recovery and did not write the code.

**Symptom.** A node ran on an unused, old copy of another's disk, and registered first with empty metadata. `metadata recover
--skip-losses` served the copy, and `status` called the original a copy.

**Cause.** The first report of a disk created its record, and the other holder's claims were ignored.

**Fix.** A node stores the owner of each duplicate with its permissions, and reports it. Without a record, the manager
applies the usual rule to that owner. If the owner never returns, `disk add` puts the copy into service. For a copy that no
manager has seen, a newer record on the unused disk appears in the plan as a loss.

**Attempts and wrong guesses.** Comparing the two record copies is not enough, because writes do not change them.

**Tests.** `copy_of_a_disk_stays_unused_with_empty_metadata` (real processes) and
`newer_record_on_an_unused_duplicate_disk_is_a_loss` (manager). Both failed before the fix.

**Cost.** A field in the permissions file, and two in a node's report.

**What remains.** A copy that no manager of this release has seen can still win, if it registers first and the original is
down or has the same record.
