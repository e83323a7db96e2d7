# Read errors on an index page become a permanent loss (open)

**Found by** a model that tested the erasure guard and did not write it.

**Symptom.** The device of a sole copy failed the reads of its index entry pages for 55 s, and lost nothing. After a
drain, or one client read, 40 of 40 sampled blocks stayed unreadable. Release 0.4.0 loses them in the drain too.

**Cause.** `ObjectReader::recover_object` stops after 11 s of retries. The checkpoint then treats the page like one that
failed its checksum: it records a lost range and frees the slots.

**Attempt, not kept.** After the retries, a checkpoint's read of an unreadable entry page or run descriptor failed the
store instead. Checksum errors and slot bitmaps kept their handling. Each case ran once:

| Case | Result with the attempt |
|---|---|
| Sole copy, 55 s of errors, with and without a drain | 0 of 40 samples were lost. The store failed every 11 s meanwhile, and a false `data_lost` event appeared. |
| Two copies on two nodes, permanent errors on one | Each rebuild failed after 11 s, and the volume was still `degraded` 40 s after its creation. Without the attempt, both stayed members and repairs from the peer progressed, though they had not finished when the run ended. |
| `a_read_error_loses_a_page_only_if_it_persists_on_a_working_disk` | Failed. It expects the lost range. |
| 3,000 simulator seeds | No violation |

The attempt saves the sole copy, but a lost range is the only way to remove a page from the index, so a member with a
permanently bad sector could no longer be repaired. A cluster with a spare node was not tried.

**Next.** Keep the attempt, and let the controller permit the loss, or recreate the store, once the erasure guard has
shown that a peer has the range. A sole copy with a bad sector also needs an operator's command that accepts the loss.

**Test.** `scripts/known_bugs/index_read_errors_lose_data.py` is expected to fail.
