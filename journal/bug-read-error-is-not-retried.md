# Lost marks from brief read errors stayed until the next scrub

**Found by** a model that tested [the shorter retries below the minimum](bug-repair-delayed-below-minimum.md) and did not write them.

**Symptom.** A rebuild's source failed to read four blocks for 8 s, and the target joined with lost marks. A minute later it
still lacked them, so they read `EIO` once the source was lost.

**Cause.** Only the scrub, whose pass can take days, read those blocks again. That was so after 30 s of errors before, and the
shorter retries made 2 s suffice.

**Fix.** When a read error keeps a repair from restoring blocks on another replica, the shard repairs those blocks again after 1 s.
The delay doubles up to 64 s, for as long as the errors last.

**Test.** `lost_marks_of_a_rebuild_are_repaired_soon_after_the_read_errors_of_its_source_end` fails without that.

**Cost.** A sector that stays bad is read about once a minute. The `data_lost` event is still raised for blocks that are restored later.

## What remains

The list of blocks to repair again is in the controller's memory. After a takeover, only a read of the block, a repair or the scrub
finds them. Until then the source has the only copy.

No fix was attempted. A takeover would have to learn from each store whether it has lost marks, and then start a repair.
`lost_marks_of_a_rebuild_are_repaired_after_a_takeover_during_the_read_errors` is expected to fail.
