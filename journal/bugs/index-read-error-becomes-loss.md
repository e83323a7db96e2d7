# Read errors on an index page became a permanent loss

**Found by** a model that tested the erasure guard and did not write it.

**Symptom.** The device of a sole copy failed the reads of its index entry pages for 55 s, and lost nothing. After a
drain, or one client read, 40 of 40 sampled blocks stayed unreadable. Release 0.4.0 loses them in the drain too.

**Cause.** After 11 s of retries, a checkpoint treated the page like one that failed its checksum: it recorded a lost range and
freed the slots. The erasure guard took that range for proof that the copy lacked the blocks.

**Fix.** The checkpoint still drops the page and records the range, but [retains the old runs](../../docs/format.md#read-errors) and
their space. Queries read through them, and the store restores the range once they are readable. A scan marks such a range with
`has_read_error`, so the replica is not erased. A rebuild keeps the retention wherever it would inherit the target's versions.

| Option | Why not |
|---|---|
| Fail the store instead (built) | It saved the sole copy, but a member with a permanently bad sector failed every 11 s and was never repaired. |
| Let the checkpoint wait for a controller's permission | A sole copy with a bad sector would stop all writes once its memtable filled. |
| Write only deltas above the bad page | A delta cannot express a long trim or a removal. |

**Tests.** `store/src/tests/index_read_errors.rs` fails without the retention. Its random test compares reads and scans with a model, across
power losses, and found two bugs in the first version:

- A restored store lacked `Zero` versions that an undamaged one lists. Reads were right, but the replicas would have counted as diverged.
- A recount that merged a partition twice dropped a trim, so the trimmed data returned (seed 708).

A model that did not write `range_with_a_read_error_is_unread_and_is_kept_only_by_an_exact_prefix` later ran it with each of the erasure guard's three
new conditions removed. It failed each time, at another assertion.

The original case now loses 0 of 40 samples, with and without the drain (one run each). The drain command fails while the errors last, and the move ends after them.

**Cost.** Store format 6. Each query in the range repeats the failing read. The space of the retained runs returns only when the store's last
retention ends, and the whole index is then read once. `data_lost` is still raised while the errors last, as it is for data blocks.

**What remains (open).** A repair, a restoration or a rebuild that changes snapshot versions drops the trims that hide nothing it can see. If the next checkpoint then cannot read a page
there for 11 s, and no cache has it, the blocks between the first and the last changed one stay lost on that replica: restoring them could bring trimmed data back. The first version gave
up the whole page. Waiting for the page instead has the cost of the second option above. `read_errors_just_after_a_repair_lose_no_block_inside_its_span` is expected to fail.
