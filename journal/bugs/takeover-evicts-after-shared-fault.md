# A takeover evicted members that returned together after a shared fault

**Found by** a model that tested replication on real processes and did not write the code.

**Symptom.** A controller started while every replica's disk stalled for 7 s, or was unreachable for 25 s. When all returned together, each of eight volumes evicted two of its
three members (4 of 4 runs). No data was lost. Release 0.4.0 does the same.

**Cause.** The 2 s that a takeover waits for a member ran out during the fault, so the first member to open was selected at once.

**Fix.** That timeout restarts when a takeover that lacked members can first select one. It restarts only once, so that a flapping member can still serve.

**Test.** `takeover_keeps_members_that_return_together_after_a_long_partition` had two evictions without the fix.

**Cost.** If only some of the members return after such an outage, the volume serves 2 s later.
