# An unmarked copy of the metadata undoes a resize, or blocks a migration's commit (open)

**Found by** the simulator, in two seeds of commit 06df2c18. Neither was shown on real processes, and each has no test besides its seed. Both put back an old copy of the metadata without `metadata restore`, which
[the guarantees exclude](../../docs/guarantees.md#assumptions). Neither loses a write or returns wrong data.

## A resize

**Symptom.** In seed 273283132748, a read beyond the volume's first size failed with `OutOfRange`, after a resize had succeeded.

**Cause.** The volume was unavailable during the resize, and no controller served it with the new size, so no replica stored that. Only a controller node knew it, and was paused when the old metadata returned. Another node then served the old size.
The paused node's client had seen the new size, and its waiting read failed once that node resumed.

**Proposed fix, not tried.** Let a resize succeed only once the members have synced the record, as a [snapshot group](group-snapshot-loses-name.md) now does.

## A migration's commit

**Symptom.** In seed 273283182612, the commit of a migration stayed pending with "has not stopped volume yet". The volume was healthy.

**Cause.** The old metadata had accepted the commit of a migration to a third node. The manager then met the newer history, and its recovery restored the record of an earlier migration, which was still forwarding.
A repeated request is not executed again, and `get_commit_outcome` takes any active migration for its own. A temporary log line confirmed that it kept giving this answer. By reading, a new request commits or aborts the restored migration.

**Proposed fix, not tried.** Fail the outcome if the active migration is still forwarding, since an accepted commit has left that state.
