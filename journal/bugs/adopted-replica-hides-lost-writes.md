# An adopted replica counted as proof that no write was lost

**Found by.** A model that tested replication and did not write the code.

**How it showed.** One replica crashed and was evicted. The other two acknowledged a write, and lost power together with
the controller. The export returned, and that block was old.

**Cause.** The takeover recorded a possible loss, and then adopted the evicted replica for its longer log. In the next
selection that replica was a member that had kept its memory, so the record was withdrawn.

**Fix.** Only the members for which this epoch recorded the possible loss can refute it. A controller that takes over
from itself also records one if only a non-member has its writes, until it has restored them.

**Test.** `adopted_replica_does_not_refute_a_possible_loss` failed on the old code.

**Cost and limits.** None beyond the failed export.
