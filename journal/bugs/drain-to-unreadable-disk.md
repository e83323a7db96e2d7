# A drain trusted a copy that it had only written

**Found by** a model that tested the documented caveats and did not write the code.

**Symptom.** A disk accepted writes and failed reads. A drain moved a sole copy there and erased the source. A two-copy
volume on that disk also raised `data_lost`, although its other member was intact.

**Cause.** A full copy counted as a check. Any unrepaired mismatch counted as a loss.

**Fix.** A join outdates the last check, and the next one reads the new member. Its result is for each member: with one
flag for all, a source with intermittent errors would block its own drain. `data_lost` needs a block that no member returned.

**Test.** `drain_keeps_the_source_while_the_new_copy_cannot_be_read_back`, which fails when a join counts as a check.
`drain_of_a_source_with_intermittent_read_errors_finishes` covers the other direction.

**Cost.** Each move or replacement reads all members once, at the check's limit of about 100 MiB/s for each shard.
