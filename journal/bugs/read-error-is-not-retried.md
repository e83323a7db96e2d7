# Lost marks from brief read errors stayed until the next scrub

**Found by** a model that tested [the shorter retries below the minimum](repair-delayed-below-minimum.md) and did not write them.

**Symptom.** A rebuild's source failed to read four blocks for 8 s, and the target joined with lost marks. A minute later it
still lacked them, so they read `EIO` once the source was lost.

**Cause.** Only the scrub, whose pass can take days, read those blocks again. That was so after 30 s of errors before, and the
shorter retries made 2 s suffice.

**Fix.** When a read error keeps a repair from restoring blocks on another replica, the shard repairs those blocks again after 1 s.
The delay doubles up to 64 s, for as long as the errors last.

**Test.** `lost_marks_of_a_rebuild_are_repaired_soon_after_the_read_errors_of_its_source_end` fails without that.

**Cost.** A sector that stays bad is read about once a minute. The `data_lost` event is still raised for blocks that are restored later.

## A takeover during the errors

The list of blocks to repair again was only in the controller's memory. After a takeover, only a read of the block or the scrub found them.

**Fix.** The controller raises the damage count of a store before it writes a lost mark there, and when a read error elsewhere keeps it from repairing that store.
No count is reset while blocks remain to be read again. A takeover already scrubs a shard whose member has a count, and so finds them.

**Test.** `lost_marks_of_a_rebuild_are_repaired_after_a_takeover_during_the_read_errors` fails without that.

**Cost.** The shard is scrubbed once more when the errors end. While they last, each takeover scrubs it, and each rebuild reads all of it. The protocol gains the request `RecordDamage`.
