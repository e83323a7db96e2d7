# Concurrent writes took a disk's last byte

## Symptom

A model that tested the store, and did not write the code, wrote to 16 volumes on a disk with 191 MiB free, which stalled once for
1 s. Free space reached 0, and 76 to 98 writes got `EIO` instead of `ENOSPC`. A trim of 250 MiB succeeded, and freed nothing.

## Cause

Each store subtracted only its own growth from the free space, so each could use the whole margin. Nothing stopped the writes in
flight at any level. Freeing a slot takes a checkpoint, which then had no space.

## Fix

- The stores of a disk share one budget (`space/budget.rs`). Growth is charged before its write starts, and stays charged until a
  measurement that started after its completion. Subtracting only the writes in flight would forget them when a stall ends.
- A client write that would take the last 24 MiB waits before it gets a slot. It is then not in the log, so a checkpoint can pass it.
- After 3 s, a new epoch fails the waiting writes with `ENOSPC`. Before, only a trim on the same volume did that.
- A takeover on full disks fails the unacknowledged writes instead of repeating them, since repeated ones cannot be dropped.

My first version charged preallocated slots again when they were written. An existing test showed a store that was full too early.

## Test

`writes_in_flight_on_many_volumes_leave_the_space_that_a_trim_needs` in the simulator's scenarios. Without the fix, it failed
because the disk had less than 1 MiB left. In the original case, 150 writes got `ENOSPC`, none `EIO`, and the trim freed its space.
`takeover_repeats_no_unacknowledged_write_on_full_disks` failed without the last rule.

## Cost and limits

A write in flight can fail while 24 MiB are free. A store with growth updates two shared counters for each group of writes; I did
not measure that. The disk's journal and index pages are seen only by the next measurement. Acknowledged writes that a takeover
restores after a power loss are never dropped: they wait until the disk has 24 MiB, and that volume's trims with them.
