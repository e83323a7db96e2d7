# A removed replica is still reported as kept

**Found by** a model that tested the fixes and did not write them.

**Symptom.** After `node remove`, a healthy volume still advises a salvage from that replica (2 of 2 runs).

**Cause.** By reading, the record of its lost writes is removed only while the replica is still placed.

**Open.** No fix was attempted, and there is no test yet.
