# A commit left the sync of its new segment to the next commit

**Found by** a model that read [the overlapping commits](../flush-path.md), and confirmed with a store test. No release had it.

**Symptom.** A flush was acknowledged while the allocation and the name of one of its segments were not synced. After a power loss that segment was missing.
Recovery created it again from the journal, and every block was right in the cases tried. But it needed free space for that, which the synced allocation
exists to guarantee. A recovery on a full disk was not tried.

**Cause.** The plan of a commit takes its files out of `unsynced_allocations`. A large commit waits for its data before it is planned, so a small successor
can be planned first and take them. The successor's marker waits for its predecessor, but not the reverse.

**Fix.** A commit that waits remembers the unsynced allocations from before its wait, and syncs those that it uses.

| Option | Why not |
|---|---|
| Plan commits in order | Not built. The second frame would wait for the first commit's data. |
| Only the oldest running commit takes files out of the set | Not built. Under a steady overlap no commit is the oldest when it is planned, so each would sync the log. |

**Cost.** A file can be synced twice after an allocation. A commit that does not wait is unchanged.

**Test.** `commit_does_not_leave_the_sync_of_a_new_segment_to_its_successor` fails without the fix. With it, 2,069 seeds from 923964397121 passed.
