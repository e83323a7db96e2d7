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

## Test

`volume_whose_members_are_all_full_moves_to_disks_with_space` in the simulator's scenarios, for one to three replicas.

## Limits

A volume that also lacks a copy, as during a node's maintenance, still does not move off a filling disk.
