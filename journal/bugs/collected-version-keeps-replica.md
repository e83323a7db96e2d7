# A block that only an old snapshot had lost kept a restarted replica stale

**Found by** a model that read the rebuild and did not write it. It was shown only in the simulator.

**Symptom.** An old snapshot had lost a block. While a replica was down, that block was written again and a later snapshot
was deleted. The replica was then kept for a block that it did not have, and the volume stayed degraded.

**Cause.** The rebuild protected every version of a lost block that the members lacked, also one that they had only collected.

**Fix.** An absent version is protected only in a lost range, or if a later version of its block is lost.

**Test.** `collected_version_of_a_block_that_only_an_old_snapshot_has_lost_keeps_no_replica` fails without that.

**Cost.** None.
