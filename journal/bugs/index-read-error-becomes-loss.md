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

## The span of a repair

A repair, a restoration or a rebuild that changes snapshot versions first *prunes* its blocks: it drops the versions that no view needs, because
a removal or a new ancestor could expose them. If the next checkpoint then cannot read a page there, the pruned blocks cannot be retained. The prune
has dropped the trims that hid only unread versions, so restoring those could bring trimmed data back.

The first version gave up the whole page. The second gave up every block between the first and the last repaired one, which for a rebuild's
scattered blocks is nearly the whole page again.

**Cause.** The prune covered that span only to make one entry in the memtable's list of range changes, which is searched linearly.

**Fix.** The entry now carries the sorted ranges of the repaired blocks, and leaves the blocks between them alone. The log format is unchanged.
`read_errors_just_after_a_repair_lose_no_block_inside_its_span` was an expected failure, and passes. It costs 8 bytes of memory for each repaired run.

## The repaired blocks themselves

These were still lost on that replica. A sole copy lost them for good if they came from its own retained runs, after two periods of read errors on the same range.

**Cause.** There were two. An unread version could hide a repaired one from some views, so the merge replaced the repaired one by a lost mark and freed its slot. And the prune's result depends on the unread versions, because a `Zero` version
is dropped only if it hides nothing.

| Option | Verdict |
|---|---|
| Let the checkpoint wait for the page | The cost of the second option above. |
| Look the blocks up at the repair, and log all of their versions | Every later mutation would wait for those index reads, and the log needs an operation that hides the older layers. |
| Keep the pages in memory until the checkpoint | A restart loses them, and a running checkpoint replaces them, so it only shortens the window. |
| Retain the prune with its catalog, and replay it | Exact in every case. But the active memtable's versions must then be marked without freeing their slots, and that must be undone after a crash, with several ways to free a slot that is in use. |
| **Retain the repaired versions, where the prune cannot have mattered** | Chosen. It needs no catalog, and no undo beyond the existing one. |

**Fix.** The merge still writes the lost marks, but keeps the slots, and the retained runs take the versions (`index/retained_repairs.rs`). A restoration puts them in place of their marks. A prune changes only `Zero` versions and
versions that no view sees, and no added version can expose the latter. So a block is retained if the memtable has no trim or removal of it, and it is given up at the restoration if the runs have a `Zero` version that the prune may have dropped.
The prune of a restoration keeps every `Zero` version, so a sole copy's own versions are always retained again.

The log has one more operation, and the manifest one more list. They need [store format 7](../store-format-7.md).

**Tests.** `read_errors_just_after_a_repair_lose_no_repaired_block` was an expected failure, and passes. `random_read_errors_after_repairs_lose_only_trimmed_or_removed_blocks` compares arbitrary repairs with the model, through three periods of
errors and power losses. Its first 1,500 seeds retained 1,149 blocks. Each part of the fix was removed in turn:

| Without | First failing seed |
|---|---|
| The retention | 14 |
| The kept slots | 6 |
| The list in the manifest | 14 |
| The exception for a trim in the memtable | 19 |
| The exception for a removal | 76, with a wrong read |
| The check of the runs' `Zero` versions | None of 1,500, so `trim_that_a_repair_has_dropped_does_not_return_with_its_run` was added, which then reads zeros |

Seed 3267 then found a bug in the first version: a retained version that was no longer canonical left its lost mark behind. A restoration now overwrites such a mark with a `Zero` version, and 20,000 seeds pass.

The check of the runs is stricter after a revert. That part comes from reasoning, and no test needs it.

## A repaired block that was also trimmed

A snapshot's block was still lost if the head had trimmed it since the last checkpoint. The repair's prune drops a `Zero` version that hides nothing, and the merge could not see what that one hid.

**Fix.** The retained runs also take the memtable's `Zero` versions of such a block. The restoration applies the test that it already had for the runs' own: a `Zero` version stays if it hides content that a view still sees.
The repair of a damaged version passes that test, because the damaged version is in the runs.

**Tests.** `read_errors_just_after_a_trim_and_a_repair_of_one_block_do_not_lose_it` was an expected failure, and passes for a short and a long trim, also after a power loss. The random test above, which compares every block that is not lost with the model, passed 20,000 seeds.

## What remains

A replica still loses a block that a peer has just repaired if the repair arrived while the failing checkpoint ran, or if it removed a version. A trimmed block is still lost if the repair added a version that the replica lacked, or after a revert. The block is copied again from that peer.
`repair_during_the_read_errors_of_a_checkpoint_is_not_lost` is expected to fail. The fourth option above would close all of these.
