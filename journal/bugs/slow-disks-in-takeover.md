# Equally slow disks evicted members in a takeover, and no rebuild finished

**Found by** a model that tested the core and did not write the code.

**Symptom.** Every disk had a latency of 1 s, with which the volume served. After a controller restart, two of three members were evicted and a read
got `EIO`. At 1.5 s, each attempt of a rebuild ended with "it made no progress for 5 s". Release 0.4.0 evicted them too.

**Cause.** An open or a file sync is about six disk operations in a row. Only a serving member's wait was compared with its peers'. Every other
replica failed its attempt after 5 s. A takeover then started again, or went on with the first member whose second open ended.

**Fix.** A replica that answers pings has 30 s for its disk in a takeover or a rebuild. It still fails after 5 s during which the others were prompt,
unless it is a rebuild's target, for which no request waits. A takeover waits for a member whose open has timed out, until it is 2 s behind the others or has failed four times.

A first attempt doubled the timeout after each failure. Each failure cost a new epoch with its own syncs, and the rebuild still did not end in 50 s.

**Tests.** `takeover_keeps_members_whose_disks_are_equally_slow` and `rebuild_finishes_on_a_disk_that_is_as_slow_as_the_members` fail without that. On real
processes, the takeover ended with three members after about 15 s and the rebuild joined, each in 2 of 2 runs.

**Cost.** A rebuild's target whose disk hangs under an idle volume holds its rebuild for 30 s instead of 5 s.

**Limit.** An open still has 5 s for each attempt. In the simulator, with 2 s for each operation, a takeover started again and then evicted two members.
No data is lost then. Meanwhile the reason calls the running nodes unreachable. `takeover_keeps_members_whose_opens_time_out_repeatedly` is expected to fail.

**The test at 1 s depends on its seed.** With cluster seeds 0 to 11, `takeover_keeps_members_whose_disks_are_equally_slow` evicted a member in 6 of 12 runs at a latency of 1 s, and in none at
700 ms. With a writeback window of 32 blocks the counts were 8 and 1. The test uses seed 0, so the limit is nearer to 700 ms than it suggests.
