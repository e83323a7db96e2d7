# Flushes succeeded from a deleted journal file

**Found by** a model that tested the core and did not write the code.

**Symptom.** Another program deleted an idle journal's segments. 150 later flushes succeeded, and a power loss took 63 to 66 of
their blocks. `volume verify` also said that it rewrote a deleted marker file, which never returned.

**Cause.** Only the blocking sync checked the file's link count. A write with `RWF_DSYNC` under io_uring did not, and kept the
descriptor after an error too.

**Fix.** The completion of a durable write checks the link count, and any failure closes the descriptor. The marker write that
follows a failed one also syncs the directory.

**Test.** `durable_write_to_a_deleted_file_fails_and_the_next_one_creates_it` fails without the check.

**Cost.** One `stat` call for each frame and marker write. The stores in a frame that meets a deleted segment fail, as after any failed sync.
