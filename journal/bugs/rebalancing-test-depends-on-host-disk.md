# A rebalancing test depended on how full the host's disk was

**Found by** one failure of `rebalancing_moves_plain_volumes_and_clones_but_copies_their_base_once`: after 90 s, 7 clones had moved instead of 8.

**Cause.** Rebalancing stops when two disks' loads differ by under a tenth of the higher one. A load includes the used part of the file system, and the test's two nodes shared the host's.
At 82% used, the tolerance is almost seven replicas, and the test's threshold was just beyond it. The product behaved as documented.

On an ext4 of 60 GiB, the test failed with the same message at 82% used, and passed at 60% (one run each).

**Fix.** The test gives each disk a `capacity_bytes`, so its load counts only its own replicas. It passes at 82%. Its assertions are unchanged.
