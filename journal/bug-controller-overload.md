# A controller node accepts more volumes than it can serve

**Found by** earlier work on [descriptors](memory-budget.md#descriptors) and [evictions](eviction-decision.md).

**Symptom.** Once further attachments have used up a controller's descriptors, an existing volume accepts no new connection.
A controller of 150 volumes that restarts with a tenth of the CPU time needs 45 s to serve again.

**Cause.** Only replica nodes report a descriptor limit, and the manager does not know a controller's CPU time.

**Open.** No fix was attempted.

**Test.** `scripts/known_bugs/controller_exhausts_descriptors.py` is expected to fail. The slow restart has no test, because
its time depends on the machine.
