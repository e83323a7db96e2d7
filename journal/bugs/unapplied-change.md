# Detach and resize succeeded while a silent controller kept serving

**Found by.** Two models that did not write the code: one checked recorded histories, and one tested the fleet commands.

**Symptom.** With the controller cut off from the manager, `volume detach` and `volume resize` exited 0. The export still
flushed writes, opened connections with the revoked credential, and kept its old size.

**Cause.** `require_applied` treated a node without a session as having applied everything.

**Fix.** The volume's record lists the `unfenced_nodes` from which an export was taken. A node leaves that list when it has
applied the change, when a takeover on another node completes, or when it is removed. A detach, a change of settings and a
deletion succeed only while the list is empty, and a change of an attached volume also needs its controller's confirmation.
The list is stored, so a repeated command gives the same answer under a new leader, and a volume that was detached earlier
needs no controller. A controller node that is down can now be removed even if no other exists. `node delete-orphans` is
refused for a node that is down.

`fault clear` and `disk remove` still succeed for a node that is down. Both are meant for that case, and the manager enforces
a removal itself, by counting the disk toward nothing.

**Tests.** `changes_fail_until_a_silent_controller_returns_or_is_removed` and
`detach_completes_once_another_controller_has_taken_over` (manager). Both failed before the fix.

**Cost.** These commands fail where they used to succeed. A detach writes the volume's record twice, and takes a second round
trip to its controller. The record has a new field.
