# Local index damage

## Problem

Any bad index object failed the whole store. One flipped bit in a different page of each replica lost the
volume, and the rebuild erased two copies on the way. A page maps about 1 MiB, so that is all it should cost.

## Who declares a loss

These options were compared on paper. Only the last was built.

| Option | Why not |
|---|---|
| The query that meets the object logs the loss | A running checkpoint may already have merged that page from a cached copy. After a repair has cleared the range, the commit brings back versions that no scan showed. |
| No log record: the loss is derived at each read, and a checkpoint writes it to the manifest | The manifest describes the store when the memtable froze. A repair in the newer memtable would count as made after the loss. |
| Replace each block by a `Lost` version | A sparse page or a descriptor can span 2^30 blocks, and the generations are unknown. |
| **Queries derive it, and only a checkpoint logs it** | Chosen. Queries change nothing and never wait for a retry. The merge reads through the cache, so rewriting a page from a cached copy needs no code of its own. |

Until that checkpoint commits, a scan is *provisional*, and the controller waits for it for up to 30 s.

## What may stay

A version in an older layer than the bad object may have been replaced, so it is dropped. A delta page can span
its whole partition, but the delta's Bloom filter clears most of the base's blocks, and those stay.

A version in a newer layer was written at the head, so no missing one can hide it. The exception is a repair of
a snapshot's version. If the head's version of that block is then lost, the head would read the snapshot's data.
The memtable lists such versions, and a loss marks them `Lost`.

The same can happen in the other order: the controller scans, the store loses a page, and the repair or the
removal of a lost range arrives afterwards. A scan therefore returns a token, and the store ignores a repair with
an old one. The damage count cannot serve as that token, because it is reset.

## Trims

A trim of a lost range must give the head zeros while a snapshot still reads `Lost`. One `Zero` version for each
block is unbounded, so a long trim adds its generation to the range. The model test rejected two rules for which
`Zero` versions are then canonical, because with both a scan depended on when garbage was collected:

1. *Every one that a view sees.* A long trim adds a `Zero` to a block that has only garbage.
2. *Every one that is not in a trimmed generation.* An uncollected newer `Zero` hides it after its snapshot is deleted.

The rule is now: those seen by a view that would otherwise read `Lost`.

## Space

The slots of a lost page are unknown. The checkpoint that drops it walks the whole new index and writes every
bitmap again, which also repairs a bad bitmap. That reads 0.4% of the data, and has not been timed on a large store.

## Read errors

A sector is given up after ten failed reads, each after a successful read of the superblock. With random errors at
rate p that has probability (p(1-p))^10, at most 2^-20. Only device errors count: with no descriptors left, the
index cannot be opened while the disk is fine. The store [retains such a page](bugs/index-read-error-becomes-loss.md), in case the errors end.

## Changes to the controller

- An interrupted rebuild forgot that its target was an exact prefix, and then erased the only copy of a lost
  range. The rebuild marker now records whether the target has diverged.
- A target's own lost range kept its old, lower stamp, so a staler replica could have "restored" it.
- A rebuild never listed a lost range whose stamp the target had reached, so the source was not repaired from it.
- A range that was rewritten in full stayed lost, and `volume verify` failed for good.
- One failed read on the departing replica was enough to erase it. Unreadable data now needs three checks.

## Tests

`tests/index_damage.rs` damages random index pages under a random workload, with power loss during the checkpoints that
follow. It checks each read against an undamaged model, each stamp against that model's history, and that all space returns.
It found that an empty index file was never removed (seed 2974). Of six deliberate bugs, one passed at first: a stamp that
ignored the older runs. It now has its own test.

The simulator found that a scrub which used a cached copy counted as a successful check. The other replica was erased
before the page had been rewritten. Such a scan is now provisional too.

## Limits

A stale replica below the stamp, or with a tail that the volume never committed, cannot tell which of its blocks
are current. Its rebuild erases its versions in that range.
