# A takeover waited for the whole comparison of indexes

**Found by** a model that tested [that comparison](bug-diverged-target-joins.md#a-difference-outside-the-sample) and did not write it. No release had it.

**Symptom.** One of three members rebooted and returned with 50 ms of disk latency, and the controller restarted. With 900 MiB in one shard, the first read
succeeded after 6 s instead of 1.4 s, and got `EIO` first at an I/O timeout of 5 s.

**Cause.** The takeover compared the members' indexes before it served, without a deadline, and each scan waited for the slowest member.

**Fix.** It waits at most 1 s, and the comparison continues in the background. So does a rebuild below `--min-replicas`.

**Tests.** `takeover_serves_before_a_long_comparison_finds_a_diverged_member` and `writes_below_the_minimum_do_not_wait_for_a_long_comparison` fail without the deadline.
On real processes, that read now takes 2.2 s without an error, in 2 of 2 runs.

**Cost.** A diverged member can answer reads until the comparison reaches its blocks. Any other rebuild after a node's restart still waits for its comparison,
which took about 5 s for each GiB at that latency.
