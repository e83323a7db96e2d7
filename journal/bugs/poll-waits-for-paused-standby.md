# A paused standby delayed assignments after an outage of etcd

**Found by** a model that tested the managers and did not write the code.

**Symptom.** After 25 s without etcd, the same leader continued, but `snapshot create` took 23 s.

**Cause.** The leader refused a poll for assignments during the outage. The transport passed it to the next manager, which was
paused and held it for its timeout of 29 s. Heartbeats returned to the leader, so nothing restarted the session.

**Fix.** A session polls only the manager that registered it. A refusal ends the session, and the registration, which has a
timeout of 3 s for each manager, finds the leader.

**Test.** `poll_for_assignments_does_not_wait_for_a_paused_standby`. Without the fix, no assignments arrived in 20 s.

**Afterwards.** In six runs of the finder's case, the command took under 5 s three times, and 5.1 to 5.3 s three times, which is
above that script's limit of 5 s. In each slow run, the paused standby was first in the client's list. A client waits 5 s for each manager.

**Cost.** None known.
