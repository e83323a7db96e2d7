# A test of `pipevol bench` passed only on a slow machine

**Found by** models that ran the end-to-end tests with an optimized build on a 32-core VM.

**Symptom.** `bench_measures_a_temporary_cluster_with_faults_and_deletes_it` failed there, and passed in CI.

**Cause.** It injects 5 ms of disk latency, and required a p99 of at least 5 ms for writes too. A write is acknowledged from the staging
ring, and does not wait for the disk: three runs gave 0.83 to 1.07 ms. Only a debug build on busy cores was slow enough.

**Wrong guess.** We first blamed the VM's load.

**Fix.** The test keeps its load and its limits for reads and flushes. A second run, with FUA writes, requires 5 ms of the median write.

**Cost.** One more run of 2 s.
