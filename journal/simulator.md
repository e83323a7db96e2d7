# The deterministic simulator

## Problem

The dangerous states of the protocol last milliseconds and need two or three faults at once. Tests
on real processes reach few of them, and cannot repeat one. See
[the manual](../docs/simulator.md) for what was built.

## When is a loss allowed?

A checker that knows too little about the faults either raises false alarms or excuses real losses.
These were compared on paper, and only the last was built.

| Option | Why not |
|---|---|
| Never inject faults beyond the guarantee | Power loss on all members and salvage stay untested. An eviction can also turn a tolerable fault into a fatal one. |
| Excuse unflushed writes after any power loss | It excuses trusting a restarted replica, which is the bug to find. |
| Excuse them when every committed member has had a fault | A faulty controller evicts the good members, and so excuses itself. |
| The same, unless the controller knew of the survivors' restarts when it proposed the eviction | Chosen. |

A controller that survives the loss gets no excuse for old data, only for errors.

Three mistakes in the checkers appeared as false alarms:

- The position of a trim was taken from the first frame with its range. While a member is
  disconnected, a later, equal trim can reach a rebuild target first. It is now the lowest position.
- Damage to a segment was modelled as unreadable blocks only. Above the durable marker it cannot be
  told from a torn write, so it also loses the later unflushed writes.
- The progress checker then waited for a controller to confirm the damaged store again. Read repair
  needs no such step.

## Independent review of the checker changes

