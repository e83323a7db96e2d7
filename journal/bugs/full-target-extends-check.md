# A replica on a full disk kept an old check valid

**Found by** a model that read the erasure guard and did not write it. It was shown only in the simulator.

**Symptom.** One stale replica's disk was full. Another had a store that did not open, and went down during the check for its erasure.
It returned much later and was erased at once, although the only member had a bad block by then. A first attempt to show this, with
the check for the full replica itself, passed: emptying that replica ends the check.

**Cause.** A check counted for as long as any target was blocked.

**Fix.** A clean check permits the erasure of a target for 60 s.

**Test.** `target_that_stays_full_does_not_extend_the_check_for_another` fails without that.

**Cost.** The members are read again for each later erasure.
