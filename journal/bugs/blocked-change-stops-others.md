# A write or a repair that waited for space stopped the operations that free some

## Symptom

A model that tested the core, and did not write the code, filled disks with another program. With a write in flight, the drain of
the full node had not ended after 60 s. After the read of one bad block, a trim failed with `EIO`, and a snapshot deletion hung.

## Cause

A store's scans and later changes wait for its first change that lacks space. Only a trim behind a *write* started the epoch
that drops it.

## Fix

- A store reports that a change is blocked, whatever its kind. After 3 s, a new epoch drops it.
- A member without space gets no repair, which would only block again in that epoch. A scrub starts when it has space.

Without a waiting trim, the epoch does not start while a member has an unacknowledged write and no space to undo it. My first
version lacked that condition, and so could have evicted that member for nothing.

## Tests

`write_that_waits_for_space_does_not_stop_a_drain` and `bad_block_on_a_full_disk_blocks_no_trim_and_is_repaired_later` in the
simulator's scenarios. Without the fix, the drain and the trim timed out.

## Cost and limits

Writes fail after 3 s where they used to wait for the I/O timeout. A bad block stays unrepaired while its disk has under 3 MiB free.

Still open: [a trim evicts a member](trim-evicts-full-members.md) that has stored an overwrite, if another program has then taken all of its space.
