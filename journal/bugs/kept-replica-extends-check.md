# A kept replica let an old check permit a later erasure

**Found by** a model that tested the erasure guard and did not write it.

**Symptom.** While a replica was kept, `volume set --replicas 1` erased a member at once. The other had a new bad block.

**Cause.** A check counted for the whole period with a surplus replica, which a kept one never ends.

**Fix.** A lower replica count starts a new check. A complete member departs only once every remaining one was read.

**Test.** `lower_replica_count_needs_a_new_check_while_a_replica_is_kept`, which fails without the new check.

**Cost.** A member that rejoins during a drain's check causes another check.
