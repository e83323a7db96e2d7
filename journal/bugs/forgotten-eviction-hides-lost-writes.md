# After a recovery, an evicted replica counted as proof that no write was lost

**Found by.** The model that fixed the adopted replica's proof, by reading. It was shown only in the simulator.

**How it showed.** One replica crashed and was evicted. The others acknowledged a write, and lost power before they had
synced it or the eviction. The controller and the metadata were lost too. After `metadata recover`, the export kept
working.

**Cause.** The recovered healthy set still had the evicted replica, which had kept its memory.

**Fix.** While a takeover awaits replicas because the last commit is unknown, every member must prove its continuity.
Otherwise it records a possible loss.

**Test.** `replica_whose_eviction_a_recovery_lacks_does_not_refute_a_possible_loss` failed with the fix reverted. The
revocation checker no longer takes one proven member for proof in such a takeover.

**Cost and limits.** After a controller's crash and a recovery, one rebooted member suffices to fail the export of a
surviving client.
