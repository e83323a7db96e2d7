# The salvage of a recovery skipped a slow replica

**Found by.** A model that tested backup and recovery and did not write the code.

**Symptom.** Two stale replicas had reported. The newer one had 600 ms of latency, so the salvage continued from the older
one after 5 s, and overwrote the newer.

**Cause.** Only `volume salvage` listed the candidates that a takeover waits for.

**Fix.** Both start a salvage with one function, and a recovery lists every replica that reported data. A controller also
keeps the candidates when a new leader's specification has no salvage; that part has no test of its own.

**Tests.** `salvage_of_a_recovery_waits_for_every_reported_replica` (manager), which failed before the fix.

**Cost.** If a reported replica has died since, the salvage waits until `volume salvage` gives it up.
