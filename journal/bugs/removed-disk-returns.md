# A removed disk returns to service when mounts change

**Found by** a model that followed untried leads on real processes and did not write the code.

**Symptom.** The first of a node's two disks was drained and removed, and the mount points were exchanged at the next start. The removed
disk was `healthy` again. The good disk was not opened and was declared lost, so its one-replica volume was unavailable until
`disk add` (3 of 3 runs). No data was lost.

**Cause.** The node stored the removal by path, and the manager returns any lost disk to service that a node reports.

**Fix.** The node also stores the removed disk's id. If it finds that disk at another path of `data_dirs` at a start, and another
disk at the old path, the removal moves to the new path. The `.disks` file gains a field, and older files still load.

**Test.** `removed_disk_stays_closed_when_its_mount_point_is_exchanged` in the replica daemon's suite failed without the fix.

## What remains

A removed disk still returns to service:

- If it was removed while its node was down, and is unmounted at the node's first start. The node creates a new disk at the empty
  mount point, and the manager takes that report as the end of the removal.
  `scripts/known_bugs/removed_disk_returns_to_service.py` shows this, and is expected to fail.
- From reading the code: if it moves to a listed path and its old path is then empty, if either path is not in `data_dirs`, or if
  release 0.4.0 removed it.

No fix was attempted for these. The manager would have to remember the removal, and a report does not tell it whether `disk add`
opened a disk. Run `disk remove` again, and `disk add` for a disk that was not opened.
