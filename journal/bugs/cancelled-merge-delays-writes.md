# A cancelled partial write delayed later writes of its block

**Found by** the simulator, in seed 784484703012 of commit fa2c728. The seed also fails on 2ec9230. It was not shown on real processes.

**Symptom.** With no fault and an I/O timeout of 200 ms, the first trim after a detach and an attach timed out. With the default timeout of
30 s, it would only have been late.

**Cause.** While a partial write that has waited for a proof reads its block, the write fence holds back writes of that whole block, until
the first periodic check after 250 ms. Only a mutation of the block ended this priority early. A merge that was cancelled, here by the detach, or whose read failed, kept it.

**Fix.** The priority of a block without a pending merge ends when a connection closes, and at each periodic check, which is every 50 ms
while a request waits.

**Test.** `merge_that_a_detach_cancels_delays_no_write_of_the_next_export` (simulator) failed without the fix: its write took 308 ms.
The seed passes with it.

**Cost.** None is known. It was not measured.
