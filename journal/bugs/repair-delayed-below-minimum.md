# Writes failed while a repair waited below `--min-replicas`

**Found by** two models that tested the managers and the documented caveats, and did not write the code.

**Symptom.** With two replicas and a minimum of two, a write failed after one replica's seventh crash, although both were
running. Writes also failed for the whole grace period of a store that did not open, beside an idle spare node.

**Cause.** The controller's delay for a flapping replica ignored the minimum. The manager heeded it only for unreachable replicas.

**Fix.** Below the minimum, the controller has no delay. The manager gives a reachable replica a grace period of 2 s, which
counts only while its admitted rebuild does not run. It is not zero, so that a replica that has just returned can start.

**Tests.** `flapping_replica_is_rebuilt_without_delay_while_writes_wait_for_it` and
`replica_that_cannot_rebuild_is_replaced_early_while_writes_wait`, which fail without the fix. On real processes, the
write after each of seven crashes took at most 0.2 s.

**A remainder.** In the second scenario the only source also had a bad block, and writes returned after 31 s, because a rebuild
retried an unreadable block for 30 s. Below the minimum it now does that for 2 s, as a takeover does. The source keeps its copy,
so [a later repair](read-error-is-not-retried.md) can undo the target's lost mark. `bad_block_on_the_only_member_does_not_time_out_a_write_below_the_minimum`
fails without that.

**Cost.** Below the minimum, a replica that is slow to open can cause a needless replacement, and a flapping one more rebuilds.
