# A member that reconnects on a saturated network makes writes time out

**Found by** a model that tested [the fix for saturated networks](saturated-network-evicts-members.md) and did not write it.

**Symptom.** Writes saturated a shared link of 75 Mbit/s. One of three members restarted at once, or its connections were reset. Writes then failed
with `EIO` at the default timeout, in 4 of 4 runs. If the member stayed down, none failed. No data was wrong.

**Cause** (from reading). The member resumes before its eviction, and falls behind the others. No rule counts against it while their
pings are late too, so it was evicted only after 19 to 23 s.

**Open.** The earlier fix exposed this. We kept that fix, because the code before it usually evicted down to one copy under the same load, without any fault.
No fix was tried. One idea is not to resume a member while the others are congested and enough of them remain.

**Test.** `write_succeeds_while_a_reconnected_member_lags_behind_congested_ones` (simulator) is expected to fail. A reset alone did not
show the bug there, since its links share no bandwidth, so the test also slows the new connection.
