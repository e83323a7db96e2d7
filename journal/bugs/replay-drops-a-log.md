# A replay across two log switches dropped a log

**Found by** a model that tested the core and did not write the code.

**Symptom.** A replica was restored from an `rsync` copy of its running data directory. It rejoined as healthy, and returned zeros for 10 to 16 MiB of flushed
data, in 3 of 8 attempts. One outdated copy of the superblock did the same.

**Cause.** The copy had a superblock from two checkpoints before its logs. The replay froze a memtable at each `SwitchLog`, and the second replaced the first. The
store lacked that log's changes but reported the latest position, so the rebuild skipped them.

**Fix.** The chain ends before a second switch, and the store opens there as rolled back. Of two intact superblocks, the one that is further ahead counts. The manifest, the index and the
data are bound to the superblock by checksums, so versions of them from another time show as damage.

**Tests.** `backup_whose_logs_are_two_checkpoints_ahead_of_its_superblock_opens_at_a_prefix_as_stale` and `one_outdated_copy_of_the_superblock_loses_nothing` read zeros without the fix.

A model that tested the fix read that a first copy from before the store's creation would still win, and clear the store. It no longer does
(`first_superblock_from_before_the_creation_does_not_clear_the_store`).

**Cost.** None.
