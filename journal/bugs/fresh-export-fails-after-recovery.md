# An export that was attached just after a lossy recovery failed

**Found by** a model that tested the fixes and did not write them.

**Symptom.** A detach and an attach without a pause gave a failed export (2 of 2 runs; 0 of 2 on release 0.4.0). A
second pair worked.

**Cause.** The recovery's salvage runs later, in the takeover. Since [an earlier fix](salvage-after-upgrade-keeps-export.md), it
failed any export that existed then.

**Fix.** The manager names the export that existed when the salvage was requested. The salvage fails only that one, the
forced attaches that follow it, and an export that has become the writer since. This also covers a detach and an attach while
`volume salvage` waits for a replica.

**Test.** `salvage_of_a_recovery_keeps_an_export_that_was_attached_afterwards` failed without the fix. Its first two versions
passed without it, because no watermark exposed the stale replicas, and the takeover then needs no salvage.

**Cost.** One field in the volume's specification.

**Limit.** An export that is attached during an outage, before `volume salvage` is run, still fails, although it never served: old
metadata could not show that. Seed 806390774293 on commit d966462 met this, because the simulated operator repeated only the
attach. It now detaches again if a salvage has completed meanwhile, as the error advises.
