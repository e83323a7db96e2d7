# With empty metadata, a copy of a disk displaced the original

**Found by.** A model that tested backup and recovery and did not write the code.

**Symptom.** A node ran on an unused, old copy of another's disk, and registered first with empty metadata. `metadata recover
--skip-losses` served the copy, and `status` called the original a copy.

**Cause.** The first report of a disk created its record, and the other holder's claims were ignored.

**Fix.** A node stores the owner of each duplicate with its permissions, and reports it. Without a record, the manager
applies the usual rule to that owner. If the owner never returns, `disk add` puts the copy into service. For a copy that no
manager has seen, a newer record on the unused disk appears in the plan as a loss.

**Attempts and wrong guesses.** Comparing the two record copies is not enough, because writes do not change them.

**Tests.** `copy_of_a_disk_stays_unused_with_empty_metadata` (real processes) and
`newer_record_on_an_unused_duplicate_disk_is_a_loss` (manager). Both failed before the fix.

**Cost.** A field in the permissions file, and two in a node's report.

## A copy that no manager has seen

The first fix left a copy that won if it registered first, while the original was down or had the same record.

| Option | Result |
|---|---|
| Store the owner's name on each disk | Rejected on paper. A copy from before the upgrade has none, and after two moves it names a node that runs without the disk. |
| Use the disk, and list a loss in the plan | Rejected on paper. Once another volume has written to the copy, the original may no longer displace it. |
| Use a disk that has stores and no record only if its node has a stored permission for it | Chosen. `Manager::find_duplicate` lists any other as a duplicate without an owner. |

**Test.** `copy_that_no_manager_has_seen_stays_unused_with_empty_metadata` (real processes). Without the fix, `--skip-losses`
recovered the volume from the copy.

**What this fix got wrong.** Simulator seed 144750959897 showed that a salvage ignored such a disk, and that the simulated operator never added it. The
salvage is now refused (`salvage_is_refused_while_a_disk_without_a_record_has_the_volume`), and that operator runs `disk add`. So does the promise check, if
a node has started without its disk. From then on the disk may have moved elsewhere, and its return looks like that of an old copy.

**Cost.** If the metadata lacks a disk, and the disk has moved, or its node has run without it, has a new credential or last ran release 0.1.0, it needs `disk add`.
While such a disk has a volume that the metadata lacks, backups and new volumes are refused. `owner` in `duplicate_disks` can be `null`.

A copy that is mounted in place of the original on the same node is a [restored image](restored-replicas-serve-old-data.md).

## Later finds

A model that tested this fix and did not write it found two more cases. Each test is in the manager suite, and failed without its fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A backup omitted a volume on an unused disk, and its name could be taken. This was a regression. | The guard ended with the first recovered volume. | It lasts while that disk has a volume without a record. | `volume_on_an_unused_disk_blocks_backups_after_another_is_recovered` |
| A copy displaced the running original, which gave `EIO`. It was an empty image, or a restored record named its node. | Both were used without a stored permission, and a disk in use always won. | Such a disk yields to a node that has the permission, while all its volumes are in recovery mode. | `copy_that_came_into_use_without_a_permission_yields_to_the_original` |

## Restarts

Such a copy got its own permission, and only the leader's memory knew that it had lacked one. So it stayed in use if its node or the leader restarted, or its node was
down, when the original reported. A copy with stores now [stays unused after a restore](restore-serves-old-disk-copy.md). For an empty image, the disk's record
stores that it is provisional until it serves a volume, which costs one more write for each new disk.

`empty_image_yields_to_the_original_after_restarts_and_while_its_node_is_down` (manager) failed without the fix. The script that showed the
case on real processes passes, and was removed. An empty image that has received a new volume stays in use, since it has that volume's data.
