# A new replica stayed on a disk that its data did not fit

## Symptom

The model that listed the known bugs noted that placement uses a reported size, which lacks the writes of the last seconds. I
reproduced it with the manager's simulated fleet, not on real disks.

## Cause

The manager compared size and free space again only until the replica had a store. A rebuild that had started was replaced
only after it had filled its disk and then failed for the whole grace period.

## Fix

The manager keeps comparing what a new replica still lacks with its disk's free space, and places a replacement without a grace
period. A returning replica is exempt, because the estimate can be twice too high and most of its data is there.

## Test

`started_rebuild_moves_on_when_the_data_proves_too_large_for_its_disk` in the manager's suite. Without the fix, the
replica was still on the small disk after 15 s.

## Limits

The first rebuild continues until its disk is full or the replacement has joined. A new leader takes it for a returning replica.
