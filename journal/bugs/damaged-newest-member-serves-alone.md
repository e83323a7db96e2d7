# After a power loss, a damaged member can serve in place of intact ones

**Found by** a model that tested replication and did not write the code. It is what remains of
[an earlier bug](takeover-destroys-flushed-version.md).

**Symptom.** Every host loses power, and the member with the highest position has damage in the index run or the data of its last
writes. The takeover evicts the intact members. The damaged blocks, up to 250 MiB for one run, read `EIO` although most were flushed
long before. Nothing is erased: the evicted replicas are kept, and the volume's reason names them.

**Cause.** No member can prove its continuity, so the highest position wins. The lost range has only the run's highest stamp, which
does not tell which of its blocks the last writes changed.

**Open.** Two histories leave the same bytes on every disk. In one, the last writes were never flushed, and the other members
are current. In the other, a flush covered them, and the other members were then restored from images. Falling back to those members
is right in the first, and silently loses flushed writes in the second. The members' record of the flushed position does not
decide it, because it follows a flush by up to 1 s. An exact record would add a third sync to each flush. So the operator decides, with a
[salvage](../../docs/runbook.md#salvage) from the kept replicas.

**An upper bound does not help either.** A member could log, with each sync and at no further cost, whether a client's flush had asked for it. A tail that no flush has asked for could then be dropped. But a database flushes
all the time, so its synced tail is nearly always one that a flush has asked for, and those are the two histories above. It was not built.

**Test.** `flushed_block_is_readable_after_a_power_loss_and_index_damage_on_one_member` is expected to fail.
