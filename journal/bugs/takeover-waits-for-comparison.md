# A takeover waited for the whole comparison of indexes

**Found by** a model that tested [that comparison](vote-erases-intact-member.md) and did not write it. No release had it.

**Symptom.** One of three members rebooted and returned with 50 ms of disk latency, and the controller restarted. With 900 MiB in one shard, the first read
succeeded after 6 s instead of 1.4 s, and got `EIO` first at an I/O timeout of 5 s.

**Cause.** The takeover compared the members' indexes before it served, without a deadline, and each scan waited for the slowest member.

**Fix.** The comparison first got a deadline of 1 s, and then continued in the background. On real processes, that read took 2.2 s without an error, in 2 of 2 runs.
But a diverged member could answer reads meanwhile, and a controller restart ended the comparison. The whole comparison has since been removed.

**Tests.** `takeover_does_not_wait_for_a_long_comparison` fails with a comparison that has no deadline. `writes_below_the_minimum_do_not_wait_for_a_long_comparison` tests the same for a rebuild.

**Cost.** A diverged member [is not found](diverged-target-joins.md#what-remains) by a takeover.
