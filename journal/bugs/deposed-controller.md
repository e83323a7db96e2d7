# A restore let a deposed controller evict the current replicas

**Found by.** A model that tested backup and recovery and did not write the code.

**Symptom.** A controller was cut off with one replica, and the volume moved to a controller node that the backup lacked.
That side went down. After the restore, the old controller evicted the two current replicas and returned old data, and the
plan gave up nothing.

**Cause.** The manager took a report from every controller node in the old metadata as proof that no successor exists.

**Fix.** A successor has fenced at least one member. So in recovery mode a controller may evict only members that have
reported, and the plan lists every unreported member as a loss. Once that is accepted, the controller continues in its epoch.

**Attempts and wrong guesses.** I considered having nodes remember the list of controller nodes. That misses one that joined
after the partition began. To the reachable nodes, this case is identical to a replica that died together with the manager.

**Tests.** `serving_controller_evicts_no_unreported_member_until_that_loss_is_accepted` (manager), which failed before the
fix.

**Cost.** If a member is down when a manager starts on lost or restored metadata, its volumes stall until it returns or an
operator runs `metadata recover`.
