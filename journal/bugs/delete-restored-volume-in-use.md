# A restored volume in use could be deleted

**Found by.** A model that tested the earlier fixes and did not write them.

**Symptom.** After a restore, and before any node had reported, `volume delete` accepted an attached volume whose client was
still flushing writes.

**Cause.** A regression of [the fix for a reversed detach](recovery-reverses-detach.md). It let a deletion ignore the
exports, and took a silent controller for one that does not serve.

**Fix.** That deletion waits for the nodes' reports, and is refused until the controller node reports or is removed.

**Tests.** `restored_volume_is_not_deleted_while_its_controller_may_serve` (manager), which failed without the fix.

**Cost.** A dead controller node needs `node remove` first.
