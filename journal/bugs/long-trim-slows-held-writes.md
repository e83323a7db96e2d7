# One held trim slows every write that the fence checks

**Found by** a model that tested [the fix for deep queues](overlapping-writes-stall-controller.md) and did not write it.

**Symptom.** 48 connections wrote sectors of the same MiB at depth 2,048, and one trimmed that MiB. In two runs on a busy 32-core VM, 22,539 and 31,783
requests failed with `EIO`, and the controller used three times the CPU time. With trims of another MiB, none failed. No data was wrong.

**Cause.** The write fence looks for an overlap from the length of its longest held change before a write. After a long one, each write takes
one lookup for every held offset in that distance, until nothing is held. The trim also orders the sectors behind it; we did not separate the two effects.

**Open.** No fix was tried. An index of the long changes would remove the lookups.

**Test.** `long_held_trim_does_not_slow_writes_beside_it` is expected to fail. Holding 2,048 writes took 490 ms beside a long trim, and 1.9 ms beside a short one.
