# On exhausted disks, reads waited behind a write, and a trim evicts members

**Found by** the model that wrote the [handling of full disks](../full-disks.md).

Another program takes the last byte of every disk while a write is in flight. Some members have stored it, and others cannot. A new epoch
would undo it, but does not start by itself while a member has no space for that.

## Reads: fixed, with one exception

**Symptom.** A read of that write's blocks failed at the I/O timeout, for as long as the disks stayed full.

**Cause.** A read's result is withheld until every overlapping write is committed, because it may contain one.

**Fix.** The shard repeats such a read on the member that lacks the write, whose store already lets reads pass. It compares the blocks with
its uncommitted mutations. If none matches, they are committed versions, and the read is answered. The reply proves this by its content,
so it does not matter whether the member has meanwhile got space.

**Test.** `read_passes_a_write_that_waits_for_space` (simulator), which timed out without the fix. Of 9,000 random seeds, 299 reached the
new path, and none failed.

**Cost.** One more read and up to 50 ms, only while a member waits for space.

**Open.** A store that was idle has an old figure of its free space, and admits the first few MiB. If every member has, none returns the old
version, and reads of those blocks still wait. `read_passes_a_write_that_every_member_has_admitted` is expected to fail.
A read also waits if the write gives one of its blocks the content that it already has.

## Evictions: open

A trim or a snapshot command starts the new epoch in any case. Undoing an overwrite takes a slot, so a member that has stored one is
evicted. Of 14 simulated distributions of the free space, 8 left one copy. No acknowledged data is lost, and the others rejoin when they
have space. `trim_behind_a_blocked_overwrite_evicts_no_member` is expected to fail.

| Option | Result |
|---|---|
| Let the trim wait too while a member has no space to undo a write | Tried. The trim times out, also where the undo would have needed no slot, so `trim_and_reads_of_its_range_pass_writes_that_wait_for_space` fails. |
| Choose the position that most members have | Not built. It still evicts one member, and two if all three positions differ. |
| Mark the overwritten blocks as lost, and keep the member | Not built. The volume would be `healthy` with one copy of those blocks. |
| Let a store return to the replaced slot | Not built, and the next thing to try. The store would have to keep that slot until the controller has acknowledged the write. |
