# A salvage ignored a disk that had not opened

**Found by.** A model that tested the operator's tools and did not write the code.

**Symptom.** A node started during a short error of the disk with the only current replica. A salvage continued from a stale
replica, and the current one was overwritten after `disk add`.

**Cause.** Only reported disks were candidates, and nothing looked at the node's open errors.

**Fix.** The volume's reason names that disk and `disk add`, and the salvage is refused with the same text.

**Tests.** `salvage_is_refused_while_a_running_node_has_an_unopened_disk` (manager), which failed before the fix.

**Cost.** If the disk is dead, it must be replaced or its node stopped before the salvage.
