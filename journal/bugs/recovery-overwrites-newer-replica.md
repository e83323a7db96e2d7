# A newer replica that returned after a lossy recovery was overwritten

**Found by** a model that compared the documented promises. The runbook stated it as a limit, although [a salvage keeps such a replica](salvage-overwrites-newer-replica.md).

**Symptom.** The only current replica was down, and the operator accepted its loss in `metadata recover`. The replica then returned and was rebuilt,
which erased the flushed writes that only it had.

**Cause.** The controller compares a replica with the volume only if the membership lists it as unreached. The recovery listed none, and it switched the comparison
off for each listed one that had not reported, because it took the operator's acceptance for a permission to erase.

**Fix.** Accepting a loss now only lets the volume continue. The recovery lists every disk that may have a replica and has not reported one: the placed and former
disks of the record and of its newest copy, the missing members, and the disks with a tombstone. If such a replica returns with writes that the volume lacks, it is kept until a
salvage or `volume accept-loss`.

The recovery cannot list a disk of which no reporting node knows. Its store returns as an orphan, and repair could choose that disk as a rebuild's target. So after a lossy recovery,
a disk with an unlisted orphan of the volume takes no replica of it until `node delete-orphans`. A salvage can still use that orphan.

**Another option.** The controller could compare every store from before the recovery's epoch, with no list. It would then have to open each retiring replica before its deletion, for good, and could not
tell a history that the operator has seen in the plan and given up. That was not built.

**Tests.** `salvage_returns_the_writes_that_a_recovery_has_given_up`, `replica_from_before_a_recovery_is_rebuilt_once_its_loss_is_accepted` and
`newer_replica_of_which_a_recovery_did_not_know_is_not_overwritten` (simulator) fail without the fix.
`replica_that_a_recovery_has_given_up_is_rebuilt_if_it_has_no_further_write` shows that no other replica is kept.

Two of the first 3,000 seeds with the orphan rule left a volume degraded. In one, a disk had reported a store without a readable record, and was not listed; now it is. In the other, two old disk images
came into use after the recovery. They are unknown orphans by design, so the simulator's operator now deletes them, as the runbook says.

**Cost.** No record or message changes. As after a salvage, a replica is also kept if its extra writes were never flushed, and without a spare node the volume is degraded until the
operator decides. The replicas of `another history` that the plan has named are still overwritten.
