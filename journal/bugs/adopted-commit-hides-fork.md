# A controller's commit in recovery mode erased the memory of another history

**Found by** a flaky test. `original_that_returns_after_a_recovery_from_its_copy_restarts_recovery_mode` failed on a loaded machine with "the losses differ from the accepted ones". An
[earlier correction](../test-suite.md#a-plan-that-changed-during-its-command) had made its other branch wait, and my first guess was another missing wait.

**Symptom.** Polling the plan showed the same change in four of four runs: 0.7 s after the original disk had returned, "the writes of another history" left the plan, although no node had changed. The test failed when that fell between the
command's two requests. If the original's node then stopped and the leader changed, the plan had no trace of its writes.

**Cause.** A recovery record keeps the newest stamp that the metadata lacks, so that a new leader knows of a history whose nodes are down. The volume's controller keeps serving in recovery mode, and commits a watermark. That commit had a higher
stamp than the original disk, and replaced it.

**Fix.** The recovery record stores such an adopted commit anyway, so its stamp no longer counts as one that the metadata lacks. The product was wrong, and the flaky test is unchanged.

**Test.** `new_leader_remembers_the_newer_record_of_an_unused_disk_whose_node_is_down` now writes during the recovery, and fails without the fix.
