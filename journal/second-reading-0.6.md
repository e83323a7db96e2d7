# A second reading of the later changes of 0.6.0

> Both findings about schedules have been [fixed](schedules.md#what-may-expire) since this reading, and the guarantees now name a migration's link.

This is a model's reading of ceafc41 to 72c63db2. The model wrote none of the code, and built and ran nothing, so every verdict
comes from the source. It continues [the earlier reading](test-changes-0.6.md).

## Traced findings

### Adding `--group` to a schedule deletes most of its backups

This needs no fault. `select_expired_backups` identifies a run by its snapshot's name and creation time. It counts the run as whole if it has as many
volumes as its own `group_size`.

1. Schedule `shop` selects eight volumes, with `--keep 7 --target T` and without `--group`. After seven nights the target has 56 backups.
2. Each has `group_size` 1, and its own creation time, because each volume starts at its own delay.
3. The operator adds `--group` as the manual says: delete the schedule, and create it again under the same name.
4. The first group run succeeds. `delete_expired_backups` lists the backups of all eight volumes together.
5. Each old backup counts as one whole run. The seven newest runs are the new one and six single backups of the previous night.
6. The other 50 backups are deleted, and their data is collected. Two volumes keep only the new backup.

The manual promises the last N backups. The unit tests use one group size throughout. A run should count only if it has a complete backup of every volume
of the task. After a volume is added to a group, nothing would then expire for N runs.

### Adding `--target` deletes the earlier snapshots

After the same kind of change, `delete_expired_snapshots` keeps one snapshot instead of N. So the first successful run deletes every earlier snapshot of the schedule, and none of them has
a backup. Each step matches the manual, which does not warn of their combination.

### A forwarded write also runs twice when only its link fails

1. The destination of a migration forwards write A, and the source executes it.
2. The link is reset before the reply arrives, or the destination closes it because an earlier write has timed out.
3. Another connection reads A, and writes B to the same block. B is acknowledged.
4. `Forwarder` sends A on a new link. Its client is still connected, so the proof succeeds, and A replaces B.

A was unanswered throughout, so this is the repetition that [the design](live-migration.md) accepts, and a guest has no such overlapping requests. But
`docs/guarantees.md` names only a failure of the source as its cause.

## Test changes

### Looser

| Change | Verdict |
|---|---|
| f0c7c1f8 lets the fleet test's simulated reboot lose unflushed writes | Needed: that phase deletes the staging rings, so the old expectation was no promise. Each tenant has one request in flight, so a flush rightly clears its list, and a flushed version is still required. A read now also fixes the block's version, which is stricter. |
| 7538acc8 lets the simulator's operator accept a loss after any recovery that listed one | It follows the runbook, and adds no allowance for old data. The operator would also clear a needless retention after such a recovery. |
| be23d0f6 bounds the peak cost of a checkpoint by three times the mean instead of two | It follows the new pacing of small stores, and adds a lower bound. This test no longer checks the even pacing that it was written for. |
| 0fe69d97 deletes two tests, of offloading with a full queue and of the polling scope | Both rules were removed. The remaining assertions only change their type. |
| 97fb10a4 ignores every `Slow` alert under the monitoring test's load | That adds only the new `PipevolNodeSlow`, which a new step requires. Nothing there would notice a false one. |
| 7f7fcba4 raises the loads in the test of polling, and deletes the test of shared batch times | It follows the restored threshold and the removed mechanism. It also reverts 376ab6f6's change of the balancer's test. |
| 7392b427 gives each round of `cluster restart` 20 s of load instead of 12 | This is the duration of a measurement, and no limit on a request. |

### As strict, or stricter

| Change | Verdict |
|---|---|
| e837393f counts nine lost mutations instead of two | As strict: the count is still exact, for eight parts and the empty trim. |
| bf4da467 starts every virtual clock of the store's tests at one instant | As strict, and a seed now repeats its run. No assertion changed. |
| 6e69228d runs 1 s of virtual time for each checkpoint | Stricter: it requires `Done` within that time, and the limit on index reads is unchanged. |
| ebf122d2 adds `WriteRuns` to the store's tests | As strict. The counts are still of runs and bytes, and the stalls cover the new request. |
| bb56fea2 records every write of a segment as unwritten | It restores the record of relocated blocks, which ebf122d2 had lost. |
| 112b063e lets the disk test's task yield while it has completions | As strict. A new test requires a deferred writeback to complete without another event. |
| 3c34427f accepts a gap on a link | Narrow: the next missing frame must have taken a channel that ended before its join. Any other gap is still a violation. |
| e468351d counts the base volume in three tests | As strict, and one of them now also requires the base's deletion. |
| e468351d moves clones in the test of rebalancing, and deletes an expected failure | The expectation follows the feature. That test no longer bounds the number of moves. `drained_clones_share_one_copy_of_their_base_on_the_new_node` replaces the script, and also checks the data. It counts the files of one block instead of all bytes. |
| 1319e810 removes the fallback for a snapshot's id | Stricter. |
| c2011b86 makes three of four simulated snapshots a group, given several volumes | Each member is still checked as a snapshot, and the common cut is checked too. |
| 53ddd8b4 tests the refusal of another vhost-user request | As strict, since the earlier one is now supported. The guest now waits for 100 further writes. |
| 857e8155 permits no disconnection in `cluster restart` | Stricter. |
| 4dc01357 requires the ring's size, and dfff69fb doubles the volumes of a saturated source | Stricter. The time for twice the volumes rises from 90 to 150 s. |
| 0ea63ddb copies two of three requests in the crash tests; 0e56783d, b1b406c0, be1735fa and f393cb94 add faults | Stricter. |
| 96915a8b counts the batcher's slow round trips across calls, and 49024cb7 adds hints to a map's test | 7f7fcba4 and 308b325c revert both. |
| 23895518, c3f28569, 1f9d24dd, 282fed7c, 9cc2e3f7 and 170224da | New fields, parameters and moved functions. No expected value changed. |

## Refuted suspicions

| Suspicion | Why it does not happen |
|---|---|
| A learner joins without a snapshot, a clone or a seed | It receives catalog changes as mutations. A promotion waits for the running intent, and no intent starts during a promotion. A seed goes only to a member's link. |
| A learner misses a repair | A repair of a member ends the learner, and `promote_peer` checks that again. |
| A learner's synced tail counts as lost flushed writes | Only members get the flushed position. |
| A handover's successor trusts a learner | It is no member, and the successor performs an ordinary takeover. |
| A group has a write without the one on which it depends | Each cut withholds later acknowledgements until all cuts are sequenced. A timeout or a new epoch leaves the snapshot unconfirmed. |
| A seed's base data passes for the clone's | Its lineage ranks as an empty store and has diverged, so it has no exact prefix. The directory's lock excludes a concurrent rebuild. |
| The repair owner hides a possible loss, because its boot id differs | `RecordPossibleLoss` does not depend on the boot id. Only a new owner that is no repair owner judges the writer, and a change of that role stops the controller. |
| The repair owner meets a migration | Each refuses to start while the other is recorded. |
| A closed client's forwarded write replaces a later one after the move or a restart | A new shard treats its start as a conflict on every block, so that write needs a proof that it cannot get. |
| A timed-out forwarded write takes effect later | Its link closes, and the old link cannot prove itself against a later write. |
| A deferred large write passes the fence or its deadline | Both are checked when it is sequenced, and an overlapping change cannot pass it. |
| A flush or a cut misses a deferred write | That write is unacknowledged, so neither has to include it. |
| Defragmentation writes to a clone's files | It moves only unshared slots, to a writable segment, and a clone excludes checkpoints while it marks its files. |
| Defragmentation copies a wrong block | It verifies the checksum. The copy commits with the checkpoint, by the same path as an evacuation. |
| A defragmented slot is reused too early, or its copy is lost with the power | The copies are synced before the manifest. The old slots are freed after the superblock is saved and the previous index has no reader. An abandoned delta merge moves no block for defragmentation. |
| A subtask's copy is replayed after SIGKILL, or is left in a replaced ring | It has no header until the store stages it, and each released header is zeroed. A copy of another generation is made again. |
| A schedule expires data after a failed run, or under a later clock | Expiry starts from the task's own whole run, and ignores later ones. |

## Unconfirmed suspicions

None of these has a sequence of events.

- A backup job follows its volume to a repair owner or a migration's destination, and the manager ignores the earlier node's reports. What both nodes may write to the target meanwhile was not traced.
- The fleet test now fixes a block's version at each read. A failed write that takes effect after that read is permitted, and would be reported as wrong data.
- A write and an orderly disconnect that arrive during a handover's pause may find their socket closed in the successor. The fence would then drop that write, which was never acknowledged.
