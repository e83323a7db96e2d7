# A working member on a congested link is evicted in favour of one whose disk hangs: open

**Found by** a model that tested the fix for [a slow member of two](slow-member-of-two-stays.md) and did not write the code. Release 0.4.0 has the bug too.
The fix for [saturated networks](saturated-network-evicts-members.md) hid it, until the former fix restored the limit of 5 s.

**Symptom.** A write of 32 MiB needed 9 s on one member's link of 30 Mbit/s, and the other member's disk hung 1 s into it. At 5 s the member that was completing
writes was evicted. A request failed with `EIO`, and the volume was unavailable until the disk returned, in four of four runs. With three members, of which two
shared the link, both working members were evicted in two of two runs. No data was wrong. With a write of 10 MiB, the hung member was evicted and no request failed.

**Cause.** The ping waits behind the writes, so the verdict is a dead link. For that verdict, `build_failure_report` in `shard/health.rs` counts every member
that answers a new ping as a survivor, and asks for no sync. A disk that has hung for less than 5 s is not suspected yet.

**Attempt.** We made the survivors complete a new sync if the accused member had completed a write behind a late ping in the last 5 s. That took a few lines, and the
scenario below then passed. But it delayed the eviction of a very slow member, and of one that had stopped 4 s into the burst, until the survivor's sync. In the simulator,
both took 5.54 s instead of 5.14 s beside a disk with a latency of 1 s, and 5.19 s either way beside a prompt disk. A slower sync would delay them longer.
An earlier change of these rules had let requests time out behind a member that stayed, so we did not keep this one. It ran neither on real processes nor with random seeds.
The next thing to try is the same change, measured on real processes with a saturated disk on the survivor.

**Tests.** `hung_disk_is_evicted_after_a_burst_of_9_seconds` (simulator) is expected to fail. `hung_disk_is_evicted_after_a_burst_of_3_seconds` is its control, and passes.
