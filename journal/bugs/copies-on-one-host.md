# Two members on one host counted as two copies

**Found by.** A model that tested the fleet commands and did not write the code.

**Symptom.** With `--replicas 2 --min-replicas 2`, the second host went down during a disk drain on the first. The volume was
`healthy` and acknowledged flushes with both members on one host.

**Cause.** The state, `--min-replicas`, the quorum for a slow eviction, a retirement, maintenance and the choice of surplus
replicas each used the size of the healthy set.

**Fix.** They all count failure domains, with the comparison that placement uses. Each replica's specification carries the
hashes of its labels, so a shard applies the count to its own members. For `healthy`, a member on a faulty disk or a silent
node does not count either.

**Tests.** `members_in_one_failure_domain_are_one_copy` and `member_on_a_faulty_disk_is_not_healthy` (manager), which failed
before the fix, and `two_members_on_one_host_do_not_satisfy_min_replicas` (real processes).

**Attempts and wrong guesses.** I first meant to raise the shards' minimum by the number of members that do not count. The
minimum and the members reach a shard in two commands, and between them it would have acknowledged the waiting writes.

**Cost.** A volume with two replicas in one rack, as after a moved disk, is `degraded` until another rack is eligible, and
its writes wait if that takes it below `--min-replicas`.

## The release of unflushed writes

The fix above missed one count: a shard released an unflushed write once any two members had synced it. If those shared a failure
domain that was then destroyed, and the third member lost power, the write was lost and the export failed.

**Fix.** The members that have synced a write must be in two failure domains, unless all members share one.

**Test.** `write_is_retained_until_members_in_two_failure_domains_have_synced_it` (simulator), which reported `data_lost` without the fix.

**Cost.** While all members but one share a domain, as during a disk drain with two replicas, stalled syncs on that one stop the
writes after 64 MiB in a shard, until it is evicted. A volume with two members already behaves so.
