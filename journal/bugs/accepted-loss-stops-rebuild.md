# An accepted loss deleted a replica that was restoring blocks

**Found by** the simulator, with seed 806390804547 on commit d966462.

**Symptom.** The operator accepted a loss for one kept replica, while a retiring one was being rebuilt in order to be compared.
That rebuild was cancelled, and its store was deleted with the only intact copy of a block.

**Cause.** After an acceptance, a retiring replica was compared only if its rebuild had already stopped before a lost mark.

**Fix.** A running rebuild continues too, so the replica restores what it can before it is deleted.

**Test.** `accepted_loss_does_not_stop_the_rebuild_of_a_replica_that_restores_a_block` fails without that.

**Cost.** That store is deleted one rebuild later.
