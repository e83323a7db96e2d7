# A very slow member of two was never evicted, and requests timed out

**Found by** a model that tested the fix for [saturated networks](saturated-network-evicts-members.md) and did not write the code. That fix caused it, and no release has it.

**Symptom.** One of two members had a link of 450 kbit/s or a disk latency of 3 s, and the other was prompt. Three to five of ten reads or flushes failed with `EIO` at the default I/O timeout.

**Cause.** A member that completed writes had 25 s for each ping or sync. A read can wait for two pings in sequence, and a flush for two syncs, so requests timed out without a verdict.

**Fix.** Beside a prompt member, a ping, sync or read has 5 s again, as in 0.4.0, whatever the I/O timeout. So has every wait of a takeover.
The 25 s remain for background queries, and for delays that all members share.

**Tests.** `member_with_the_only_congested_link_is_evicted_after_the_dead_timeout` and `member_whose_syncs_hang_is_evicted_although_its_slow_disk_completes_writes`
(simulator), which both fail without the fix. The takeover's limit has no test of its own. The script that first showed the bug passes with a slow disk, with both slow links,
and with one of three replicas down, in one run each. The script for the saturated network still had no eviction in three runs.

**Cost.** A working member that is 5 s behind a prompt one is evicted, even if that leaves one copy. With `--min-replicas 2`, no write is acknowledged on that copy alone.
