# Second reading of the test changes of 0.6.0

This continues [the earlier reading](late-test-changes.md). A model that wrote none of the changes read each hunk from 36a77b4 to 74fd6fb that changes or removes a line of a test,
a checker, the simulator's faults and operator, the model or a test script. Every verdict comes from reading, unless it names a run. No change was looser without need.

## Looser

| Change | Verdict |
|---|---|
| 0252ba0 lets the simulator's operator delete orphans | Needed, as [an unknown orphan](bugs/recovery-overwrites-newer-replica.md) now blocks its disk by design. It acts only in the final wait, for a degraded volume with an accepted loss and an allowance for old data. It could hide a store that the recovery should have listed, which is how one such bug was found. `kept_replicas.rs` tests that listing. |
| The promise check, and `replica_of_an_abandoned_history_rejoins_with_identical_data`, accept a loss after a recovery | Needed, as that replica is now kept. The promise check also accepts it after a recovery that gave up nothing, so it would not notice a needless retention. It still checks every read. |
| 1b3c1bf runs `node confirm-host` in the promise check | Needed, and only for a wiped controller. The refusal without it has its own tests. |
| 6849e25 and 036261b wait until the manager sees a node as down | The old tests were wrong: a drain has a target, and a removal is refused, while that node counts as up. The assertions are unchanged, and the first `node remove` of `fleet.rs` still runs at once. |
| 2b4f046 lets a diff list a block whose bytes did not change | Right, and narrow: the checker must have seen two mutations with those bytes in that block. A missing block is still a violation. |
| ef0b503 gives two tests of a forgotten eviction a replica of the previous release | Right, as the current release no longer reaches that state. A new test shows that. The fault now drops only the record copy, and the assertions are unchanged. |
| ef0b503 counts two lost mutations instead of one | Right, but the operator's count now includes an empty trim. |
| `closed_loop_client_gets_polling_and_never_waits` allows 1 s more after a queue shrinks | This follows the design, which remembers the deepest queue for two periods. A client that lowers its depth is batched for that long. |
| 08e4a6d waits for the first takeover before the upgrade test detaches | It avoids a real limit: after an upgrade from 0.1.0 or 0.2.0, an export that is attached before that takeover fails too. That is an error and no wrong data, and no test covers that order now. |
| a19a7b3 tries five disk latencies in an expected failure | Easier to satisfy, as any one may show the known eviction. It keeps the old latency, and is stricter once that bug is fixed. |
| The balancer's tests use higher loads | This follows the new thresholds. The expected moves are unchanged, and two new tests cover the thresholds. |

## As strict, or stricter

| Change | Verdict |
|---|---|
| 1b3c1bf, bf23eb6 and ef0b503 turn five expected failures into tests | Stricter. Two assertions now match "earlier host" instead of the advice, which other tests match. |
| 3dce999 passes the expected failure for a block inside a repaired span | Stricter. A new expected failure covers the repaired block itself. |
| 5a35d0d replaces the script for a removed disk with an end-to-end test | As strict. It keeps the change of mounts and adds `disk add`. Its disk has no volume. |
| 5a4358b waits until a paused node has stopped | Stricter, as the fault has begun when the call returns. |
| fca5eb2 ends a full disk when the disk is replaced | As strict. No checker changed, and they already took that fault for ended. |
| 835f01e also damages the segment's copy of the last flush | As strict. An intact copy there served the right data. |
| d96cfd4 tries 20 crash times instead of 12 | As strict. It keeps the first 12, and still requires its path. |
| `answer_to_an_earlier_ping_confirms_no_read` also runs with one shard | Stricter. |
| The checkers treat `Flushed` as a store's answer, a diff as a read, and a repair by runs of blocks | As strict. |
| Each seed checks all diffs, one in four has mixed versions, and one in two resizes its rings | Stricter. |
| The model gains the removal barrier | As strict. No invariant changed, and the new weakness must have a counterexample. `have_continuity` is the old expression. |
| `scripts/check-mutations` follows the moved code, and gains `accept-earlier-flush` | Each mutation breaks the same rule as before. All 32 patterns match, which was run. The mutations were not. |
| The write batcher's tests halve the allowed batches | Stricter. The rate of 160,000 moved to a test that allows 5,333 batches/s instead of 6,667. |
| b6d9c6c frees unused buffers one at a time in its test, and the copy budget's simulated link gains a delay | As strict. The same two buffers remain, and the old scenarios have no such delay. |
| d3c554a adds a case with a deleted segment | Stricter. |
| Moved helper functions and tests, new fields and new parameters | No expected value changed. |

## The new mechanisms

