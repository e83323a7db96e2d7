# One compare-and-copy loop for rebuild, reconciliation, verification and scrub

## Problem

A returning replica must copy only what differs, snapshots and trims included, undo writes that the
volume never committed, and resume after an interruption, all under live writes. A takeover has the
same problem with no live writes, and verification and scrub have it with no expected differences.

## Options

| Option | Why not |
|---|---|
| A dirty bitmap in the controller | Lost with the controller, and blind to what the replica lost in a power failure. |
| Replay of the source's log | The log must be kept for as long as a replica may be away, and it cannot undo a tail. |
| A Merkle tree | Each write updates a path, or the tree is stale when it is needed. It also depends on when garbage collection ran. |
| Change stamps to find candidate ranges, then a comparison of checksums | Chosen. |

Data flows through the controller. That costs a second network hop. In exchange the copy is ordered
with the live writes on one connection, and replicas need no credentials for each other.

A chunk is finished only when a scan of both sides, at the same point of the sequence, finds no
difference. So a race between a copy and a live write need not be prevented, only be harmless: the
next scan finds what it left. The second scan reads index pages only.

## Mistakes found on paper, before the code ran

1. **Stamping only what was copied.** A block is A, then B, then A again. Replica T left before
   both writes, so its rebuild finds the block equal and copies nothing. Replica U left in between
   with B. If U is later rebuilt from T, neither has a stamp above U's position, and U keeps B. Write
   and then trim gives this pattern in practice. Now every *compared* range is stamped.
2. **Dropping a trim marker that hides another trim marker.** With data in generation 1 and markers
   in 2 and 3, one replica collects marker 3 as redundant and another does not. Deleting snapshot 2
   then leaves marker 2 on the first and marker 3 on the second: equal bytes, unequal scans. The
   canonical form now keeps a visible marker whenever any data below it is kept, which does not
   depend on when collection ran.
3. **A live trim during a copy.** The target lacks the snapshot's version, so it may discard the
   trim marker as hiding nothing. The copied version then appears in the head. A trim now cancels all
   pending copies of its blocks, and the next round sends the version and the marker in one repair.
4. **An uncommitted snapshot on the target.** Its later writes are in a generation above the volume's
   head, so no scan lists them, and they would appear at the next snapshot. The volume now raises
   its head to the target's before the rebuild, which makes them visible and therefore removed.
5. **Keeping the target's own history during a rebuild.** Copies are stamped with the source's
   sequence, which can be below the end of the target's uncommitted tail. A second source that shares
   that tail would then skip the copied ranges. The history is now cut to the common point first.
6. **Marking a block as lost as soon as the source cannot read it.** A transient EIO would become
   permanent loss. The rebuild now tries every member, for 30 s, and then marks only the target; the
   scrub repairs the mark if the source recovers.

## A target whose store does not open

A rebuild asked each target to discard a damaged store in its first `Open`. With both manifest copies truncated on the target,
and one block damaged on both members, that erased the only intact copy. The first open now discards nothing. After a refusal
for damage, the erasure guard reads the members, as it does for a stale replica on a full disk.

The cost is time at reduced redundancy: the check reads every member before the copy starts. If the members have lost
a block, the store is kept, and the volume stays degraded until that block is written again or the replica is replaced. Renaming the
directory would let the rebuild start at once, but needs twice the space, and a rule for deleting the old one.

A takeover also replaced the damaged store of a member that it needs for another shard, without a check.

| Option | Result |
|---|---|
| Use that member only as a source, and then evict it | Needs a healthy set for each shard, and fails if every replica has a damaged store. |
| Rename the directory | As above, and a replica of release 0.3.0 would still erase it. |
| Read one current source of that shard first | Chosen. The volume is unavailable for that read, which the copy that follows repeats anyway. |

If no single source is intact, the volume waits for a salvage, which accepts the erasure. The check does not combine two sources
with different bad blocks.

## An unreadable block in a takeover

A takeover retried an unreadable version of its source for 30 s, which is also the I/O timeout. After a power loss on every
member, two intact replicas that lack that version cannot prove that it was never flushed. I first meant to drop the source
in favour of two others. With two old images, that serves old data although a current copy exists, so the block is still marked
as lost. A takeover now waits 2 s for that. The source keeps its copy, and the mark has its checksum, so a repair
undoes the mark after a longer transient error.

## A lost version that the target has

Replica A has the only current copy of a block, and it is damaged. B is rebuilt from A, and marks the block as lost. A dies, and
stale C returns with the block intact. The mark was a change after C's position, so the rebuild copied it over C's data.

| Option | Result |
|---|---|
| Compare the mark's stamp with the target's position | A stamp belongs to a range, and is that of the repair, not of the write. |
| Report the mark as corrupt data with its checksum | No new type, but an older controller would leave a target's different data in place. |
| A new content, `LostData`, with the checksum | Chosen. An index row already has the field, and an older peer closes the link instead of misreading it. |

A target whose version has that checksum keeps it. The check that ends the rebuild then reads everything, and repairs the members.
Marks that were written earlier have no checksum, and neither have those for a version that a lost range could hide.

The erasure guard had the same gap: a mark on every member is no mismatch, so its check passed. It now counts as unreadable data.
