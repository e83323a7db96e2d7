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

**Fix.** The takeover computes a bound on the flushed writes of each shard. Under the recovered healthy set, each member with a proof has them all, so the lowest of those ranks is a bound. A later healthy set can consist only of members without a proof,
and the highest of those has kept its flushed writes. A member that reaches both may replace a source with an unreadable block. The export still fails, since unflushed writes may be lost. There is no bound if a member is rolled back, empty or
below its watermark, or if another replica may have joined.

The takeover keeps the bound in memory, because its own reconciliation replaces the record copies that prove it. Removing the proven members from `awaited_replicas` would outlast a crash, but the selection, and every controller of 0.5.0, would take their continuity
as a proof against the other members too.

**Tests.** `takeover_after_a_recovery_and_a_power_loss_discards_a_damaged_unacknowledged_write` was an expected failure. It now also compares the block, and fails without the bound. Seed 525453230784 passes.
`flush_bound_covers_each_member_that_may_have_served_alone` has the cases without a bound. The model has no damaged blocks, so it does not check this rule.

## What remains

The read still fails if the controller also restarts during that takeover, or if 0.5.0 served the last epoch. No data is overwritten: a member that has an older version of the block is evicted and kept.
`second_takeover_after_a_recovery_and_a_power_loss_discards_a_damaged_unacknowledged_write` is expected to fail.

## After repeated crashes

Seed 456263665189 of 6e04b119 reaches the same `EIO` without a power loss. Controllers and replicas crash three times within 2 s, once during a takeover. A bit then flips on one member, in the block of a write that was never acknowledged, and older metadata is restored.
The first takeover drops that source, as it should, but cannot commit in recovery mode. The takeover after `metadata recover` keeps the source, and writes a lost mark over the other member's previous version.

Seed 456263694080 also ends with a lost mark on every member, after repeated crashes and a recovery. It was not traced to its write.

Why the second takeover decides differently is not known, and no fix was tried. `recovery_after_repeated_crashes_discards_a_damaged_unacknowledged_write` runs that seed, and is expected to fail.
