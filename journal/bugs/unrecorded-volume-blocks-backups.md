# A volume without a record or a readable store blocked every backup

**Found by.** A model that tested the operator's tools and did not write the code.

**Symptom.** The backup preceded the volume, and its only store was damaged. The plan said `wait`, `volume delete` found no
such volume, and recovery mode never ended.

**Cause.** Any reported store, even an unreadable one, kept the plan from offering a removal.

**Fix.** Without a record and a readable store, the plan lists the volume as a loss. Accepting it leaves the stores as
orphans, and a store that opens later starts a new recovery.

**Tests.** `unrecorded_volume_without_a_readable_store_can_be_given_up` (manager), which failed before the fix.

**Cost.** None.
