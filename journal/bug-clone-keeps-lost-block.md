# A clone of a degraded volume keeps a lost block

**Found by** a model that tested the core and did not write the code.

**Symptom.** A volume was cloned while one of its two replicas was down, and the other had an undetected bad block. The
returning replica restored that block in the source. The clone was `healthy`, and read `EIO` there.

**Cause.** By reading, the absent disk gets an empty store for the clone, whose rebuild reads only the clone's members.

**Open.** No fix was attempted. The rebuild would have to read the source's snapshot too.

**Test.** `scripts/known_bugs/clone_keeps_lost_block.py` is expected to fail.
