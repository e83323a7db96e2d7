# No seed could fail for a missing export failure, or for a torn block after a salvage

**Found by.** A model that read the checkers and did not write them.

**How it showed.** 100,000 seeds passed while several bugs let a surviving client read old data.

**Cause.** The allowance for unflushed writes covered every client. After one salvage, the history checker also excused
torn blocks, and every lost-data error, for the rest of the run. Every simulated client was local.

**Fix.** The checker `own_writes` requires that no client reads data older than its own acknowledged write, and that no
block is torn. A lost-data error is excused only for a block that was not written since the loss. TCP seeds have remote
clients. With that alone, 10,000 fresh seeds on the old code still had no violation, so a new fault crashes one replica
and then cuts the power of the others while none can sync.

**Test.** With the export's failure after a possible loss removed, 280 of 4,000 fresh seeds failed. With the [adopted
replica's proof](adopted-replica-hides-lost-writes.md) put back, 5 of 4,000 did. The stricter rules after a salvage
found nothing, and no deliberate bug has exercised them. One seed failed because a delayed assignment arrived after the
faults had ended; that delay now ends with them.

**Cost and limits.** After a loss that leaves no evidence, such as an unmarked copy of old metadata, `own_writes` skips
that volume. The simulator has no bind failures.
