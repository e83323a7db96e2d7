# An unaligned trim failed on a full disk

A model that tested the store, and did not write the code, trimmed 2 MiB at sector 63 on a disk with 50 MiB free, and got `ENOSPC`.

**Cause.** The two ends of the range become partial writes, which were refused like any other write.

**Fix.** They are admitted below the threshold of 96 MiB. An end whose block is all zeros afterwards becomes a trim, so that
zeroing unwritten ranges takes no space.

**Test.** `unaligned_trim_succeeds_while_writes_lack_space`, which got `ENOSPC` without the fix.

**Cost.** Each end can take one block of that reserve. If the store has no block left at all, the end waits for space, like a
write that was admitted before the disk filled up.
