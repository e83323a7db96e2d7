# A removed replica was still reported as kept

**Found by** a model that tested the fixes and did not write them.

**Symptom.** After `node remove`, a healthy volume still advises a salvage from that replica (2 of 2 runs).

**Cause.** The status reported each record of lost writes, although only a placed replica can clear its record.

**Fix.** The status omits a replica that is not placed, or whose disk is lost. The record stays, so that the replica is
protected again if its disk returns.

**Test.** `replica_on_a_removed_node_is_not_reported_as_kept` fails without that condition.

**Cost.** None.
