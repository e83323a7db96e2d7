# An interrupted salvage let the newer replicas be overwritten

**Found by** a model that followed untried leads on real processes and did not write the code.

**Symptom.** A replica was evicted while the volume was idle. A client wrote without a flush, and the controller and both members
were killed. During a salvage from the evicted replica, the manager and the controller were killed just after the commit of the
healthy set. The former members then returned and were overwritten, so no second salvage could return the write (3 of 3 runs).

**Cause.** That commit listed them as unreached members, and only the next one set `predates_salvage`. The source reached the
watermark, so an ordinary takeover continued from it, and that keeps a replica only for flushed writes.

**Fix.** `propose_healthy_set` records the salvaged replicas in the same commit. It has no known cost.

**Test.** `salvage_that_is_interrupted_after_its_selection_keeps_the_newer_replica` in the simulator's suite failed without the fix.
On real processes, the first case now keeps both replicas, and a second salvage returns the write (2 of 2 runs).

## What remains

A salvage that is interrupted at this point takes effect without a `volume_salvaged` event.
