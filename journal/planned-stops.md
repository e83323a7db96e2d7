# Planned stops

## `node check-stop`

The runbook told the operator to wait until every volume is healthy. In a fleet that is rarely true, and it is too weak for a volume with two replicas.
The verdict uses the manager's one count of confirmed copies. A member that the manager cannot confirm counts on the unsafe side both ways: it is no
remaining copy, and stopping it counts as a loss. The verdict reserves nothing. A lock would need an owner and an expiry, and belongs to `cluster restart`.

## A replica leaves first

At SIGTERM a replica closed its links. Every request of its volumes then waited for a ping of the survivors and for a commit, or for the replica's return.

| Option | Result |
|---|---|
| The node tells the manager, which gives the controllers a directive | Not built. It adds two trips through the manager, and an old controller would refuse the directive. |
| The replica announces the stop on its link, and serves until the controller closes that | Chosen. The eviction is the ordinary one. Requests need both sets until it is committed, and the replica still answers. |

The rules of a disconnect apply, and not those of a slow member: the replica stops whatever the controller decides, so a refusal would keep no copy. The
controller closes the link at once where waiting gains nothing, which is for an idle shard, a target and the last member. An idle volume thus still
keeps a member that restarts within a second. Without a manager, the replica stops after 2 s.

In the simulator (`planned_stops.rs`), a commit takes 200 ms and the node starts again at once:

| Link | Longest request |
|---|---|
| Protocol 5, which has no announcement | 25.4 ms, until the next dial |
| Protocol 6 | 0.9 ms |

The cost is that a member of an active volume is now evicted and rebuilt even if it could have returned before the commit. A request that arrives at an idle
volume during the stop still waits for the eviction.

## The takeover's decision

Live migration adds cases to the takeover, whose decision was interleaved with its effects in one method. `decide_takeover` in `volume/verdict.rs` now maps
evidence to a verdict, and `takeover.rs` executes that. The inspection of damaged stores and the last commit, which fails an export, are still steps of `takeover.rs`.

Both versions ran seeds 77,000,000,000 to 77,000,003,999, with 12,415 takeovers and 96 salvages. Their summaries were identical: 90,753,129 events, 1,331,725
successful requests and the counts of 114 rare paths. No seed refuted a recorded loss, so only scripted tests cover that verdict.

## What remains

`node restart`, the controller's handover, `cluster restart` and live migration are not started.
