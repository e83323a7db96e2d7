# One hung disk stalled a clone

## Symptom

A model that tested the core, and did not write the code, cloned a detached volume with one hung disk of three. The command had no
result after 55 s, and the volume was healthy.

## Cause

A clone may take 120 s before its timer starts, and an idle volume has no other disk request meanwhile.

## Fix

During a clone, the controller asks each member for a sync every second. That costs those syncs.

## Test

`member_that_hangs_during_a_clone_is_evicted` in the simulator's scenarios. Without the fix, it had no eviction within 10 s.
