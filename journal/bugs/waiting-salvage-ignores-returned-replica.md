# A waiting salvage overwrote a current replica that had returned

**Found by** a model that tested backup and recovery and did not write the code.

**Symptom.** `volume salvage` failed while the controller reached no replica. The operator then started the only member. When the network
returned, the stale replica opened first, the salvage selected it, and the member was rebuilt from it.

**Cause.** The salvage waited only for the replicas whose nodes were running at the request. The error did not say that it continued.

**Fix.** A replica that returns meanwhile is added, and the manager refuses a selection from the earlier list. The error says how long the salvage continues.

**Test.** `waiting_salvage_also_waits_for_a_replica_that_returns` (manager), which failed without the fix.

**Cost.** A returning replica that never opens blocks the salvage, until its node is stopped and the command is repeated.
