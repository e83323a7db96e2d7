# A replica with repeated short pauses rejoined again and again

The model that wrote the failure detector had measured this in [eviction-decision.md](../eviction-decision.md): a replica that paused for
250 ms in each 260 ms was evicted five times in 30 s.

**Cause.** The detector also judges a replica that waits for its rebuild, but needs over 2 s to see short pauses. The first three
evictions were followed by a shorter wait than that. Its pings, 200 ms apart, also missed most of each pause.

**Fix.** An eviction as slow counts as two flaps. The first still costs no wait, so one pause is repaired at once. The second costs 4 s.
A waiting replica gets a ping at each check. Beside two members, its wait starts again once it has paused for 400 ms more than it ran.

**Failed attempt.** The longer wait alone left four evictions.

**Test.** `replica_with_repeated_short_pauses_stays_out_until_they_end`. It allows two evictions in 52 s, and had six without the fix.

**Cost.** A replica that is evicted as slow twice within 15 s of its return stays out for 4 s, and for 16 s the third time.
