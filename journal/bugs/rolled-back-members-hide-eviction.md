# After a recovery, an evicted replica serves beside members that were rolled back

**Found by** the simulator, in seed 525453352770 of commit f90d4597. It was not shown on real processes, and was not run on an earlier release.

**Symptom.** A replica is evicted, and writes are flushed on the other two. Both of their disks are then restored from images that precede the eviction, the controller crashes, and the metadata is lost or restored.
`metadata recover` lists no loss, and the evicted replica serves its old data. In the seed the export failed, but its reason said that the flushed data was intact.

**Cause.** The images have erased every stored record of the eviction, and the controller's node had not cached it. So the recovered healthy set has all three. The evicted replica proves that it had only a process crash. The other two
report `RolledBack`, and the takeover evicts them. The faults had destroyed every copy of those writes, so the bug is that nobody had to accept that loss.

**Open.** The evidence exists: the witnesses of both members are above the survivor's position. After a recovery, a takeover that meets a rolled-back member should wait for a salvage, unless its source
reaches that member's witness. It was found after the last change of the rules, and no fix was tried.

**Test.** `evicted_replica_serves_nothing_after_a_rollback_of_the_members_and_a_recovery` is expected to fail.
