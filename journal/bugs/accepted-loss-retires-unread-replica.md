# After an accepted loss, a rebuilt replica was retired with a block's only intact copy

**Found by** the simulator, with seed 276654460593 on commit 81d9382. Seeds 995730586886 and 394424775092 on 2ec9230 have the same sequence of acceptance, join and
retirement. Both pass on that commit with the fix applied. The second then reaches the same join in the same microsecond, and the added check restores its block. Later commits give them other schedules.

**Symptom.** The members lacked nine blocks, and a replaced replica was kept. It had older versions of some, so its rebuild waited. It also
had the current version of one, in the other shard. After `volume accept-loss` it was rebuilt, joined, and was retired 1 ms later
with that block.

**Cause.** In the shard of that block nothing differed, and the scrub had cleared the members' damage counts, so the rebuild read only a sample.
The check before a retirement would have repaired the block. But a check that has found a loss stays valid after a join, and the
acceptance made it permit every erasure.

**Fix.** After an acceptance too, a member departs only after a check that has read it.

**Rejected.** A full check in each rebuild that may write lost marks would miss an acceptance that arrives after the rebuild has started.

**Test.** Without the fix, `replica_that_joins_after_an_accepted_loss_restores_a_block_before_it_is_retired` fails with the seed's violation.
The seed now passes. In one run each on real processes, with 100 MiB in two shards, the block read `EIO` before the fix and was restored after it.

**Cost.** One more read of the volume before such a retirement. If that restores blocks, the count changes, and a further kept replica needs
a new `accept-loss`.

**Limit.** The acceptance still erases a replica that is absent, or that fails before that check has ended. That is the command's purpose: it ends the
wait for such a replica, and its prompt says that the replicas that may have the only copy are erased. The [runbook](../../docs/runbook.md#kept-replica) says to start their nodes first.
