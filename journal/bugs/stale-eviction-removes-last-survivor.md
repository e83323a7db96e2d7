# An old eviction removed the only living member

**Found by.** A model that tested replication and did not write the code.

**How it showed.** One of two replicas restarted and resumed during a manager outage, and the other died. The returning
manager evicted the living one, and reads failed.

**Cause.** A proposal was repeated unchanged until it settled.

**Fix.** Before each retry, the controller checks the removed member's failure and the survivors again. If they no
longer justify the removal, it sends an unchanged membership at the same stamp. The first request can still arrive, as
at a paused manager. If that leaves only dead members, the controller takes over again, and adopts the removed replica,
which has every acknowledged write. No rebuild starts while every member is dead, since it would leave that replica
incomplete.

**Test.** `eviction_of_a_member_that_has_resumed_is_not_sent_again` and
`replica_that_a_late_commit_has_evicted_replaces_the_dead_member` both failed without the fix: the read timed out.

**Cost and limits.** A withdrawal takes one more commit.
