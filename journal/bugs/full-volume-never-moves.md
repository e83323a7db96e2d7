# A full volume never moved to added capacity

## Symptom

A model that tested the runbook, and did not write the code, filled a volume's disks and added empty ones. Writes still got
`ENOSPC` 86 s later, and a `disk drain` had no result after 60 s.

## Cause

A full member makes its volume degraded. Three rules took that for a missing copy: the manager moved only healthy volumes, the
controller did not count full members among those that remain, and the manager deleted a store only of a healthy volume.

## Fix

The controller reports whether full disks are the only cause, and all three rules accept that. A full member has every write.
The check before an erasure is unchanged, so a member without space for its checkpoint still permits none.

With only that, the original case took 64 s, and its drain still had no result after 60 s. Once two copies have space, the third is
evicted as full, and its replacement waited for the grace period. A replica on a full disk now has none, at the cost of a needless
copy if the space returns within that minute. On small disks, moves also start at 108 MiB, since a store stays full above 96.

## Test

`volume_whose_members_are_all_full_moves_to_disks_with_space` in the simulator's scenarios, for one to three replicas. Without the fix,
it timed out. `member_that_was_evicted_as_full_is_replaced_without_a_grace_period` covers the second part, and
timed out without it.

## Limits

A volume that also lacks a copy, as during a node's maintenance, still does not move off a filling disk.
