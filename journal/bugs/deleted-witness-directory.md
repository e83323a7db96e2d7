# Writes did not survive a crash after `witness_dir` was deleted

**Found by** a model that tested the managers and host files, and did not write the code.

**Symptom.** The directory was deleted under idle replicas, as logind does at a logout. Five seconds later a client made 64 writes,
and all processes were killed. Up to 64 were lost, and the export failed.

**Cause.** The staging ring and the witnesses stayed mapped after their files were gone, and nothing checked them.

**Fix.** Every 250 ms the node compares each file's inode with the mapped one. It creates the directory again, copies the ring's
entries and each witness to new files, and invalidates the old ones, which may only have been moved. While that fails, the ring
takes no entry, writes are acknowledged from the device, and `status` says so.

**Test.** `writes_survive_crashes_after_the_witness_directory_was_deleted` and
`status_names_a_staging_ring_that_cannot_be_restored` fail without the check.

**Cost.** An uncontended lock for each recorded position, and four `stat` calls a second for each store.
A crash between the deletion and the next check still counts as a power loss, and is reported as one.
