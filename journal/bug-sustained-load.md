# Sustained writes miss the latency target, and have evicted working replicas

**Found by** the long trials in [the measurements](../docs/performance.md).

**Symptom.** No trial of a minute or more had a p99 under 2 ms; it was 1.3 to 10 s. The trials also had three evictions
without a fault. Six later trials had none.

**Cause.** Unknown. A minimal control server fell behind too, so the VM's disk was probably throttled.

**Open.** No fix was attempted, and the evictions are unexplained.

**Test.** `scripts/benchmark main --size 8G --duration 60s` measures both. CI cannot run it, because it needs an idle 32-core
machine.
