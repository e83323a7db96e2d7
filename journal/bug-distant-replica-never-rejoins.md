# A distant replica does not rejoin

**Found by** a model that tested the fixes and did not write them.

**Symptom.** With a round trip of 120 ms or more, it stayed stale after its second pause or third restart (4 of 4
runs). Release 0.4.0 needed five restarts.

**Cause.** By reading, a candidate is pinged back to back, and each wait above 50 ms counts as a pause.

**Open.** No fix was attempted, and there is no test yet.
