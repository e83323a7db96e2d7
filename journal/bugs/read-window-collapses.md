# The read window collapsed on slow, parallel disks

**Found by** a model that tested the bounds on reads and did not write them. The bug came from that fix, and was in no release.

**Symptom.** With a constant disk latency of 700 ms and 1,024 reads in flight, one copy served 20 reads/s, and 772 of 1,770 failed with `EIO`.
Release 0.4.0 served 1,451 reads/s without an error.

**Cause.** A window shrank whenever a read took over 600 ms, although a smaller window did not shorten it.

**Fix.** A window measures the latency at its minimum size, and reacts only to the delay above that.

**Tests.** `window_opens_fully_on_a_slow_disk_whose_latency_does_not_depend_on_its_load` ended at 16 blocks without the fix. The finder's
case then had no error in 3,730 reads (1 run). A disk that hangs under read load was still evicted without a client error (2 runs).

**What that missed.** The case still served only 142 reads/s. Each round of reads left the disk without progress for over 400 ms, so
`throttle_reads` reset the window. It now does so only if a read has taken 1.5 times the latency at the minimum size.
`disks_with_a_constant_high_latency_serve_a_deep_queue_in_parallel` had 144 reads/s without that.

**Cost.** Over 20 s the case serves 1,098 reads/s, and its longest read takes 5.7 s (1 run). When a fast disk becomes slow, the window shrinks
once, and then needs six rounds to open again.
