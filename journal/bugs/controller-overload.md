# A controller node accepted more volumes than it could serve

**Found by** earlier work on [descriptors](../memory-budget.md#descriptors) and [evictions](../eviction-decision.md).

## Descriptors: fixed

**Symptom.** Once further volumes had used up a controller's descriptors, an existing volume accepted no new connection.

**Cause.** Only replica nodes reported a descriptor limit.

**Fix.** A controller reports for how many stores it has descriptors: four for each, of which its link takes one. The manager gives a
node at that limit no new, cloned or moved volume. The others are left for listeners and clients.

**Test.** `controller_node_refuses_volumes_before_it_exhausts_its_descriptors` (real processes), which fails without the manager's rule.
The script that first showed the bug passes too.

A model that tested the fix saw a forced attach wait for the dead node while every other was at its limit. It is now refused with that
reason (`move_that_only_the_descriptor_limit_prevents_names_it`).

**Cost.** With a limit of 1,024, a node takes about 40 volumes of two shards and three replicas. The package's limit is 1,048,576.

**Limit.** A node keeps its volumes if it restarts with a lower limit, or if their replica counts grow. The reserve is shared by its clients.

## CPU time: open

A controller of 150 volumes that restarts with a tenth of the CPU time needs 45 s to serve again. It evicts no member, and loses
nothing. The takeovers need that CPU time, so only speed work or more controller nodes would shorten it.

In one run with 60 volumes of four shards, each took 28 ms of CPU time in a release build. They advance together, so all returned in the last 2 of 18 s.

**Test.** `scripts/known_bugs/starved_controller_restarts_slowly.py` gives each of 45 volumes the same share of a core, and is expected to
fail: they serve no read within an I/O timeout of 15 s. It also checks that all of them serve once the quota ends.
