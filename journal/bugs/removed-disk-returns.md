# A removed disk returns to service when mounts change

**Found by** a model that followed untried leads on real processes and did not write the code.

**Symptom.** The first of a node's two disks was drained and removed, and the mount points were exchanged at the next start. The removed
disk was `healthy` again. The good disk was not opened and was declared lost, so its one-replica volume was unavailable until
`disk add` (3 of 3 runs). No data was lost.

**Cause.** The node stored the removal by path, and the manager returns any lost disk to service that a node reports.

**Fix.** The node also stores the removed disk's id. If it finds that disk at another path of `data_dirs` at a start, and another
disk at the old path, the removal moves to the new path. The `.disks` file gains a field, and older files still load.

**Test.** `removed_disk_stays_closed_when_its_mount_point_is_exchanged` in the replica daemon's suite failed without the fix.

## Other changes of the mounts

A removed disk still returned if it was removed while its node was down, and was unmounted at the node's first start. The node created a new disk at the empty
mount point, and the manager took that report as the end of the removal. It also returned if it moved to a listed path and its old path was then empty.

**Cause.** Only the node remembered a finished removal, and it did so by path.

**Fix.** The disk's record keeps `was_removed`, and stays until its node is removed. If that node reports the disk again, the manager repeats the removal at the reported path, unless `disk add` has opened it.
A pending addition shows that. So does a permission that the node has stored, which keeps an unmarked copy of the metadata from closing a disk that was added since. A restore drops the flag, and another node may take the disk.

**Tests.** `removed_disk_returns_to_its_node_only_through_an_addition` (manager) failed without the fix. The script that was expected to fail is now the end-to-end test
`removed_disk_that_was_unmounted_at_the_first_start_stays_out_of_service`.

**Cost.** One record remains for each removed disk. Listing the same disk in `data_dirs` again now needs `disk add` too. The manager does not remember a removal by an earlier release.
