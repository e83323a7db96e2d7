# Exact evidence of old metadata

> **Superseded.** [Recovery mode](recovery-mode.md) replaced the counter, and the takeover no longer judges old metadata.

## Problem

The metadata decides which replicas are current and which requests are pending. An old copy of it can
promote a stale replica, or repeat a revert. The [first design](recovery-limits.md) inferred a rollback from
positions and rebuild markers, to avoid a change of the store format. That was the wrong saving:

- The signs also arose with current metadata. That caused two hangs and a needless `EIO`, and each fix added
  an exception to the rule.
- Failing the pending reverts on such a sign (18b12bb) gave wrong reads in 5 of 50,000 seeds.
- The signs missed real rollbacks. They never compared members with each other, and expired after one epoch.

## Options

| Option | Result |
|---|---|
| Infer from positions (df6984b) | Neither sound nor complete, as above |
| Each node remembers a revision of the whole metadata store | Not built. The restored store's revision grows past it, and the first node to register may be the one that saw nothing. |
| Replicas store the membership's revision | Not built. Each takeover commit raises the old record's revision, which erases the evidence. |
| Replicas store a counter of healthy-set changes | Chosen. It is written only after a commit, so a higher one is proof, and no takeover raises it before it has read the replicas. |

The counter travels in the lineage, which rebuilds and takeovers already copy. It costs one log operation for
each eviction or join, and no sync. The simulator now fails any run that marks current metadata as old.

## Repeated requests

| Option | Result |
|---|---|
| A shard skips an intent that it has applied | Rejected. An interrupted snapshot must be cut again on every shard, and a takeover can repeat earlier writes after a revert. |
| Record the completion on the replicas after the commit | Rejected. A new export can write before the record exists. |
| Record it after every shard has synced the cut, and before the commit | Chosen. If the metadata ever had the completion, every shard has the record. |

The request takes one more sync, during which tenants' writes continue. About 7% of random seeds reach a
takeover that finds the record and commits it. A salvage needed no record: the manager now keeps the request
only in memory.

## Found by reading

The first version passed 70,000 seeds. A second model then read it, and described eleven sequences. Random
seeds never replace the metadata, so the main ones became scripted scenarios.

- I had exempted clones, because repeating one leaves an existing store alone. But it creates a new store on a
  disk that the clone has left, and that store outranks the real ones.
- One damaged block let a takeover prefer two members that had been evicted since the copy.
- A disk that was marked as lost in a backup, and had returned since, was not waited for.
- A replica that was placed after the copy was ignored even when its node reported it. A takeover now opens it.

A third model read that fix, and found a new hole: after a restore, any replica node could report a store,
claim the highest position and receive the volume. An unlisted store is now only evidence. It can stop a
takeover, and only an operator's salvage adopts it. That also made it safe to open such stores in every
takeover, which exposes an unmarked copy whose listed replicas have all left the volume.

A fourth reading found two faults in that. A tombstone in the backup hid a replica that had been placed again.
And an orphan that returned after a salvage stopped the next takeover, whose advice would have erased every
write since. A marked record now ignores tombstones, and a serving volume records its orphans as obsolete.

The [independent check](promise-check.md) then got stale data in one of four runs on real processes: the
takeover finished 1.1 s after the election, while the nodes with the orphans were in their registration backoff.
No takeover now omits a member in a leader's first 4 s. That delays a failover only if the leader changed too.

Its run on a 32-core VM found two more. A pending clone was placed only on its source's present members, which
dropped the clone's last current replica. And a tombstone in an unmarked copy blocked every commit of a running
controller.

My own scenario found another: a controller that saw old metadata within 1 s of its last commit skipped the
correction, and on an idle volume never made it.

One expectation of mine was wrong. With every listed member empty and a complete replica elsewhere, the
volume stays unavailable. That replica could be an evicted one, so the choice is left to `volume salvage`.

## Conclusion

This design was replaced by [recovery mode](recovery-mode.md). A restored counter catches up, an epoch number
was issued twice, and a takeover cannot know which nodes to wait for. Only the record of completed requests remains.
