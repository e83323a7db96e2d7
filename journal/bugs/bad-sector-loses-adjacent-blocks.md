# One unreadable sector lost 64 blocks

**Found by** a model that tested the store and did not write the code.

**Symptom.** The only copy of a volume had one bad sector. After a drain, blocks 256 to 319 read `EIO`. With bad sectors in
different blocks of two copies, a 1 MiB read failed although each block had an intact copy.

**Cause.** The store reads consecutive slots in one request, and applied its error to all of them.

**Fix.** After a failed read of several slots, the store reads each one alone. That covers client reads, rebuilds, scans,
evacuations and index pages. A verifying scan now also bypasses the page cache and deleted files that are still open, and
says whether a block failed its read or its checksum.

**Failed attempt.** I first repeated the reads 32 at a time. The store's test passed, but the drain on ext4 still lost 32
blocks, 288 to 319. The block layer evidently merges adjacent requests again. They now run one at a time.

**Test.** `a_bad_sector_makes_only_its_own_block_unreadable` and
`device_read_does_not_return_a_deleted_segment_that_is_still_open` fail without the fix.

**Cost.** A failed read of 1 MiB takes up to 256 further reads. With `direct_io = false`, a scrub evicts the pages that it reads.
