# A standby reloaded every record at each refresh after a compaction

**Found by** a model that read the etcd client against etcd's watcher, and confirmed it on etcd 3.4.23: a failover took 12 range requests instead of 3, and the same 3.5 s.

**Cause.** A standby starts its watch at the last write under the cluster's prefix, because seeing that write again proves that etcd has the same history. Another user of the
same etcd can compact beyond it. etcd then refuses the watch, the standby reloads, and the reload chose the same revision again, until the leader next wrote.

**Fix.** The refusal names the compacted revision. If the last write is below it, the reloaded snapshot keeps the revision at which it was read. That watch cannot prove the history,
so the leader's next write causes one more reload, as any unproven history does.

**Test.** `follower_of_a_silent_leader_reloads_once_after_a_compaction_by_another_user` (manager) fails without the fix.