A model that wrote none of them compared these changes with [the guarantees](../docs/guarantees.md), by
reading only. Most followed the [22,878 fresh seeds](#22878-fresh-seeds).

| Commit | Change | Verdict |
|---|---|---|
| 829761a | An undamaged disk may not report damaged metadata. The final verification must cover every member. | Stricter. |
| 829761a | Only a join whose links were opened after the faults must stay | As strict. An earlier link or an adoption can be evicted for a real fault. |
| 829761a | Flushed data above a lagging durable marker may be lost | Rejected: it excused a stale read. 3997e58 fixed the store and removed the allowance. |
| 829761a | An unproven member counts as no intact copy | Right for its seed, but too wide. Every new store is unproven, so a clone with one damaged disk and two intact ones may return errors for good. It should apply only to a store that was confirmed before. |
| 829761a | A lost block may differ between members | Too wide. It also applies to the final comparison, so a repair that never ends passes. That comparison should wait for the repair instead. |
| 829761a | A run passes once a volume has no copy left | Right for that volume, because the faults must also have hit every member. Too wide for the others, whose progress and final checks are skipped. |
| 078bc15 | Such a run first waits for its requests | As strict. Each request must still end at its timeout. |
| 23b2561 | A scenario in which exactly one sync fails | Stricter. It does not fail the sync of the marker. |

None of the three wide allowances relaxes the history or the acknowledgement checker. All three
were then narrowed as the review proposed. The last is stricter than proposed: only a wait that was
aborted for the destroyed volume is excused, so a busy loop is not.

## Regression scenarios

Five fixes had no test: the three of the [independent check](promise-check.md), the synced marker, and
a snapshot's flush, which could consume the error that the writer's flush was due. Each now has a
scenario in `data_loss.rs`. In one build with the five fixes disabled, all five failed.

The failed-sync scenario now includes the marker's sync, which must not fail the flush, because the
data is already durable. The first attempt assumed that it is always the third sync. The first flush
of a volume also syncs the directory, so there it is the fourth.

## Spending 0.1 s of CPU for each seed

That buys about 300 requests and 12,000 events in the dev profile (40 seeds took 3.7 s of CPU on a
2-core VM). Spread evenly over 15 virtual seconds, hardly a request would overlap a fault. So
requests come in bursts, a fault follows a burst within a few round trips, and the next round often
starts early, when a rebuild, join, reconciliation or intent starts. In 659 seeds, 217 had a live
write supersede a pending copy, 142 resumed an interrupted rebuild, and 94 made a controller take
over from itself.

## Bugs found

Seed numbers name runs of the commit at the time. Bugs 1 to 4 have a scripted scenario.

1. **A deposed controller answered flushes.** Seed 133, acknowledgement checker. It was cut off with
   nothing unsynced, so it answered without contacting a replica, while its successor had
   acknowledged writes that were not durable. A flush now needs the lease, as a read does.
2. **One damaged disk destroyed an intact block.** Seeds 413 and 451, completion checker. A write had
   reached one member when the controller crashed, and its data was then damaged. The takeover chose
   that member as the source, stalled for 30 s, and marked the block as lost on the other member,
   which had the acknowledged version. If another member provably holds every acknowledged write,
   the takeover now drops the source. Copying the block in reverse was rejected, because two targets
   would race to write different versions to the source.
3. **A clone after a salvage made its source unavailable for good.** Seed 2, progress checker. The
   manager listed a snapshot that the salvaged copy lacked. The store failed on the request, and each
   takeover repeated the intent. The shard now completes it without effect and reports the loss.
4. **An idle volume evicted a returning replica in a loop.** It had missed no write, so its position
   did not change, it reported no progress, and it counted as slow. The position in `Opened` now
   counts. Real processes found this, and the simulator had missed it in 578 seeds, because it wrote
   to a volume as soon as that was healthy. It now leaves the volume idle for 3 s first, and rejects
   the eviction of a replica that was rebuilt after the faults.
5. **An eviction trusted the evidence of one shard.** Found while writing the loss model, and not by
   a seed. A survivor could be known to have lost writes in another shard. It no longer counts.
6. **A clone wrote into its source's index.** Seed 915211056912. A replica with a stalled disk was
   evicted in the middle of a clone. The clone's own controller then opened the same directory, the old
   request linked the source's files into it, and the clone's store overwrote them in place. The fix is
   a lock on the directory. The seed failed for another reason, and the damage showed only in its
   trace, because the controller had rebuilt the store. Damaged metadata on an undamaged disk is now
   a violation.

## 22,878 fresh seeds

They took 45 s on a 32-core VM, and reached every rare path but "metadata store has an old
membership", which needs a restored backup and has a scripted scenario. Eleven failed.

| Seeds | Cause | Change |
|---|---|---|
| 5 | The check for evictions without a fault also counted adoptions, and joins that were proposed before the fault | It counts only joins whose links were opened after the faults |
| 1 | The final verification ran on two of three replicas, so a damaged block was not repaired yet (bug 6) | It must cover every member |
| 1 | The disks were compared during the repair of a lost block | Lost blocks may differ where no member had an intact copy |
| 1 | Bug 2, but the other members could not prove their continuity, so an I/O error is the safe answer | The loss model counts an unproven member as no copy |
| 3 | Power loss undid the durable marker, and flushed data above it was then damaged. Recovery took that for a torn tail | A flush now syncs the marker |

The last row was a real defect of the store, whose marker lagged by up to two seconds. Twice the
watermark exposed the loss. Once it did not: no other member was intact, the controller had died, and
a read returned zeros for an acknowledged write. The loss model at first allowed that. Commit 3997e58
removed the allowance and closed the gap, at the cost of a second, serial sync in every flush.

## 31,658 fresh seeds with the narrowed allowances

They took 60 s on a 32-core VM, with 7.9 million successful requests in 136 virtual hours. No seed
violated a guarantee on data. In 661 the faults destroyed a volume, whose final checks are skipped.

One seed, 542120598484, stalled a command. A deposed controller created a store again 3.5 ms after its
deletion, before the next heartbeat. The manager saw no change, and waited for the deletion forever.
The fault was in the simulator's driver: the daemon refuses a link while a deletion order stands, and
the driver did not. It now does, and the seed reaches that refusal and passes. No checker changed.

A second reader checked the driver fix and the narrowed allowances, and found them as strict.

## The first 100,000 fresh seeds

They took 171 s on a 32-core VM and found three violations. All three were bugs in the product, and
none had appeared in the 55,000 seeds before.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 948602397807 | A read returned data from before a trim | A scrub repaired a snapshot's version just after the snapshot was deleted. The target had dropped the trim marker above it, which no longer hid anything. | A catalog change cancels all pending copies |
| 948602370974 | A volume with an intact member needed a salvage | A reconciliation that lost that member finished without it. The controller then took the member for an old image. | The shard abandons the reconciliation |
| 948602457527 | Evictions without a fault | After a partition, each delayed `Open` of an abandoned link displaced the current link | `Open` carries a link number |

The next 100,000 found one more, 557016907435. A rebuild that was refused for a full disk set no timer
for its retry, so an idle volume stayed degraded after the space returned.

Later runs of 100,000 reported these:

| Seed | Cause | Change |
|---|---|---|
| 54814478218 | The checker: it rejected a lost mark on a block whose last copy the faults had destroyed | It accepts the mark if no member has that block intact. A second reader rejected the first version, which excused the whole volume. |
| 978455760952, 978455815266 | The checker: it took the trim that empties a stale replica for a mutation of the volume | It ignores sequence 1, which no volume uses |
| 978455798091 | The product: a clone's store from before a salvage passed as a prefix of the one made after it, so a rebuild compared nothing | Epoch 0 is never a shared history |

## 100,000 fresh seeds without a violation

At commit 7c5bfbf, seeds from 936475701940 ran 25 million successful requests in 430 virtual hours, and
reached 66 kinds of rare path and event. Four earlier runs of this size each reported one to three
violations, so further runs will probably find more. The rarest paths:

| Seeds | Path |
|---|---|
| 8 | An intent names a snapshot that a salvage has lost |
| 9 | A takeover's source is in an earlier generation than a member |
| 29 | A rebuild target is in a later generation than the volume |
| 140 | A takeover drops a source with an unreadable, unacknowledged write |
| 158 | A stale replica on a full disk is emptied |
| 178 | Every member lost a FUA write before its sync |
| 340 | A replica failed between its promotion and its join |

A second reader left two points open: [equal clone states](recovery-limits.md#equal-clone-states), and the
following.

## Unreadable blocks, one at a time

The allowance for unreadable blocks covered a volume and never ended, where the guarantee covers one
block. Computing the destroyed blocks from the disks at each fault would miss later writes to a deleted
file. The checker now takes the evidence from the frames: every member must have failed to return that
block. The final comparison also includes damaged disks, which it had skipped.

The first 100,000 seeds with that checker reported three blocks that were intact on one member and marked
as lost on another (963612537859, 963612576428, 963612593266). In each, a truncation or deletion had
removed only zeros from the block. The simulator's last write, after its last verification, extended the
file and so made the block intact again. Nothing read it afterwards, so no repair was due. The
verification now runs again after that write, and the comparison is unchanged.
The undamaged members are also compared before it, so that it hides nothing there. That was one of three
weakened checks that a second reader found. The others excused a difference between two members because
a third had a lost mark, and a bad checksum on an undamaged disk.

The next 100,000 found two bugs in the product.

| Seed | Cause | Fix |
|---|---|---|
| 55138155232 | Bug 2 again. A member proved its continuity in the damaged shard but not in another, so the takeover marked its intact block as lost. | The source is excluded for that shard alone, and stays a member. |
| 55138100559, 55138167666 | A rebuild marked a block as lost without asking a member that had joined milliseconds earlier. That member had no intact copy either. | Each current member must have failed. |

With both fixes, 100,000 seeds from 477769966172 had no violation (128 s on a 32-core VM).

## Seeds are not regression tests

A new fault kind or a changed timer gives an old seed another run. These tests do not depend on a seed:

| Seed | Test |
|---|---|
| 948602397807 | `snapshot_deletion_cancels_the_pending_copy_of_its_version` |
| 948602370974 | `reconciliation_that_loses_a_member_does_not_finish` |
| 948602457527 | `delayed_open_does_not_displace_a_newer_link` |
| 557016907435 | `idle_volume_retries_a_rebuild_once_the_disk_has_space` |
| 978455798091 | `clones_from_different_epochs_have_different_states` |
| 55138155232 | `damaged_half_replicated_write_does_not_destroy_the_acknowledged_version` |

## Found by reading, after 100,000 clean seeds

Random seeds never copy metadata at the right moment, so two reviews found what they could not.

- After a restore, one damaged block made the takeover prefer a member that had been evicted since the backup.
  That rule came from the fix for an earlier seed. Its new scripted test gives a stale read without the fix.
- A clone that was pending in a raw copy of the metadata was deleted when its snapshot no longer existed.
- Clearing the flush error for lost writes also cleared a later loss on another shard. It now names the loss.
- A revert that is pending in a raw copy runs again, and erases later writes. It was [fixed later](old-metadata.md).

The attempted fix (18b12bb) failed pending reverts whenever a takeover marked the metadata as old. It passed
its own test and the 1,000 fixed seeds. Five of the next 50,000 fresh seeds then gave wrong reads: the mark is
a suspicion, which also arises with current metadata, so a revert that had already run reported that nothing
had changed. That is worse than the defect, which needs an unsupported restore, so the change was removed. A
real fix must store the last completed intent on the replicas.

Two more of those seeds (331113999187, 331114012988) found an older bug. A FUA write that one takeover had
made durable was tied to that epoch's repeated mutations, and failed when a second takeover lost them. For two
seeds the report named the replies that the violation had cut off, instead of the violation.

The same suspicion also stopped a takeover on real processes. It evicted a late member, which then opened with
an unacknowledged write, and so looked newer than the metadata. The volume waited for a dead replica. Random
seeds miss this, because they restart every node before they check progress. A controller now applies the rule
only before its first selection.

That fix was incomplete: the next controller hung in the same way. In seed 569608062617 the false mark also
made a takeover mark an intact block as lost. A newer replica now counts only if its writes are from the
record's last epoch or later.

In seed 569608141407 a takeover evicted a live replica. Its new address had arrived 90 ms before the timeout,
but the controller kept a backoff of 500 ms from the old address. It now dials at once. The commit before that
fix passed 300,000 further seeds, so a clean run of that size can still hide a bug.

Seed 121328665525 failed the new check that current metadata is never marked as old. A replica compared an
`Open` with its store's fence, which lags while the store's queue is blocked. A delayed `Open` of epoch 3 thus
displaced the unanswered one of epoch 4. The replica now compares with the last fence that it accepted.

In seeds 121328684509 and 121328703475, a cut delayed a dead process's registration and report until its successor
had started with a new disk. The manager marked that disk as lost. It now refuses a replaced process while a later
one is up. Refusing it for good could lock out the live one, because incarnations have no order.

## Damage on several replicas, old metadata and the disk journal

Each run used fresh seeds on a 32-core VM, after the fixes for the previous one.

| Run | Seeds | Violations | In the product |
|---|---|---|---|
| 1 | 77,346 | 22 | 12 |
| 2 | 79,909 | 8 | 2 |
| 3 | 200,000 | 6 | 2 |
| 4 | 211,739 | 3 | 1 |
| 5 | 200,000 | 2 | 1 |
| 6 | 200,000 | 3 | 2 |
| 7 | 200,000 | 2 | 2 |
| 8, stopped early | 128,000, and 39,000 with 3703f4a | 4 | 1, and 1 unexplained |
| 9 | 200,000 | 2 | 2, of which one is [explained below](#eight-open-seeds) |

Run 9 used the code of commit 6fc747f and the seeds from 1083976854595. The fix that followed it (b728f84) has passed
only the scripted tests, the 1,000 fixed seeds and 2,417 fresh ones.

The first 7,479 seeds, before run 1, found two bugs. An inspection that failed once with `EIO` was never retried, so
recovery mode waited for good. A repair did not copy the trims of a range that both members had lost.

### Bugs in the product

| Run | Seeds | Cause | Fix |
|---|---|---|---|
| 1 | 6 | Two jobs worked on one range. One restored a version from a rebuild target, or finished a member. The other then marked it as lost from an older scan, in some seeds over the restored copy. | `LossGuard` refuses a mark after a restoration or a change of members. |
| 1 | 2 | A takeover's source had an unacknowledged write and a lost range. The takeover tried another source only if the range would replace versions, so zeros became `EIO`. | It always tries. |
| 1 | 2 | A member that had once been full kept the check before an erasure valid for good. | A check counts for one operation. |
| 1 | 1 | A `Lost` version counted as a rewrite, which ended its lost range. A later version was then missing without a trace, and repair refused the divergence. | It does not count. |
| 1 | 1 | A clone was recovered before its source, whose recovery then replaced the clone's membership. | Only an unfinished clone is completed. |
| 2 | 1 | A replica was retired before the repairs from it were synced. | The check ends with a sync. |
| 2 | 1 | Two attempts had created a clone's stores. The later one had a lost range, and its higher position made it overwrite the intact one. | Before the first write, any current member may be the source. |
| 6 | 1 | A takeover copied its source's `Lost` version over a member's intact one. | It tries another source first, as for a lost range. |
| 6 | 1 | A rebuild expected the `Zero` of a trim that no view sees. No store lists that, so it was copied forever. | It is skipped. |
| 3, 5 | 2 | A witness from another history outlasted a rebuild, so a current member counted as rolled back. | An epoch with the same number replaces it. One with a lower number may be a deposed controller's and does not, so the progress checker allows a salvage there. |
| 3, 4 | 2 | On a full disk with a full journal, a takeover's records waited behind blocks that lacked space. | A record without data is synced in the log by itself. |

The first fix for the last row (086d81f) kept spare journal segments for each store. Run 4 failed with it, because
the disk can fill before a segment is created, so it was removed. To test the second fix, 30,000 seeds ran with a journal of
one segment and full disks at their end. It was reached in 1,130, and none failed.

Narrowing the allowance for a failed journal sync showed one more by reading. A store whose entries that sync had dropped
kept appending behind the gap. Its appends are now refused until its own files are synced.

### False alarms

| Run | Seeds | Cause | Change |
|---|---|---|---|
| 1 | 7 | The writeback extended a truncated segment after the last verification, which restored a block that ends in zeros. | The verification repeats if a segment on a damaged disk has grown. |
| 1, 3 | 2 | The checker's recovery restored a slot that the running store could not read. | After a replay of journaled blocks, a block that the store reported as damaged counts as such until it is repaired. |
| 1, 2 | 4 | Recovery mode waited with only removed replicas or unopened clone stores left. | That volume counts as destroyed. |
| 2 | 2 | The run ended for a destroyed volume before the operator had recovered the others. | It recovers first. |
| 2 | 1 | A disk was out of its host during a reboot, which still cleared its witness. | The loss model counts that reboot. |
| 2 | 1 | The only member lost the index page of a trimmed block. | Zeros may be lost to index damage if no member has them. |
| 3 | 1 | A store answered `Lost` while its index reads failed. | That is evidence for a failed read. |
| 3 | 1 | A resumed node still exported a deleted snapshot. | Reads after the deletion may fail. |
| 3, 6 | 2 | The checked members were rolled back or evicted between a replica's removal and its deletion. | That is damage during the operation. |
| 4 | 2 | An accepted loss abandoned a history, whose members counted as retired. | They do not. |
| 5 | 1 | A snapshot was in no backup and no disk image, and the salvage came after the list of lost snapshots was made. | The list is made again. |

The first guess was that the difference between a running store and its recovered copy explained many seeds. It
explained one of the 22. An allowance of 2 s for outdated scans had hidden part of the first product bug, and is gone.

### Bugs of runs 7 to 9

| Seed | Effect | Cause | Fix |
|---|---|---|---|
| 26236663418 | Lost volume | The check before an erasure read no superblock, manifest or log. A lower replica count kept only a store with a damaged log. | The check ends with a checkpoint. |
| 26236781354 | Unavailable clone | Both members were wiped during a clone. The adopted rebuild target had the record of its completion, but no store of the clone. | A clone gets no such record, so a takeover repeats it. |
| None | Unavailable volume | A new log's reserve was not synced. After power loss, the store could not open on a full disk. | A checkpoint and a clone sync it. |
| 329878478666 | Endless rebuild | Inherited versions hid a `Lost` version, which the target therefore never listed. | It is skipped, like a hidden trim. |
| 1083977006250 | Lost blocks | A move resumed the copy of a cancelled move, whose segment was damaged in between. It counted as written in full, so its source was retired without a check. | A resumed copy is checked. |

A checkpoint also repairs the metadata, which reading it back would not. The erasure does not wait for a checkpoint that
gets `ENOSPC`, because it may be the only way to free space. Damage on such a disk can therefore still go unnoticed.

The first tests for the clone and for the reserve were wrong: without its fix, one failed for another reason and one
passed. The four scripted tests now fail without their fixes. The endless rebuild has a unit test.

## Eight open seeds

Runs 8 and 9 and the [fourth promise check](promise-check.md#fourth-check) left these. All eight replay on commit 962f96b.
Six had been classed as errors of the checker. Three of those six are bugs in the product.

| Seed | Wrong | Cause | Change |
|---|---|---|---|
| 329878521185 | Product | `metadata recover` said that it gave up one history, and the selected one had only a stale replica. It made every store a member, and the takeover chose the highest position, which was in the abandoned history. That overwrote the selected one. | The recovery and the salvage prefer stores of the selected history. |
| 549489320733 | Product | A truncation hit block 0, written at sequence 52, with 45 durable. The checker recovers a copy with the store's own code, which took that for a torn tail and returned an older, intact version. The repair was right. | Recovery must tell damage from a torn tail. No checker changed. |
| 1083976975045 | Product | The only member crashed 7 ms after a sync, before the journal's marker. Every node then lost power, and that journal segment was truncated, which looks like a torn tail. | A sole member's flush must wait for its marker. No checker changed. |
| 329878441267 | Product | The only replica had a bad bit in a log and in a manifest. `verify` passed, and the next restart lost the volume. | `verify` must repair metadata. No checker changed. |
| 549489354225 | Checker | The only member's segment was deleted, and it failed to return block 244, which a client had filled with zeros. 0.1 ms later, the repair of block 9 created the segment again, so the hole matched that checksum when the mark was sent. | See `has_intact_data` below. |
| 549489366231, 549489396474 | Checker | A replica joined 162 ms and 70 ms before a recovery, whose plan still listed it as missing. The operator accepted that, so the recovery evicted it. It rejoined within 140 ms. | An accepted plan excuses the eviction of the members that it names. |
| 329878450651 | Checker | A recovery selected a history whose only member was damaged. Its salvage failed, because the one readable replica was stalled, and the volume rightly asked for another. The checker took that replica for current, since it had been a member of the abandoned history. | A store that was no member of the selected history counts as stale until a controller confirms it. |

The first seed was visible only because the abandoned history also had a damaged block: after an accepted loss, the history
checker allows old data. `recovery_continues_from_a_stale_replica_and_not_from_the_abandoned_history` is its test. Removing
the abandoned stores from the placement was rejected, because they may be the only ones with data.

## Narrowed allowances

An audit found these wider than their causes.

| Allowance | Excused | Now excuses |
|---|---|---|
| Damaged data or index | The loss of every unflushed write, as after a power loss | Only errors on the damaged blocks. After a process crash, the store must still recover each acknowledged position. |
| `has_replaced_history` | A salvage of a volume whose members were current, but had a witness from a history with a higher epoch | Nothing. The product is fixed. |
| An accepted loss | Old data in every volume, and the loss of any volume or snapshot | Only the volumes for which the accepted plan names a loss. A volume may vanish only if the plan removes it, or no copy is left. |
| `has_failed_member` | The deletion of a removed replica once any other member had left | Only if a member was evicted, wiped or rolled back since the removal |
| A remaining store that does not open | The whole shard. Damaged metadata alone did not even start the check. | That store has no version, unless its fault came during the operation. |
| `has_intact_data` | A lost mark on any block that the store had reported, if its recovery read any journaled block | Only a version whose slot a fault has changed, and which the store then failed to return |
| `has_damaged_index` | A `Lost` version in place of zeros, after index damage on any disk | Only in a range that a store of that shard, with a damaged index, has reported as lost |

The witness kept a higher epoch because a lower one might be that of a deposed controller, which has confirmed an old image.
That protection was redundant. An epoch commits its watermarks before it acknowledges a write, so the watermarks expose any
store from an earlier epoch. A confirmed position in the fence's epoch now replaces the witness of any other epoch.

## Review of the narrowed allowances and the adapted tests

A model that wrote none of these changes reviewed them. The narrowing that followed is that model's own, and has had no second reader.

| Change | Verdict | It fails in |
|---|---|---|
| Damaged data is no power loss | Stricter, but a damaged disk still skipped every claim of a flush and every comparison of bytes. Now only its unreadable blocks are skipped, and a flush must survive a process crash. | `damaged_data_excuses_an_unreadable_block_and_no_lost_write` |
| Damaged metadata, unchanged | Too wide since format 5: one bad copy excused the loss of its whole store, for good. Now that needs both copies, a whole journal file, or a second bad bit in the journal. | Mutation `read-one-metadata-copy`, seed 18 |
| `has_replaced_history`, and the witness (446d036) | Stricter. Only a confirmed position replaces the witness, and the watermarks expose an earlier epoch. | Mutation `keep-abandoned-witness` |
| `forget_lost_objects` | Stricter. A loss that the plan names is still accepted after a wipe of any disk, even one without that volume. | `accepted_loss_excuses_an_absent_volume_only_if_the_plan_removes_it` |
| The erasure check | Stricter as committed, but format 5 undid part of it. A store without its log now opens as stale, and so counted as having every version. It has none again. | `erasure_beside_an_unusable_store_is_reported_also_after_a_planned_retirement` |
| `has_intact_data` | As narrow as its cause | `lost_mark_on_an_intact_version_is_excused_only_by_damage_to_its_slot` |
| Zeros lost to index damage | As narrow as its cause | `damaged_index_excuses_only_the_range_that_its_store_has_reported` |
| Revocation for a possible loss (e80d254, 8cef21d) | Too wide: one unproven member excused it, although one proven member must prevent it. Narrowed. A flag that a live owner sets is still unchecked. | Mutation `revoke-despite-proven-member`, seed 0 |
| Tests that expect a failed export | As strict. Each asserts the error, and then the same data as before. | |
| `recovered_volume_whose_name_is_taken_gets_its_id_as_a_suffix`, replaced (4a8e84a) | As strict. Its creation must now be refused, and the suffix is checked for three kinds of metadata. A creation before any node has reported has no test. | |
| Tests adapted to staged writes (9cfafbb, 7a823d0, 160b65c) | As strict. Each added sync fails in turn. Going from 20 to 100 seeds only adds runs, each with the same assertions. | |
| An empty store, 76 to 144 KiB; two of them, 256 to 320 KiB | Exactly two copies of 4 + 4 + 64 KiB. The slack of the second limit fell from 104 to 32 KiB. | |
| One more segment; 600 to 900 steps | The segment is the slot reserve. The step count only selects a workload, and each step still gets every fault. | |

Random seeds miss two kinds of bug, so `scripts/check-mutations` names a scripted test for them. A recovery that takes damage for a
torn tail passed the first 2,000 seeds. A missing revocation cannot fail a seed, because the loss model allows the rollback to every client.

### Second reading

Another model read that narrowing (7788fdf), and the checker changes that followed it. A third model read its narrowing (84535d3): each change
adds a condition to an allowance or a case to a violation, so none accepts a run that failed before.

| Change | Verdict | Now |
|---|---|---|
| An old image without a data write in flight (7788fdf) | The design permits it only if the chain reaches the witness, but the checker asked the product's recovery. A recovery that took a torn tail for damage excused itself. | The checker compares the recovered sequence with the witness. |
| The sync of a deleted file (421f5e1) | Too wide: a store that synced a file which it had removed itself was allowed to lose its unflushed writes. | A fault must have hit that file. |
| Revocation by a salvage (f8c2342) | Too wide: a salvage that was withdrawn excused every later revocation of its volume. | It must have been pending since the previous commit. |
| Lost marks with a checksum (49526a8) | Too wide twice. Such a mark in a read's reply needed no evidence, and a stale store with exactly the lost version could be erased. | Both are reported. `replaced_replica_restores_a_lost_block_before_its_store_is_deleted` shows that the product keeps that store. |
| The other allowances of 7788fdf; the final check of the promises (30db284); the forced attach (e5d413c); the adapted salvage tests | Stricter, or as strict. Each adapted test asserts the error, and then the same data as before. | |

Three allowances remained wider than their causes, and were [narrowed later](#the-last-three-wide-allowances):

- The old image marks its whole disk as damaged for the rest of the run, as any other damage does.
- Two damaged copies of metadata excuse the loss of a store even if the first was repaired before the second.
- One failed read of a log whose other copy is damaged excuses the same. By reading, it can lose only what no marker covers.

### The product's seeds, replayed

The generator and the store's timing have changed, so all eight open seeds now run other scenarios, and their passing proves nothing.
On commit 962f96b these four still fail, and their violations and last faults match the table above.

| Seed | Now covered by |
|---|---|
| 549489320733 | `different_damaged_unflushed_block_on_each_member_loses_no_write` |
| 1083976975045 | `last_flush_of_a_sole_member_never_passes_for_a_torn_tail` |
| 329878441267 | `verify_repairs_one_copy_of_metadata_before_the_other_is_damaged` |
| 329878450651 | A change of the checker, with no scripted test |

### Seed 731000003496: damage on an undamaged disk

The checker was wrong. The image of one disk was taken 20 µs before a segment write completed, and after both log writes of its
record. It was restored 50 ms later without a reboot. The ring extended its log to the witness, so recovery took the missing block for damage.

No store can tell that image from a disk whose block was damaged, and the block's checksum prevents wrong data. Calling the store stale
was rejected: after a crash and one bad block on each member, that would lose undamaged writes again. The loss model now counts such
an image as damaged, but only if a block that was in flight when it was saved is corrupt after its recovery.

### More damage

A build that added metadata damage, data damage and cluster-wide crashes to every seed ran over 3,000 seeds with the narrowed checkers.
One failed, on a bug in the product. The slot reserve alternated forever between two ranges of one segment, with 3.1 million allocations
in 420 s. Maintenance waited for it, so a damaged index page was never repaired. No checker looks for such a loop of disk requests.

## Fifteen open seeds

A run of 136,664 seeds from 930000000 had ten violations, and earlier builds had left five. All but 900007533 replay on
commit c797e57. Each fix of the product has a test, and one build with the fixes disabled failed all of them.

### Bugs in the product

| Seed | Cause | Fix | Test |
|---|---|---|---|
| 930077962, 920022905 | An image from just before a checkpoint's commit had the whole log, so the ring extended it to the witness. The ring's entries reused slots that the checkpoint had freed. Replay wrote two versions to one slot, and a block was corrupt on a member that counted as current. | An entry names the committed checkpoint, and an older superblock ignores it. | `ring_does_not_extend_an_image_from_before_the_commit_of_a_checkpoint` |
| 930132852 | A failed write cleared the sole member's witness. A truncated segment then passed for a torn tail, which lost an undamaged, unflushed write. The export rightly stayed, because its client's host had rebooted. | Of the I/O errors, only a failed sync ends continuity. Any other loses no more than a crash just before it. | `failed_write_does_not_make_damage_pass_for_a_torn_tail` |
| 930003615 | A slow allocation of a log completed after the idle store had removed that log. The next checkpoint took the files for allocated, and failed in their sync. | An allocation for a replaced log is not recorded. | `allocation_that_outlasts_its_log_does_not_fail_the_next_checkpoint` |
| 930095546 | A replica took seconds to open, which used up its budget of pauses. It joined 0.1 s later, and was evicted as slow. | The failure detector restarts when a candidate opens. | `slow_open_does_not_evict_the_replica_after_its_join` |
| 920010481 | A bit flipped in the first superblock of an unfinished clone, before its copy was written. The repeated clone took it for an existing, damaged store. | A directory with a blank superblock and no other file is no store. | `damaged_first_superblock_of_an_unfinished_creation_is_no_store` |
| 900007533 | On commit f8c2342, the slot reserve's [endless loop](#more-damage) | Commit 734cb52 | |
| None | A failed sync cleared the witness only once the other syncs of its round had completed. | It does so at once. | `failed_sync_clears_the_witness_before_the_store_fails` |

### Errors of the checkers

| Seed | Cause | Now |
|---|---|---|
| 930014605, 930088391, 900027139 | A member lost power before it had synced the marker of a flush that several had synced, and that flush's data was damaged. The others were wiped or evicted. In the first seed nothing knew better, which is the third case without evidence. In the others the watermark or the controller did, and the volume rightly waited for a salvage. | That store may lack the flush, if it opens at or above its last marked position. A marker counts as synced after 10 ms unless its write is pending or has failed, and at once for a sole member. |
| 930019364, 930047094 | A segment's sync failed, and the process was killed before it received the error. The log reached the witness, so the dropped blocks were damage. | Exactly those blocks count as damaged. |
| 930052988 | As seed 731000003496, but the image's data write was waiting for space, and so was not in flight. | An image lacks each write that has started and not succeeded. |
| 930101263, 880000004983 | A store did not open, and the members had lost a block. The erasure guard keeps such a store, as documented. The first volume stayed below `--min-replicas`. | The operator deletes that store, if the disks show both conditions. Every final check then applies. |
| None | A failed sync of a directory or the journal ends continuity, so damage can then lose unflushed writes. | That is allowed if the store received the error, and a fault has hit its segments or the journal. |

### Wrong guesses and rejected fixes

- Seeds 930132852 and 920010481 had been put down to the checker, and 920022905 to the cause of seed 731000003496. All three are bugs.
- Three seeds with the same report were taken for old images. Two of them had none.
- The late clearing of the witness was found for seed 930047094, but did not cause it: that error never reached the store.
- The first idea for the ring was that only an evacuation frees a slot that an image still needs. Seed 930077962 had none.
  Comparing the durable witness before the replay would not do, because a checkpoint need not raise it. An unstaged record after
  each checkpoint would break the chain too, but makes a write wait for the device.
- Recovery could take a dropped block from the page cache. That would pass in the simulator only, since segments use direct I/O.
  A witness that names the syncs in flight would make damage during any such sync a torn tail, and lose undamaged writes.

### The last three wide allowances

| Excused | Now |
|---|---|
| Any damage on a disk whose old image lacked one block | That block of that store, and of its clones. A read must return the checksum of the missing version. |
| The loss of a store after damage to both copies of metadata, at any two times | The first must not have been overwritten and synced since. An old image brings its damage back. |
| The same after one failed read of a log whose other copy is damaged | Nothing. Recovery repeats the read: `transient_read_errors_in_the_only_intact_log_lose_no_record`. |

A build that gave every seed metadata damage, I/O errors and cluster-wide crashes then passed 1,891 seeds. Eight used the new allowance for a
torn flush, which is far too many: the three that were traced had an old image or an emptied store. It no longer applies to those, nor to damage
from before the store's last confirmed open.

Damage to both copies of a log or manifest that a checkpoint has made obsolete still excuses the loss of the store.

## Seeds from 940000000

Commit bd1948d had three violations in the first 189,000. Two were errors of the checker. The third is a limit of the product, which the runbook now states: reads on full disks need the space that a store has allocated.

| Seed | Cause | Change |
|---|---|---|
| 940135102, 940173375 | A takeover's last commit was stored, but its controller never served. A recovery then gave up a history, and that controller revoked the export. The checker took it for the owner that had kept the writes. | An owner is new after a commit by another, or by a recovery. |
| 940126175 | A fault deleted a segment, and with it the space that the store had allocated ahead. A later write was staged for such a slot and flushed to the journal. Then every disk filled up, so the store could not open, and the takeover needed it. | The operator frees space on a disk with a pending write to such a slot. Every volume must then answer reads. |

The first guess for the last was a wrong record of the allocated range. The store could compare that record with each listing of its directory.
That was rejected: it leaves a window, and a listing that races an allocation would make writes wait for the device.

The next 300,000 seeds, from 941000000 on the same commit, had nine.

| Seed | Wrong | Cause | Change |
|---|---|---|---|
| 941057851, 941125233, 941238967, 941256962 | Product | A takeover proposed `may_lack_writes` while a member had a disk error or counted as lost. That member then opened with its continuity, and the flag stayed, which fails the export of a surviving client. | The takeover withdraws a flag of its own epoch before it confirms a member. A withdrawal without a proven member is a new violation. |
| 941193378 | Product | One of three members stalled and then filled up. The timeout of a blocked write ran from the stall, so it expired before the eviction, and the write got `ENOSPC`. | It runs from the suspicion, as the eviction's delay does. |
| 941112895, 941148313 | Operator | A salvage failed the export between two attempts to attach, and only the first looked for that error. | Each does. |
| 941094877 | Checker | A store stayed open across the deletion of a segment, rejoined, and failed in that file's sync. | That sync excuses the eviction. |
| 941142532 | Product limit | As seed 940126175, but a truncation took the log's reserve. | The same, until that log is allocated again. |

Seed 941193378 also shows that a stalled member which alternates between full and not full, more often than every 400 ms, is not evicted meanwhile. That is not fixed.

Commit f345427 had six in the seeds from 942000000.

| Seed | Wrong | Cause | Change |
|---|---|---|---|
| 942124003 | Checker | After an excused fork, a read returned the second history's zeros. The model still had the first history's write, so it credited those zeros to a trim in flight, and the next correct read looked stale. | The model does not record a block with zeros that may be old data. |
| 942084229 | Product | With empty metadata, a recovery selected the history with the higher epoch. Its only member had been rebuilt into the other history, so the volume needed a salvage. | Among otherwise equal histories, it prefers one that a member may still have. |
| 942049445, 942075145 | Operator | As seed 941112895 | |
| 942291183 | Product | A commit and a sync of the store's files synced one segment at once. One got the error, and the other succeeded without the data, so a marker covered a block that the device lacked. It was served from the page cache until a reboot. | A sync counts only once the concurrent ones of its file have succeeded, and an error fails the store at once. |
| 942264105 | Checker | Two members had rebooted, and the third answered with a disk error. The takeover recorded a possible loss and gave that member up, as documented. | Such an eviction excuses the loss of unflushed writes. |
| 943168055 | Checker | A paused controller got the volume back after another had served and both members had lost power. It failed the export, correctly. The model took it for the controller that had the writes, because it had served before. | Only the owner that served last counts as having them. |
| 944127133 | Product | With old metadata, two takeovers had started and neither had served. One had recorded a possible loss and confirmed the members, and the recovery continued from the other. Here the controller still failed the export, but a restarted one would not have. | A recovery keeps the possible loss of every history with the same watermarks. |

A second model reviewed these changes of the checkers, and found five too wide. An unwritten block now excuses a mismatch only in its volume, a failed sync only
one eviction, and a marker file no torn flush. A write must have got `ENOSPC` in deallocated space, and a withdrawn flag must be from the same epoch. Damage to any block
of the store's segments still counts for a torn flush.

Seed 943149235, on commit 108ea5a, has the cause of seed 942291183: a second sync of the segment started after the failed one, and succeeded before the store
had failed. It passes on that commit with only that fix.

## The last runs

| Commit | First seed | Seeds | Violations |
|---|---|---|---|
| bd1948d | 940000000, 941000000 | 500,000 | 12 |
| f345427 | 942000000 | 300,000 | 6 |
| 108ea5a | 943000000 | 200,000 | 2 |
| 3a907e3 | 944000000 | 200,000 | 1 |
| 2750570 | 945000000 | 200,000 | 1 |

Seed 945047461 was [a bug of the identity checker](bugs/checker-reappearing-zeros.md).

`trust-failed-journal-write` was first caught at seed 4043 on b81f174, and by none of 5,000 on 2750570. It needs a scripted test.
