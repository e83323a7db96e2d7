# A lossy recovery left the earlier controller serving

**Found by.** A model that tested the earlier fixes and did not write them.

**Symptom.** A controller was cut off with both members. After a restore, `metadata recover`, a detach and an attach
elsewhere all succeeded. The old export returned old data, and acknowledged a flush that was later erased.

**Cause.** [The guard for a salvage](bug-salvage-old-controller.md) did not apply. The recovery had replaced the healthy set,
so an ordinary takeover completed without fencing anyone.

**Fix.** A recovery that gives up members is refused while the volume's controller node is silent. Such a node can now be
removed although a volume in recovery mode is attached there.

**Tests.** `recovery_gives_up_no_member_while_its_controller_may_serve` (manager), which failed without the fix.

**Cost.** A dead controller node needs `node remove` before such a recovery.

**What remains.** A controller node that the metadata does not list cannot be awaited or removed.
