# Recovery mode

## Problem

[The takeover judged old metadata](old-metadata.md), with a counter, a 4 s timer and an override of the
compare-and-swap. Four scripts broke it on real processes: replicas that stayed different, stale reads from a
healthy volume, a takeover that never committed, and a volume lost with its record. Each is now a test in
`end_to_end/recovery.rs` that fails on release 0.1.0 with that symptom.

## The rule

Two successive healthy sets share a member, which stores the later membership before any further write. So if
every member of the newest known set reports its data and nothing later, nothing later has served, except after a
salvage. The manager then rewrites the record by itself. Everything else needs an operator.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| A member reports no store | Count it as having reported. With one member evicted while down and the others drained, that promotes the stale one. | It is missing. A deleted replica leaves a marker with the membership, which names the disks to wait for. |
| An unlisted node contradicts a record | Always stop the volume: any node could stall any volume. Never: after `attach --force`, the only evidence can be on the second controller node. | It stops the volume only if it knows the random id of one of its epochs. Other claims are reported, and their store is kept. |
| Old metadata has started a takeover before the evidence arrives | Call that a fork. It is the usual order after a reboot, so most recoveries would need an operator. | Compare only the commits under which a write was acknowledged. The rewrite's history includes the other stamps. |
| Where a serving controller commits meanwhile | In the volume's record, which cannot name a disk without a record | In the recovery's own record |
| Which description is newest | The highest version. Requests to the old metadata raise its counter too. | The latest serving commit, then the version |
| Pending requests in a backup | Cancel them, as before. A revert can be half done. | Keep those of the newest description. The stores' record of completion prevents a repeat. |
| A volume with a deletion marker and leftover stores | Delete them, on one node's word | Remove the record, and leave orphans |
| What `recover` accepts | Whatever holds when the request arrives | The digest of the plan that was shown |

Heartbeats carry only versions. Markers travel when they change, and a copy while the manager asks for it.

## Counterexamples and wrong guesses

- My first version cleared the history whenever a node was unreported, so that it would be rebuilt on its
  return. But a salvage after the backup can put the only current data on a non-member. All members then report,
  the plan shows no loss, and that node is overwritten. The history is now cleared only if the operator accepts
  losses, and `--skip-losses` never does.
- A fence on a returning replica of another history counted as a successor, so the serving controller could no
  longer evict. Only a stamp that may descend from its membership counts now.
- The takeover that never committed had a second cause. A controller that took over from itself waited for a dead
  member when the others had rebooted, although it knew that they lacked nothing. `recover` succeeded, and the
  volume stayed unavailable.
- I expected to delete the naming of unlisted snapshots. A salvage can bring back a deleted one, and a store of
  release 0.1.0 has no description, so it stays.
- The warm-up was 2 s, and a node's request to a dead leader takes 3 s to time out. That explains the refused
  `volume clone`. It is now 4 s, ignores managers so that it usually ends early, and a clone waits for its
  source before it chooses a controller.
- A stale replica is now removed only after its controller has checked a member. Queued behind the 20,000
  repairs that follow a leader change, that step failed the scale test, so it runs at once.
- A salvage can give a snapshot other contents while a clone of it has stores from the earlier attempt. I found
  no seed for it. A salvage now cancels the unfinished clones.

## Checks

`PIPEVOL_SEED_COUNT=200 cargo test -p pipevol-simulator metadata_from_any` replaces the metadata twice for each
seed, with a backup, a plain copy or nothing. Each rule was also disabled in turn:

| Disabled rule | Failing tests |
|---|---|
| Wait for every member | 13 |
| Markers of deleted replicas | 2 |
| Exclude a successor before a commit | 1 |
| Trust a node that knows an epoch's id | 1 |
| Distrust any other unlisted node | 1 |
| Warm-up | 0, so it got a test |

With `PIPEVOL_SERVER_COUNT=400`, the scale test also restores and recovers 8,000 volumes, which writes 18 MiB.

## Second pass

A reading of the first version against "one node cannot stall other volumes" left five holes.

| Hole | Change |
|---|---|
| A node that once held a volume knew an epoch's id, so it could stop that volume. A listed node could invent settings. | Managers add an HMAC to each membership and description, with a key derived from the CA's. It replaced 60 lines that checked a description for plausibility, and the rule about epoch ids. |
| With one node down, every new leader delayed takeovers by 4 s. | A standby that saw each transaction arrive knows that the store was not replaced. Other leaders release each volume when its own nodes have reported. |
| A copy of a disk served links until a manager first answered. | A node serves only the disks that a manager has assigned to its credential, and stores that list. |
| Restored metadata forgot revocations. | Nodes store them, with an HMAC, and report them. |
| A member could report, fail, and then be omitted by the takeover, although it alone knew of the last eviction. | The model check found this. The first takeover after a recovery waits for every replica that reported. |

The same change gave the membership its own key, so a commit no longer rewrites the snapshot list.

## What remains

Until a volume's first takeover after the upgrade, an unmarked copy of the metadata is exposed only by a fence.
