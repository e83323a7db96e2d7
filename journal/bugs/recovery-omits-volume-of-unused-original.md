# A recovery omitted a volume that was only on an unused original disk

**Found by** a model that tested the recovery and did not write the code.

**Symptom.** An empty disk moved, and a volume was created on it. An earlier backup was restored, the controller's files were lost, and the first host
returned as an image from before the move. `metadata recover` never listed the volume, backups resumed, and its name went to an empty volume (3 of 3 runs).

**Cause.** The image counted as the original, and only unused disks without a listed original were searched for volumes that the metadata lacks.

**Fix.** Any unused disk refuses backups and creations if it has such a volume, and the disk in use has neither a store nor a marker of it. The refusal and
`metadata recover` name the disk and the step that puts it into service. An old copy with a deleted volume blocks nothing, because the original has its marker.

**Tests.** `unrecorded_volume_on_an_unused_original_blocks_backups_and_creation` failed without the fix.
`old_copy_with_a_deleted_volume_blocks_neither_backups_nor_creation` covers the other case.

**Cost and limit.** If the original lacks the marker, as after the loss of its `markers.json` or the deletion of an orphan, an old copy blocks backups and creations until
its node runs without it. The rule does not apply while the node of the disk in use has not reported to the leader, or once that disk has 1,024 markers and may have dropped one.
