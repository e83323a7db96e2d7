# A full member was not evicted when its disk hung

## Symptom

A model that tested the core, and did not write the code, stalled one of three disks that each had 60 MiB free. A trim and its
flush failed after 30 s, and the member stayed healthy. A simulator seed had shown the same for a full state that alternates.

## Cause

The controller stopped the disk timers of every member below the threshold, although its requests had the space to complete.

## Fix

A store reports separately that a request waits for space, and only that stops the timers. The report ends when the disk has
answered no retry for 1 s. The same condition now decides whether a member that stays must show disk progress, so a working
member is no longer evicted in favor of a full, hung one.

## Test

`full_member_is_evicted_when_its_disk_hangs` in the simulator's scenarios, with a constant and an alternating state. Without the fix,
it failed in the first of those: the member was not evicted.

## Cost

A full member can now be evicted as slow if two others remain, and is rebuilt only when its disk has space.
