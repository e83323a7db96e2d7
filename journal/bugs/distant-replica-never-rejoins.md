# A distant replica does not rejoin

**Found by** a model that tested the fixes and did not write them.

**Symptom.** With a round trip of 120 ms or more, it stayed stale after its second pause or third restart (4 of 4
runs). Release 0.4.0 needed five restarts.

**Cause.** A replica that waits for its rebuild is pinged back to back, and each wait above 50 ms counted as a pause. Its
rebuild delay therefore started again without end. Above 400 ms it also counted as slow, even beside a single member.

**Fix.** Only the part of a wait above the link's shortest round trip counts as a pause. A slow replica stays out only if the
members would suffice to evict it: two failure domains, or `--min-replicas`.

**Tests.** `constant_round_trip_time_does_not_count_as_a_pause` and `slow_replica_rejoins_if_too_few_members_exist_to_evict_it`
(simulator). Both timed out without the fix. In the finder's case, it rejoined after each of three pauses and six restarts.

**Cost.** A member with a constant round trip below 400 ms is no longer evicted under load, so every request takes that long.
Beside a single member, a replica that keeps pausing for under 5 s now rejoins, and its pauses delay requests.
