# A drain in recovery mode moved nothing and succeeded

**Found by.** A model that tested backup and recovery and did not write the code.

**Symptom.** A volume's only replica had moved after the backup. After the restore, `node drain` of its node succeeded at
once, and so did `node remove`.

**Cause.** Both counted only the placements in the old records.

**Fix.** Node and disk drains share one count. It includes the stores that a recovery keeps, the volumes that a controller
node keeps, and the stores that are not inspected yet. A node that has not reported may have any volume in recovery mode. A
removal is judged by the newest membership that any node has reported, also after the node has stopped.

**Tests.** `drains_and_removals_protect_what_old_metadata_lacks` (manager), with a backup and without. It failed before the
fix.

**Cost.** A drain is blocked until `metadata recover`.

**What remains.** `node remove` accepts a node that has not reported to this leader and that no reported membership names.
