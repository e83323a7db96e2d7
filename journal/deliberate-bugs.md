# Showing that the checkers can fail

## Problem

A simulator that finds nothing may have checkers that check nothing.

| Option | Why not |
|---|---|
| A feature flag or a run-time switch for each bug | The bugs would be in the product's source. |
| Patch files | They break when a nearby line changes. |
| One search and replacement for each bug, in a scratch copy | Chosen: `scripts/check-mutations`. It fails if a pattern does not match exactly once. |

## Results

Any change to the product or the simulator changes which seed is first. The first five rows and the
last three are from two commits. Seeds 379 and 686 are close to the script's limit of 1,000, so a
change could move either beyond it. The remedy is then a workload that reaches the bug sooner.

| Bug | Seed | Checker | Evidence |
|---|---|---|---|
| Acknowledge after two of three replicas | 0 | Acknowledgement | A write succeeded before a member reported it |
| Skip a sync (only the first dirty file is synced) | 1 | Identity | `verify` found 10 mismatches |
| Apply in arrival order | 2 | Identity | A block of a snapshot differed between two members |
| Read from a rebuilding replica | 0 | Staleness | A read was sent to a stale replica |
| Evict before the commit | 0 | Acknowledgement | A trim succeeded without a committed member |
| Read without a lease | 33 | Staleness | A deposed controller answered a read that was sent after the takeover |
| Trust a restarted replica | 686 | History | A read returned a stale write |
| Reuse a slot too early | 379 | Acknowledgement | After power loss, a copy of a member's disk had other bytes in a block |

## A false result

The first run printed "8 of 8 caught". Three of those were one real bug (a clone after a salvage),
which failed seed 2 with or without a mutation. The script now also runs the catching seed on the
unmutated build, and stops if it fails there.

## A weak workload

With that bug fixed, reading without a lease survived 85 s of CPU time. The likely cause was that a
deposed controller's queues were full of stalled writes, so it got no read after the takeover, and that
most partitions ended before the takeover did. Each round now sends a read to every deposed
controller, and half of the forced takeovers keep their fault for 3 s more.

## A later run

After further changes, random seeds caught seven bugs, at seeds 0 to 375. They no longer caught trusting a
restarted replica, even in 6,764 seeds. Two scripted scenarios do: the replica that kept only a later
write, and the old image that starts first. The script now runs the scenarios when 500 seeds find nothing.

That bug needs three faults at once: a replica loses power, the controller dies, and the other members
stay away for over 2 s. One fault kind now does all three, and 10 of the first 500 seeds catch the bug.

Marking intact blocks as lost in a rebuild's last round was tried as a ninth bug. It has no effect,
because earlier rounds have already copied them.

## Twenty bugs

With the disk journal, random seeds caught all twenty, in 5 minutes on a busy 32-core VM. The script stops at seed 4,999.

| Bug | Seed | Checker |
|---|---|---|
| `acknowledge-two-of-three` | 0 | Acknowledgement |
| `apply-in-arrival-order` | 3 | History |
| `read-from-rebuilding-replica` | 0 | Staleness |
| `read-without-confirmation` | 9 | Staleness |
| `accept-earlier-ping` | 2494 | Acknowledgement |
| `evict-before-commit` | 0 | Acknowledgement |
| `trust-restarted-replica` | 18 | History |
| `skip-sync` | 0 | Identity |
| `skip-journal-sync` | 0 | Acknowledgement |
| `trust-failed-journal-sync` | 311 | Identity |
| `reuse-slot-too-early` | 13 | Identity |
| `epoch-without-random-id` | 38 | Acknowledgement |
| `skip-write-fence` | 2 | History |
| `index-damage-loses-store` | 8 | Identity |
| `retain-no-writes` | 17 | Revocation |
| `skip-revocation` | 710 | History |
| `evict-sole-durable-member` | 3404 | Revocation |
| `ignore-durable-witness` | 1060 | History |
| `ignore-min-replicas` | 1 | Acknowledgement |
| `erase-on-trust` | 297 | Erasure |

`accept-earlier-ping` and `evict-sole-durable-member` are rare, so an unrelated change can move either beyond the limit.
That later happened to the first, so it now names the test `answer_to_an_earlier_ping_confirms_no_read`.

## Review of the checkers after release 0.3.0

A model that wrote none of them read every change of the checkers from c797e57 to 2750570. No seed, limit, timing or workload was changed
to hide a failure. Six allowances were wider than their causes, and their author narrowed each:

| Allowance | It also excused |
|---|---|
| An unwritten block | A mismatch in another volume |
| The sync of a deleted segment | Every later eviction of that disk |
| A torn flush | Damage to a marker file, which has no data |
| A write to deallocated space | A write that had failed for another reason |
| A withdrawn `may_lack_writes` | The flag of an earlier epoch |
| A member that is given up for a disk error | The eviction of an intact member in the same commit |

Three are still not exact. A torn flush accepts damage to any block of the store's segments, and `verify` may report as many mismatches as the
volume ever had unwritten blocks, at any offset. Damage to both copies of an obsolete log or manifest excuses the loss of the store.

The allowance for deallocated space is a limit of the product, and not a cause that the design accepts: reads should work on full disks. The
runbook states it. The promise check's change, 87724c4, permits no new outcome. Commit 91a47ed lets an export serve when no salvage
ran, and then permits no loss.
