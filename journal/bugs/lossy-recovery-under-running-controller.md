# A lossy recovery kept the export of a running controller

**Found by.** A model that tested backup, recovery and upgrades and did not write the code.

**How it showed.** `metadata recover` continued from a stale replica while the controller ran. The client read a block
from before its flush, without an error.

**Cause.** The recovery left the failure to the salvage. No watermark exposed the stale replica, so the takeover never
salvaged.

**Fix.** The rewrite that gives up writes sets `min_export` itself.

**Test.** `recovery_from_a_stale_replica_fails_the_export_of_a_running_controller` failed with the fix reverted. Its
first version passed on the old code; it now holds back every commit until the recovery. The simulator's revocation
checker had to learn that an accepted plan with a loss explains one revocation.

**Cost and limits.** None beyond the failed export.
