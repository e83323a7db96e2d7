# A newer replica that returns after a salvage is overwritten

**Found by** a model that tested the documented caveats and did not write the code.

**Symptom.** The only current replica was down, and the operator salvaged the volume from a stale one. The current replica
returned and was rebuilt, which erased the flushed writes that the salvage had given up.

**Cause.** The salvage starts a new history, and a rebuild makes every other replica equal to it.

**Open.** No fix was attempted. The operator has accepted the loss, but the replica could be kept until a second command
releases it.

**Test.** `scripts/known_bugs/salvage_overwrites_newer_replica.py` is expected to fail.
