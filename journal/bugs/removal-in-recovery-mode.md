# A removal in recovery mode broke a serving volume

**Found by** a model that tested backup and recovery and did not write the code.

**Symptom.** After a restore, `node remove` of a running member succeeded. The other member died, and a flush succeeded on the removed node alone.
In another run, `disk remove` of one of three members made every write fail.

**Cause.** A volume in recovery mode gets no assignment, so its controller did not learn of the removal. The removal also discarded the member's
report, which [an eviction needs](deposed-controller.md). So did a restart of its node without the disk.

**Fix.** Such a removal is refused while a controller serves, unless it puts a moved disk into service. A commit that would leave only removed members waits,
as outside recovery mode. The manager keeps what a member has reported until the mode or the term ends.

**Tests.** `member_of_a_serving_volume_is_not_removed_in_recovery_mode`,
`member_that_was_removed_while_the_controller_was_silent_does_not_become_the_only_one` and
`member_whose_disk_fails_after_its_report_is_evicted_in_recovery_mode` (manager). Each failed without the fix.

**Cost.** `metadata recover` must precede such a removal.
