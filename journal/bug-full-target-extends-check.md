# A replica on a full disk kept an old check valid

**Found by** a model that read the erasure guard and did not write it. It was shown only in the simulator.

**Symptom.** A stale replica was emptied for its full disk, which stayed full. Much later, another replica returned with a store
that did not open. That store was erased at once, although the only member had a bad block by then.

**Cause.** A check counted for as long as any target was blocked.

**Fix.** A clean check permits the erasure of a target for 60 s.

**Test.** `check_for_a_target_that_stays_full_permits_no_later_erasure` fails without that.

**Cost.** The members are read again for each later erasure.
