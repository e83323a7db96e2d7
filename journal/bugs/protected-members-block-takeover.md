# Damage on two members stopped a takeover

**Found by** the simulator: seeds 475174270717 and 475174335195 on commit 8ed28fd, and 854935728031, 854935772149, 854935909854
and 854935916000 on e1a65b4.

**Symptom.** Each of two members had blocks that the other could not read, and they differed by unacknowledged writes. The volume
stayed unavailable and asked for a salvage, although only those blocks were damaged. Two seeds looked like a takeover without an
end, because their deadline fell into a retry.

**Cause.** A copy [stops before a lost mark replaces data](takeover-destroys-flushed-version.md), and its target is left out.
Once that had happened to every member, the selection took the highest position of each shard, with ties decided by disk id. That
could name both members, although one sufficed, and neither could be overwritten.

**Fix.** Instead of such a set, the takeover selects one member that lacks no acknowledged write in any shard, or only writes
that this controller still keeps. It then copies nothing. The others are evicted and kept, like any replica with versions that the
members cannot read.

**Rejected.** Merging the members block by block would also need rules for snapshots that only one has.

**Test.** `takeover_serves_from_one_member_if_each_has_blocks_that_the_other_cannot_read` failed without the fix. With the two
disks exchanged it passed, because the tie then favours the right member.

That test later failed for 7 of 40 seeds, with a healthy volume. The test was wrong. It paused the manager, so the dead controller's proposal to evict the paused member could reach the next manager before the takeover, as the trace of seed 4 shows.
The takeover then had one member, and never met the case. The test now kills the manager. It passes 40 of 40 seeds, runs 12, and still fails without the fix.

**Cost.** The volume serves from one copy until a replacement is built or an operator acts.

## What remains

After a power loss, each of two members can have the latest writes of another shard, with damage in both tails. Five fresh seeds
(305720721256 on a working copy, 276654518443 on 81d9382, 394424735441 on 2ec9230, 886471601137 on ce24672 and 540242709149 on 643f3c7) reached this.
In the last, one member's damage was in its index, and made 255 blocks of its shard unreadable.
Neither member proves its continuity, so leaving one out could lose flushed writes
if the other is an old image. A copy in either direction would replace what may be the last flushed version of a block. The volume
waits for a salvage, and nothing is erased.

A fix needs a third store into which each shard is copied from another source, or a healthy set for each shard. Neither was
attempted. `volume_serves_after_a_power_loss_if_each_member_has_a_damaged_last_write_of_another_shard` is expected to fail.

The case needs at least two shards. Since 0.6.0, a new volume has one unless it asks for more.
