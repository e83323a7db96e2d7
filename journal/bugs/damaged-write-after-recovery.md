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

**Open.** No safe fix is known. An attempt trusted the other members when all of them proved their continuity. It removed the error, and made
`takeover_after_a_recovery_serves_no_older_version_of_an_unreadable_block` return old data: there the write was acknowledged after an eviction that no node has
stored, which looks the same. The attempt was undone. The checker does not know this ambiguity, and is unchanged.

The two cases would differ if no write were acknowledged until the remaining members had synced the record of an eviction. That was not attempted. It adds
a sync to the stall of each eviction, and the stores of earlier releases would still lack that proof.

**Test.** `takeover_after_a_recovery_discards_a_damaged_unacknowledged_write` is expected to fail. Without the metadata restore,
`takeover_discards_a_damaged_unacknowledged_write` passes.
