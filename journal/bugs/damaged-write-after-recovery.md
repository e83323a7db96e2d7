# A damaged, unacknowledged write makes its block unreadable after a recovery

**Found by** the simulator, in seed 724973680212 of commit 4b5a7b6, and again in 209676316134 of a6267a4, 408076764588 of a155a3f
and 886471518844 of ce24672, in 540242702717, 540242710935 and 540242760567 of 643f3c7, and in 564139673976 of d259a13.
It was not shown on real processes.

**Symptom.** One member had an unacknowledged write, a fault damaged it, and the metadata was lost before the takeover could drop that
member. After the recovery, the block reads `EIO` instead of its previous version. The seed ends with "no fault explains DataLost".
In 540242702717, two of three members had the write, and both copies were damaged. Seeds 540242760567 and 564139673976 end with "a verification without mismatches" instead:
one member has the damaged version and each other one a lost mark with its checksum, which `volume verify` reports as a mismatch and a lost block. No readable data differs.

**Cause.** After a recovery, the other members [may have been evicted](forgotten-eviction-loses-writes.md), so the takeover does not
continue from them.

**A failed attempt.** It trusted the other members when all of them proved their continuity. That removed the error, and made
`takeover_after_a_recovery_serves_no_older_version_of_an_unreadable_block` return old data: there the write was acknowledged after an eviction that no node has
stored, which looks the same. The attempt was undone.

**The real gap.** A new write follows the record copy of an eviction on each link, so a member that holds it also holds the copy. A write that is already in
flight precedes the copy, and was acknowledged as soon as the eviction was committed.

**Fix.** Those writes now wait until every remaining member holds an empty trim that follows the copy. If all members of a recovered record then prove their
continuity, and no other replica may have joined, the recovered set is the last one under which a write was acknowledged. The takeover commits that by clearing
`awaited_replicas`, and is an ordinary takeover from then on. A record copy says whether its controller kept this rule, so an epoch that 0.5.0 served proves nothing.

| Option | Why not |
|---|---|
| Sync the record before the acknowledgement | Not built. It adds a sync to each eviction's stall, which takes seconds on a slow disk. A member that proves its continuity has lost nothing that it held. |
| Store the intent in the ping before the eviction | Not built. A manager outage leaves an intent without a commit, which is the very case of this bug. |
| Report the held record in each `Progress` | Not built. It needs no trim, but a replica of 0.5.0 cannot give it, and the store would need a second kind of position. |
| A tagged query after the copy | Not built. It must be repeated after each reconnect, and a store with a full log answers it before it has the copy. A mutation waits for that. |

**Tests.** `takeover_after_a_recovery_discards_a_damaged_unacknowledged_write` was an expected failure, and passes.
`write_in_flight_is_acknowledged_only_once_the_members_hold_the_record_of_the_eviction` fails without the trim. The model has the rule, the previous release's controller,
and the weakness `acknowledges-before-record`. Without that older controller in the model, `awaits-only-known-members` lost its counterexample, so it now occurs at any eviction.

The model also showed that the trim is more than a convenient reply. My first version of it delivered the record without a position, and had a counterexample in 20 steps: a disk
image from just before the record still reached the witness, so it proved its continuity without the record. The trim advances the witness. The last two options above would have had that bug.

Three existing tests changed:

- The two that forget an eviction could no longer get their write acknowledged by cutting the link. They now drop the record copy on its way to a replica of the previous
  release. Their assertions are unchanged, and both fail if the takeover ignores whether the barrier was kept.
- `older_replica_is_rebuilt_after_more_takeovers_than_the_history_holds` counts two lost mutations instead of one, since the trim is one.

The model's large suite passes with the barrier, and its largest case has 30.7 million states.

**Cost.** An eviction with writes in flight takes one more round trip to the members, and a takeover after a recovery one more commit.

## Beside a member that has lost power

The read still failed if a third member had lost power, as in seeds 987381365862 of 3baa031 and 525453230784 of f90d4597, whose replay shows it. This entry said that `EIO` was the only safe answer, because that member may have been the only one
left, and an old image of its disk looks like its power loss. That asked for more than the guarantees give: if it was the only member and is an old image across a reboot, every other block returns old data anyway.

