# A replaced export wrote over flushed data

**Found by.** A model that tested replication and did not write the code.

**How it showed.** A volume was forced away from a controller node that was cut off from the manager, and returned to it
when the partition ended. A write that had waited on the old export was acknowledged, over flushed or reverted data.

**Cause.** The node restarted the volume from its old assignment. The new one waited 3 s for the old client to drain.
Meanwhile the takeover committed the old export as the writer, and the manager checked only the node and the healthy
set.

**Fix.** Each commit names the version of its specification. The manager answers `Outdated` to a takeover's commit, or a
change of the writer or `min_export`, from an older one. The controller drops that proposal and decides again from the
next assignment. Evictions are exempt, so they never wait for a drain. A forced attach of a snapshot, which moves the
head's export too, now gives that export a new id.

**Test.** `waiting_write_of_a_replaced_export_fails_when_the_volume_returns` failed on the old code: the write
completed. `old_specification_commits_an_eviction_but_no_takeover_and_no_writer` covers the manager. Random seeds now
delay assignments. The first version of the fix did not send the assignment after a new URI had raised its version,
which an existing manager test showed.

**Cost and limits.** A takeover that overlaps a detach or a forced attach waits for the old client's drain, at most 3 s.
Each attach sends one more assignment. A client that reconnects to the same URI after the volume is attached there again
is a client of the new export.
