# One truncated copy of a log kept a volume on full disks from opening

## Symptom

A model that tested the documented limits, and did not write the code, truncated one copy of one replica's log on a full disk, and
rebooted every host. Reads failed at the timeout, although two replicas were intact.

## Cause

An open appends to both copies, and the truncated one had lost its preallocated space. After a reboot, a takeover waits for every member.

## Fix

If only one copy has no reserve at an open, a write to it that gets `ENOSPC` is skipped, until its next allocation succeeds. The
store then has what it had before, one intact copy, and asks for the checkpoint that replaces both. It takes no mutation
meanwhile, because the log's free space is that of the smaller copy. Leaving the member out of the takeover would be simpler,
but it may have the latest writes.

## Test

`member_that_has_lost_one_log_copy_opens_on_a_full_disk` in the simulator's scenarios. Its first version passed without the fix:
the simulated disk keeps the preallocated space of a truncated file. It now deletes the file, and without the fix the volume stays
unavailable. The progress checker used to free
space for a store with one damaged copy, and now does so only for two.

## Limits

A store that has lost the space of both copies, or of an acknowledged write's slots, still needs free space to open.
