# A leader that no node reaches kept its lease

**Found by** a model that tested the managers and did not write the code.

**Symptom.** Packets of the leader's API port were dropped, while it still reached etcd. A replica was then killed. No
eviction could be committed, so a write failed with `EIO` after 30 s, beside two intact members and two working standbys.

**Cause.** The lease depended only on transactions in etcd. A standby watched only the leader record.

**Options.**

| Option | Result |
|---|---|
| A standby claims the record when its own heartbeats fail | Rejected on paper. The leader answers until its lease ends, and a standby that is itself cut off would depose a good leader. |
| The leader resigns when it hears from no node | Rejected on paper. Nodes on its own host still reach it. With dead standbys, each resignation starts a new term, which restarts the grace periods. |
| The leader writes nothing for 5.5 s | Chosen. A running standby takes over by the usual rule. Otherwise the next transaction succeeds, and the term continues. |

**Fix.** `Manager::may_be_isolated` needs fewer than half of the nodes of one role in session, and a sign that a standby could do
better: no standby has a session, or one reports that nodes send their requests to it. Without the second condition, managers
that are started before all nodes, as in an upgrade, would pass the leadership around. `lease_release.rs` has the timing.

**Tests.** `standby_replaces_a_leader_that_reaches_only_etcd` and `standby_replaces_a_leader_that_only_managers_reach`.
Without the fix, the write of each failed with `EIO`.

**First attempt.** It counted both roles together. A model that tested the fix and did not write it cut off only the controller, and
got `EIO` again: only controllers commit, and they can be the minority. `standby_replaces_a_leader_that_no_controller_reaches` shows that.

**Cost.** While every standby and most nodes are really down, commits wait for up to 5.5 s, at intervals that grow from 20 s to 160 s.
Two managers that each lack half of one role alternate as the leader.

## A minority of controllers

At most half of the controller nodes reached only a standby, so the leader stayed. They stalled after a replica's failure.

**Fix.** A standby forwards a commit to the leader, with the controller's identity (`server/commit_routes.rs`). It does so only while the leader
answers its heartbeats, and gives up after 2 s or when the leader changes. Sessions are not forwarded, because the leader takes a closed
poll for a crash, and its count of sessions decides when it steps down.

**Test.** `controller_that_reaches_only_a_standby_evicts_a_replica`, whose write failed with `EIO` without the fix. The three older tests now
wait for the new leader, because their write can succeed first.

**Cost.** A new route. The first commit still waits 3 s for the leader. The node gets no assignments, so it starts no volume or rebuild until it reaches the leader.
