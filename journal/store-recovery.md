# The store's log and recovery

## Problem

A batch's data and its log record are written at once and persist in any order. Recovery must keep a
gap-free prefix, and must not take damage to flushed data for a torn tail: that would silently roll a
replica back.

## Decisions

**The durable marker is in a superblock, not in the log.** Markers in the log disappear with a truncated
log, and finding one behind a damaged record needs a search for record boundaries. A marker in the log's
first sector would add a page to every flush. The superblock is a separate one-sector file. At first it
was written after each sync, and synced only at checkpoints, on `SyncAll` and every two seconds, to keep a
second sync out of every flush. [The simulator](simulator.md) turned that gap into a stale read, so each
flush now syncs the marker too.

**The superblock also commits checkpoints.** With two manifests and "the newest valid one wins", a damaged
manifest would select the older one, whose slots are already reused.

**Records are chained by checksum.** Log files can then be rewritten in place, which on tmpfs avoids
first-touch pages. The chain alone is not enough. If a controller repeats a torn write, the new record is
identical, and the stale records behind it join the chain again. So recovery durably writes an `Open`
record at the tear before it reports a position.

**One sync at a time.** Linux reports a write-back error to only one of two concurrent syncs. Compaction
therefore sends its segments through the log's sync. Recovery drops the page cache of the log and of the
data that it verifies, because a process can die between a failed sync and any record of it.

**Background work is `async` code that the store polls itself.** Recovery, merges and clones have dozens of
I/O steps each, and read as straight-line functions. The write path uses no future. The costs are that a
store is not `Send`, and one allocation for each read.

## What the tests found

The model test completes disk requests in random order, and injects a crash, power loss or EIO at each
step of one workload and at random steps of 100 more (`PIPEVOL_STORE_SEEDS` raises that).

- **Compaction copied a slot whose write was still in flight** (seed 8). The checkpoint waited for the log
  only before its commit, not before its merge. The copy held old bytes under the new checksum.
- **A clone contained a repair that arrived after it** (seed 88). Later writes cannot reach a snapshot, but a
  repair can. Repairs now wait for an unfinished clone, as catalog changes already did.
- `SyncAll` only wrote the marker. After a power loss, a deleted log then opened as an older store.

## Format 3

The store serialized the protocol's types, so removing one field from a message would have changed the format. It now has
its own (`stored/`). A rewrite of each store at the upgrade was not needed: every envelope names its version, so old and new
structures share a store, and index files stay shared with clones. The first superblock write is the only step that the old
release can notice. Before it, that release takes the new `Open` record for a torn tail.

## What a review of format 5 found

A model that had not written the code read it, and found four faults that no test could see.

| Fault | Why the tests missed it | Fix |
|---|---|---|
| A disk ran on another host, crashed and returned. The old witness was below the store, which counted as proof. | The simulator clears the witnesses of a disk that leaves. | The superblock and the witness share a random id. Binding it to the incarnation was rejected: a crash between the two updates would fail an export for nothing. |
| An outage that ended during the journal scan's last sleep made a whole segment bad. | Only outages of 0.3 and 60 s were tried. | A probe precedes each retry. The test tries every length to 2.5 s. |
| One unreadable sector failed every open, because ext4 reads a block before a partial write. | The memory disk had no lasting bad sector. | It has now. Superblocks and manifests are whole blocks, and recovery overwrites a bad log sector from its copy. |
| Both superblocks were in flight at once. | The same | They take turns. |

The same sector of both log copies can still be in flight at once. A device that leaves both unreadable breaks the assumption of
atomic sectors, and loses that replica.
