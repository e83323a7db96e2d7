# The simulator reported damage on an undamaged disk

**Found by** seed 468674345772, and diagnosed by a model that did not write the checker.

**Symptom.** "An undamaged disk reported damage", in shard 0 of `replica-1`:

| Time | Event |
|---|---|
| 0.329 s | It acknowledges one batch with blocks 3 and 255 from the staging ring. The process crashes before the following flush completes. The journal has the batch's record and block 3, but not block 255. |
| 0.850 s | The image is taken, before any replay. Block 255 is only in the ring, and the write to its slot has not started. |
| 0.938 s | The store opens, and writes block 255 from the ring. |
| 0.966 s | The image is restored. The store ignores the ring, reaches its witness through the journal, and finds the slot unwritten. |
| 1.188 s | It returns the block with a checksum that fails. Both other members have it intact. |

**Cause.** The image really lacks an acknowledged block, and [the format](../../docs/format.md) treats that as damage to repair from a peer. The checker
accepted such a block only if the write to its segment had started, and ignored unfinished writes to the journal.

**Wrong guess.** An image taken during the ring's replay.

**Fix.** The virtual disk also records the data blocks of each journal frame, until a write of the same data succeeds. The other conditions
remain: a restored image, a log that reaches the witness, and a damaged entry with exactly that checksum. The block is not tied to one store of the disk, as the frame's header is not decoded.

**Test.** `block_of_an_unfinished_frame_in_an_old_image_is_repaired` fails with that message without the change. With it, the test and the seed
run to their ends, where the members are identical.

**Cost.** None in the product.
