# Damage on two members stopped a takeover

**Found by** the simulator: seeds 475174270717 and 475174335195 on commit 8ed28fd, and 854935728031, 854935772149, 854935909854
and 854935916000 on e1a65b4.

**Symptom.** Each of two members had blocks that the other could not read, and they differed by unacknowledged writes. The volume
stayed unavailable and asked for a salvage, although only those blocks were damaged. Two seeds looked like a takeover without an
end, because their deadline fell into a retry.

**Cause.** A copy [stops before a lost mark replaces data](bug-takeover-destroys-flushed-version.md), and its target is left out.
Once that had happened to every member, the selection took the highest position of each shard, with ties decided by disk id. That
could name both members, although one sufficed, and neither could be overwritten.

**Fix.** Instead of such a set, the takeover selects one member that lacks no acknowledged write in any shard, or only writes
that this controller still keeps. It then copies nothing. The others are evicted and kept, like any replica with versions that the
members cannot read.

**Rejected.** Merging the members block by block would also need rules for snapshots that only one has.

**Test.** `takeover_serves_from_one_member_if_each_has_blocks_that_the_other_cannot_read` failed without the fix. With the two
disks exchanged it passed, because the tie then favours the right member.

**Cost.** The volume serves from one copy until a replacement is built or an operator acts.

**Limit.** If each member has the latest writes of another shard, and neither proves its continuity to a new controller, either
may be an old image. The volume then still waits for a salvage, since both choices could lose flushed writes.
