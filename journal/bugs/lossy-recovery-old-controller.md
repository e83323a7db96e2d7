# A lossy recovery left the earlier controller serving

**Found by.** A model that tested the earlier fixes and did not write them.

**Symptom.** A controller was cut off with both members. After a restore, `metadata recover`, a detach and an attach
elsewhere all succeeded. The old export returned old data, and acknowledged a flush that was later erased.

**Cause.** [The guard for a salvage](salvage-old-controller.md) did not apply. The recovery had replaced the healthy set,
so an ordinary takeover completed without fencing anyone.

**Fix.** A recovery that gives up members is refused while the volume's controller node is silent. Such a node can now be
removed although a volume in recovery mode is attached there.

**Tests.** `recovery_gives_up_no_member_while_its_controller_may_serve` (manager), which failed without the fix.

**Cost.** A dead controller node needs `node remove` before such a recovery.

## A controller node that the metadata lacks

The first fix awaited only a node that the metadata listed and that a reported record named. A stale replica does not know of a
later move, and empty metadata lists no node.

**Fix.** Each replica node stores the name and the credential serial of every controller node, and reports them.
`recovery/controllers.rs` awaits each of those, each that a record names, and each listed one that has not reported to this leader.
`node remove` accepts such a name, and revokes the credentials that were issued until then.

**Tests.** `recovery_awaits_an_unlisted_controller_that_a_store_names`, `recovery_awaits_a_controller_that_no_reported_record_names` and
`recovery_awaits_a_controller_that_has_joined_again_since_its_removal` (manager). Each failed without the fix.

**Cost.** Any dead controller node needs `node remove` before a lossy recovery, also one that never had the volume. A controller's join
sends new assignments to every replica node, and those grow with the number of controller nodes.

## What remains

A controller node joins after the backup, and after every reporting replica node has last heard from a manager. The volume moves to it,
and it is then cut off together with the members.

No fix is possible while a healthy volume serves without a manager. The manager and the reporting replica nodes have the same state as
in a run in which that node never joined, and in that run the recovery must proceed. The earlier controller node may know that the volume has left it, but
not whether its successor still runs. `scripts/known_bugs/recovery_misses_new_controller.py` shows the case, and is expected to fail.