**A first fix, since [revised](#after-repeated-crashes).** The takeover computes a bound on the flushed writes of each shard. Under the recovered healthy set, each member with a proof has them all, so the lowest of those ranks is a bound. A later healthy set can consist only of members without a proof,
and the highest of those has kept its flushed writes. A member that reaches both may replace a source with an unreadable block. The export still fails, since unflushed writes may be lost. There is no bound if a member is rolled back, empty or
below its watermark, or if another replica may have joined.

The takeover keeps the bound in memory, because its own reconciliation replaces the record copies that prove it. Removing the proven members from `awaited_replicas` would outlast a crash, but the selection, and every controller of 0.5.0, would take their continuity
as a proof against the other members too.

**Tests.** `takeover_after_a_recovery_and_a_power_loss_discards_a_damaged_unacknowledged_write` was an expected failure. It now also compares the block, and fails without the bound. Seed 525453230784 passes.
The model did not check this rule.

## After repeated crashes

Two seeds of 6e04b119 still ended with this `EIO`, and one more case was known. They had three causes, each a gap in the proof that the recovered healthy set is current.

| Case | Why the proof failed |
|---|---|
| Seed 456263665189: a takeover was interrupted before the metadata was restored | Its reconciliation had given the members a record of its own epoch. The proof accepted only a record of the epoch that last served. |
| Seed 456263694080: the members with the write had lost power, and the one without it had not | The bound was the highest rank of a member without a proof, which is the damaged write itself. |
| The controller restarts during the takeover after the recovery | The bound was only in its memory. |

This entry said that the first seed's lost mark replaced an intact version. The replay shows otherwise: the block had never been written, and the mark replaced a hole. A mark over data is refused, and its target is evicted and kept.
The block still read `EIO` where it should have read zeros.

The second row was the real gap. A FUA write in flight could be durable before an eviction, and be acknowledged once the members merely *held* the record of that eviction. A power loss then left a flushed write without the record under which it was flushed.
That is why a member without continuity proved nothing.

**Fix.**

- A write that was in flight at an eviction counts as durable only once the empty trim after the record is. Writes that were acknowledged before the eviction do not wait, so a flush still passes writes that are blocked on a full disk.
- A member that has lost power therefore still has the record of every healthy set under which it has flushed a write. If no member has a later record, the bound is the lowest rank of a member with continuity, whatever the others have.
- The takeover commits that bound as `flush_bounds`, so it outlasts a restart. That needs feature level 6, which `metadata recover` now restores at once, and not in the next sweep. The export still fails, since unflushed writes may be lost.
- A record copy claims the barrier whenever its membership has no `awaited_replicas`, whichever epoch it is from. An unconfirmed recovered membership claims none, so a takeover cannot create its own proof.

| Option | Why not |
|---|---|
| Clear `awaited_replicas` instead, together with setting `may_lack_writes` (built) | It needs no new field, and passed 14,000 seeds. But the model refuted it in 20 steps: the takeover could then leave out a member that stopped answering, and with it an acknowledged write that had survived every fault. |
| Let every write in flight wait for the sync | It adds a sync to the stall of each eviction. Only a flush makes a promise that must outlast a power loss. |
| Let no flush complete until the trim is durable (built) | A flush of earlier writes would wait for a write that is blocked on a full disk. |

**Tests.** Each of these fails without the fix: `recovery_after_an_unfinished_takeover_discards_a_damaged_unacknowledged_write`, `recovery_discards_a_damaged_unacknowledged_write_of_a_member_that_has_lost_power`,
`second_takeover_after_a_recovery_and_a_power_loss_discards_a_damaged_unacknowledged_write` and `write_in_flight_is_flushed_only_once_the_members_have_synced_the_record_of_the_eviction`. Seed 456263694080 passes with the same faults. The other seed has another schedule now.

The model now has the bound, and checks that each current member which reaches it has every flushed write. Its large suite passes. Its flush had always synced the record, so it was stronger than the product in exactly this point, and could not have found the gap.

It also gave a counterexample in 21 steps: an image from between a write and the record of the eviction, restored without a reboot, passed for a power loss. The model's witness had omitted the trim from its durable position.
The product's has it, because the flush now waits for that sync, so the image opens as rolled back. `recovery_lists_a_loss_for_an_image_that_lacks_only_the_record_of_an_eviction` runs those steps on the product.

**Cost.** An eviction with writes in flight starts one sync, for which their flushes wait. A takeover after a recovery and a power loss takes one more commit.

## What remains

The read still fails if 0.5.0 served the last epoch, which `takeover_after_a_recovery_serves_no_older_version_of_an_unreadable_block` shows to be necessary. It also fails if no member proves its continuity, as it
[does without a recovery](damaged-newest-member-serves-alone.md), if a takeover had recorded a possible loss before the metadata was lost, or if a member has lost power and the cluster is below feature level 6. No data is overwritten: a member that has an older version of the block is evicted and kept.
`recovery_after_a_power_loss_of_every_member_discards_a_damaged_unacknowledged_write` is expected to fail.
