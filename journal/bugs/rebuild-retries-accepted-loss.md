# A rebuild retried a block whose loss was accepted

**Found by** the simulator, with seed 475174260863 on commit 8ed28fd. A model that did not write the code read the replay.

**Symptom.** The only member could not read one block, and two rebuilds stopped before a lost mark replaced data. After
`volume accept-loss`, the volume was still degraded at the checker's deadline, 30 s later.

**Cause.** Each rebuild retried the block for another 30 s, while the volume had one copy.

**Fix.** A rebuild that may write lost marks retries for 2 s. The checker's deadline is unchanged.

**Test.** `rebuild_does_not_retry_a_block_whose_loss_is_accepted` fails without that.

**Cost.** Another block with read errors for 2 s gets a lost mark on that target too, until a repair reads it from the source.
