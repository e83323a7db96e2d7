# A delayed retirement gave up the only intact copy

**Found by** the simulator, with seed 475174371268 on commit 8ed28fd. A model that did not write the code read the replay.

**Symptom.** The replica count fell from 3 to 2, and the commit that retired a member was delayed. The count returned to 3,
and the other two members were damaged. The commit then arrived before its withdrawal, and the only intact copy of a
block left the healthy set.

**Cause.** The manager accepted a retirement from an old specification. With an unchanged specification, the check from
before the delay also permitted the deletion of the store.

**Fix.** A retirement needs the current specification; an eviction still does not. A removal that took over 400 ms to commit
ends a clean check, so the store is deleted only after another. A check that found a loss stays valid, or a slow metadata
store would make the replica join and retire without end.

**Tests.** `retirement_from_an_old_specification_is_refused_and_an_eviction_is_not` and
`replica_whose_retirement_was_delayed_is_deleted_only_after_a_new_check` each fail without their half. It was not
repeated on real processes.

**Cost.** One more read of the members after a slow commit.
