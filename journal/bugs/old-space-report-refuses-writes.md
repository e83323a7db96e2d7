# The old report of a disconnected member refused writes

**Found by** a random simulator seed, which a model that worked on the store ran.

**Symptom.** A write failed with `ENOSPC` ten seconds after every disk had space again.

**Cause.** A shard kept a member's last report of a full disk while that member was disconnected.

**Fix.** While no connected member is full, such a write waits until the member reports again or is evicted. It is not sequenced meanwhile,
because the disk may still be full.

**Test.** `old_report_of_a_disconnected_full_member_refuses_no_write` (simulator), which fails without the fix. So does seed
305720719517 on commit 249608b, and it passes with it.

**Cost.** If that member neither returns nor can be evicted, the write fails with `EIO` at the timeout instead of `ENOSPC` at once.
