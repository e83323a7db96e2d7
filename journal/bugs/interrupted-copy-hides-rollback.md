# An interrupted copy made a rolled-back store look current

**Found by** a model that tested replication and did not write the code, by reading.

**Symptom.** None was observed. A member loses flushed records of one shard, and a takeover keeps it for another shard. If the copy to
it is interrupted by a reboot, and the source is destroyed, the next takeover would serve its old data without a salvage.

**Cause.** The store dropped its mark of the rollback at the start of the copy, which was safe only for an evicted replica.

**Fix.** The mark stays until the copy ends, or until a salvage makes the store a source.

**Test.** `rolled_back_store_stays_stale_until_its_rebuild_ends` failed without the fix. It covers the store; the whole sequence
was not run.

**Cost.** None.
