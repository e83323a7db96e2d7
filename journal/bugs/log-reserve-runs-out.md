# On full disks, the log's reserve ran out and every read failed

## Symptom

A model that tested the store, and did not write the code, kept three disks full with another program. Reads failed after the
second deletion among 168 snapshots, after 3,971 trims and a restart, and after one restart with 720 snapshots.

## Cause

The reserve was a fixed 48 KiB for every kind of record. Each commit logs the volume's whole record, with its snapshot list.
Once the reserve was gone, neither a fence nor an open could be logged, and a blocked catalog change stopped every read.

## Fix

`log/reserve.rs` sizes the reserve for at least 20 record copies, and divides it. Below a half, the controller refuses trims and
starts no intent. Below a quarter, the store keeps a record copy in memory, and mutations wait before they reach the log.

No mutation passes a pending record copy. Otherwise a member could acknowledge trims without the record of another's eviction,
and a recovery of the metadata could take the evicted one for current. Logging only the difference between two copies would
make the reserve last longer, but needs a new store format.

## Tests

`snapshot_deletions_on_full_disks_leave_the_log_space_for_a_restart` and `trims_on_full_disks_leave_the_log_space_for_many_restarts`
in the simulator's scenarios. Without the fix, a deletion and a trim timed out.

On real disks, the reads now succeed in all three cases. The script with trims still reports a failure: trim 2,394 of 20,000 got `ENOSPC`.

## Cost and limits

On a disk without a free byte, trims get half of the reserve instead of all of it, and then `ENOSPC`. A store with hundreds of
snapshots preallocates some MiB. The last quarter is finite too: the test restarts every process 20 times.

## Why trims stay finite (open)

`scripts/known_bugs/trims_fail_on_full_disk.py` takes every free byte before each trim, the released reserve included, and is expected to fail. Only a checkpoint
empties the log, and it needs new pages before it frees any. These options were compared on paper, and none was built:

| Option | Why not |
|---|---|
| Keep the space of a checkpoint allocated | Long trims can rewrite the whole index. That doubles the metadata, beyond its bound of 0.5%. |
| Release the disk's reserve in small steps, each just before a write | It gives more trims, but still a finite number, because the other program takes what each checkpoint frees. |
| Free a trimmed slot before the checkpoint, and extend the log with it | It races with the other program, and needs an index lookup and a wait for readers in each trim. |
