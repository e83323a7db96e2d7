# A salvage or a detach succeeded while a replaced controller host still served

**Found by** a model that tested the open leads and did not write the code, on real processes in 3 of 3 runs.

**Symptom.** A controller node is cut off with the only member, and another host joins under its name with `cluster token --node`. A salvage and a detach both succeeded.
The old export still returned the old data, and acknowledged writes and flushes beside the new one.

**Cause.** The manager tracked unfenced controllers by node name. A salvage exempts the volume's own controller node, and the new host's report confirmed the close of the old host's export.
A lossy `metadata recover` also took that report for the old host's.

**Fix.** A registration with a new credential stores the node's attached volumes, and those with an unconfirmed detach, in the node's record. A volume leaves that set when a takeover
completes or the node is removed. Until then a salvage, a lossy recovery, a detach, a change and a deletion are refused, and a waiting salvage is withheld from the controller.
A new credential counts at the same address too, because another host can take an address over.

**Test.** `replaced_controllers.rs` (manager). Its three tests of refusals failed without the fix, and the fourth checks that a fenced host blocks nothing. On real processes, the original script
now gets the refusal for the salvage and for the detach, and its controls pass. So did a replacement of a killed controller with no further step, and the refusal's steps with one controller node. Each ran once.

**Cost.** Node records gain the optional field `unfenced_volumes`, and are written once more for each such volume. If a controller node joins again while no member of an attached volume
can return, the salvage needs `node remove` and another join, for which all exports of that node must be detached.

**What remains.** This fix missed [a copy of the host](copied-controller-host-still-serves.md), and
[metadata that is lost or predates the attach](recovery-misses-replaced-controller-host.md).
