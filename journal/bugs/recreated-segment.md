# A recreated segment vanished in a power loss

**Found by** the simulator, in seed 586119783742 of commit 8ed28fd. A model that did not write the code read the replay.

**Symptom.** A fault deleted a segment, and an allocation created it again. The store wrote and synced blocks in it, and became the only copy. A power
loss then dropped the file. The real daemon also needs the descriptor to have left its cache; that was not run.

**Cause.** The store syncs its directory only for new names, and did not know that this one was new again.

**Fix.** A write or an allocation no longer creates a file whose name the store has synced. On `NotFound` the store forgets the name and repeats the
write. The journal had the same mistake: it now creates a file only where a directory sync follows.

**Test.** `blocks_that_are_synced_in_a_recreated_segment_survive_power_loss` lost its block without the fix.

**Cost.** A lookup in a small set for each disk write. A frame for a deleted journal segment fails its stores even if the descriptor was closed.
