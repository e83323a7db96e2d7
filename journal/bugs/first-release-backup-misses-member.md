# A backup of 0.1.0 led a recovery to a stale replica

**Found by** a model that tested backup and recovery and did not write the code.

**Symptom.** After the backup, a third node became the volume's only member. It was down during `metadata recover --skip-losses`, which served a
stale replica. The current store then returned as an orphan.

**Cause.** The recovery waited only for the disks that the backup placed. Stores of 0.1.0 have no record copy, and so cannot name a later placement.

**Fix.** For such a volume, every listed disk that has not reported is a missing member.

**Test.** `any_unreported_disk_may_have_a_volume_of_the_first_release` (manager), which failed without the fix.

**Cost.** While any listed disk is absent, such a volume is recovered only with an accepted loss.

## Unused and unmounted disks

A model that tested the fixes and did not write them got old data again, with every node up. The member's disk was either
[unused as a possible copy](disk-copy-displaces-original.md), which was a regression of that fix, or unmounted and therefore listed as lost.

**Fix.** For such a volume, a store on an unused disk is a loss, and a lost disk is a missing member. No disk's record is dropped in recovery mode.

**Test.** `unused_or_unmounted_disk_may_have_a_volume_of_the_first_release` (manager), which failed without the fix.

**Cost.** A disk that the backup already lists as lost also needs an accepted loss.
