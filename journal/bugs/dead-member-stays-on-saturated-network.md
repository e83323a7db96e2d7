# A killed member on a saturated network was evicted too late for the waiting writes

**Found by** a model that tested the fix for [saturated networks](saturated-network-evicts-members.md) and did not write the code.

**Symptom.** Writes saturated 75 Mbit/s, and one of three members was killed. Its eviction took 14.5 s, and writes failed with `EIO` in five of five runs.

**Cause.** An eviction needs a survivor's answer to a ping that was sent after the failure. That ping waited behind all queued writes.

**Fix.** After a disconnect, a congested member also counts as a survivor if its progress arrives 1 s or more later.

**Test.** `disconnected_member_is_evicted_before_the_congested_links_have_drained` (simulator), which failed without the fix.
The script that first showed the bug passes in three of three runs, and so does its control.

**Limit.** A member that is paused or cut off without a disconnect is evicted only once another link has drained, because until then the others are delayed too.
Writes that had already waited 20 s failed in one such run at 75 Mbit/s. That is the same overload in which [reads time out](saturated-network-evicts-members.md#reads-time-out-behind-the-writes-open).
