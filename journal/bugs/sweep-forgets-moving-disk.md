# With empty metadata, an original disk could stay unused after its old copy was unmounted

**Found by** `original_that_lost_its_permission_is_a_loss_if_its_old_copy_kept_one` (end to end), which had passed before and then failed in 8 of 8 runs.

**Symptom.** The old copy's node was restarted without it, as `pipevol status` advises. The original stayed unused, and `metadata recover` did not recover its volume. No data was lost.

**Cause.** A race. The original comes into use at its node's next heartbeat. If the sweep came first, it deleted the record of the lost disk, which had no recorded volume,
and a disk without a record or a permission needs `disk add`.

**Fix.** The sweep keeps the record while such a move is due.

**Test.** The test above.

**Cost.** None was measured. No other model has tested this fix.
