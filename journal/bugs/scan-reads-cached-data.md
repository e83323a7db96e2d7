# The check before an erasure read cached data

**Found by** a model that tested the core and did not write the code.

**Symptom.** A segment was deleted under a running replica, or damaged below the page cache with `direct_io = false`.
`volume verify` passed, and a lower replica count erased the intact copy. 256 of 256 blocks were unreadable after a restart.

**Cause.** A verifying scan read data through the open descriptor and the page cache.

**Fix.** It reads from the device, and by name if the open file has no link left.

**Test.** `device_read_does_not_return_a_deleted_segment_that_is_still_open` fails without the link check.
`a_bad_sector_makes_only_its_own_block_unreadable` also flips a bit below the page cache.

**Cost.** With `direct_io = false`, a scrub evicts the pages that it reads.
