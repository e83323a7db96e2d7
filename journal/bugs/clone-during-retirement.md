# A clone during a retirement left an orphan store

**Found by** a model that tested the core and did not write the code.

**Symptom.** `volume set --replicas 1` overlapped `volume clone`. The retired disks kept a store of the clone, also after both volumes were deleted.
Its hard links kept the source's space in use until `node delete-orphans`. No data was wrong or lost.

**Cause.** Every member executes a clone, and the manager places it on the disks that the source has when it completes. A member that retired in between got
neither a placement nor a tombstone.

**Fix.** No member retires while a clone runs, and no clone starts while a retirement may be in its commit.

The first version [waited for every queued clone](queued-clones-block-retirement.md).

**Test.** `clone_during_a_retirement_leaves_no_orphan_store` fails without that. The script that found it left no store on real processes afterwards, in one run.

**Cost.** A drain, a move or a lower replica count waits for the running clone. By reading, a member that leaves during an interrupted clone, and is dropped before its end, can still keep an orphan.