The same model read these for a lost flush, a stale read or a wrong erasure from plain use or one fault. It found one bug.
Its suspicions are among the [untried leads](untried-leads.md#the-mechanisms-of-060).

| Mechanism | What was checked | Result |
|---|---|---|
| The shared device flush | `ext4_sync_file` and `jbd2_trans_will_send_data_barrier`, in excerpts of several kernel versions | The proxy takes the same path as a file without a new transaction, also without a journal, with `nobarrier` and after a shutdown. A stacked device gets the same flush from either. |
| | Extent conversion, holes and new files, from pipevol's code and knowledge of ext4 | Each changes the recorded layout, and a newly opened file has none. 1cdaceb has closed the gap for a write that extends its file. |
| Overlapping commits | The order of markers, the fallbacks, and the files that each commit syncs | [One commit could rely on the next one's sync](bugs/commit-relies-on-later-sync.md). That is fixed. |
| `Flush` and one shard's round | Late answers, new members, and a read that shares the round | A round closes before its message is sent, and the controller refuses a round that the link has not carried. |
| The growing ring | A crash between a change of the file and of the ring, and a chunk in use | New chunks are zero, and a lease keeps a chunk while any request refers to it. |
| The erasure guard | A removal after one member was read | That needs an unusable disk, whose permit the manager drops at once. |
| A stopping replica | All members stop together | It stays a required member until its eviction is committed, and a stopping member counts as no survivor. |
| The removal barrier | The order of the record copy and the trim, also after a reconnect, and 0.5.0's validation of an empty trim | The copy comes first, and 0.5.0 accepts the trim. |
| Deletion of backups | Pins, roots, overlapping collections, and a repacked object under a restore | A repacked object keeps every block of each root, and a directory target syncs its writes. |

## Later changes

Another model, which wrote none of them, read 9217852 and each later commit that changes a test's or a checker's limits.

| Change | Verdict |
|---|---|
| 9217852 raises the simulator's writeback window from 32 to 1,024 blocks | **Looser.** It changed the workload so that `takeover_keeps_members_whose_disks_are_equally_slow` passed again, and no seed then filled that window. The store's crash tests gained a window of 4 blocks, which is stricter. A third of the seeds now use 32 again. The known issue now gives the limit that the commit measured, which is 1 s and not 2 s. |
| 429a673 spaces the frames in `read_passes_a_write_that_waits_for_space`, and runs 12 seeds | A narrower workload, which the test had relied on by luck. The other case is an open bug with its own expected failure, which still fails. |
| dc57f68 spreads deep read queues over several connections | As strict. The same depth reaches the shards. |
| 2a2ba31 allows 16 concurrent rebuilds instead of 4 in two tests of 100 replicas | This follows the new budget, and 16 is its exact minimum. The manager's tests keep the limit of 4 as a setting. |
| b8ca20a reorders frames through channels instead of a fault, and 789e79e checks `CloneHead` as a read | As strict and stricter. The test still requires the path of a reordered frame. |
| e837393f counts nine lost mutations instead of two | Right: the router now cuts that write into eight. |
| 4222f5a0 no longer expects a controller's restart to ask, or to disconnect | Stricter. |
| e468351d counts the base volume in three tests, and deletes the expected failure of a clone's size | As strict. The test of rebalancing now requires one stored copy of the base for eight moved clones. A base inherits its source's allowances, as any clone does. |
| 53ddd8b4 counts a client that may migrate as remote | Stricter: it must survive its first host. |
| 1e6702bb expects an eviction for pauses of 250 ms, and bounds a paused member's cost by 100 ms instead of 600 | This follows the new rule, and the bound is stricter. A stall of 50 ms must still evict nobody. |
| 1e6702bb runs one clone's load for 60 s instead of 30, and kills a manager that a test had paused | Both are set-ups that the faster eviction changed. The assertions are unchanged. The first no longer shows the deletion within 30 s, which nothing promises. |
| 3c34427f lets a link fail at a gap | Right, and narrow: the missing frame must have taken a channel that ended before its join. A failed link executes nothing further. |
| 47da8af6 waits for healthy base volumes, and verifies them | Stricter. |
| 68867b6f turns the scrub off in `member_that_is_somewhat_slower_than_its_loaded_peers_is_not_evicted`, and runs ten seeds | A narrower workload. With the scrub, 6 of 200 seeds evicted a member that runs for 0.1 ms in each round, and so needs over 5 s for one scrub step. That eviction remains, and no test covers it. |
| be23d0f6 expects a small store's checkpoint to spread over two fifths of its writes | This follows the new pacing. It allows a higher peak cost for small stores, and now bounds it from both sides. |
| 00f9d521 compares file identities only by equality | Right: each disk has its own. |
| f0c7c1f8 changes the oracle of the fleet test, and dfff69fb changes another check | The first is right, and the second is stricter. |
