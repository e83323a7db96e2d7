# An attach recorded its export on a removed node

**Found by.** A model that tested the earlier fixes and did not write them.

**Symptom.** After the only controller node was removed, an attach failed, and so did each later one although a new node was
up.

**Cause.** [That removal had become possible](unapplied-change.md), and an attach fell back to the recorded node.

**Fix.** Without another controller node, the attach is refused and records nothing.

**Tests.** `attach_records_no_export_on_a_removed_node` (manager), which failed without the fix.

**Cost.** None.
