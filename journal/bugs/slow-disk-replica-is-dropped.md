# A volume with four lost replicas is never rebuilt on a slow node

**Found by** the simulator, in seed 456263540158 of commit 6e04b119. It was not shown on real processes. It is open, and has no test besides that seed.

**Symptom.** A volume stays at two of three copies. The manager places a replica on the only eligible node and removes it again, about once a second. No data is lost.

**Cause.** Four of the volume's disks were wiped before it was healthy again, so its record lists two members and four lost replicas. That is the limit of twice its replica count (`list_surplus_replicas`).
The only eligible node has been slow for the grace period. Placement still chooses it as the last resort, but `select_retained_disks` does not retain a replica there. The new replica is therefore the newest surplus one, and is removed
before its rebuild starts. A temporary log line confirmed those conditions for 273 removals.

**Proposed fix, not tried.** Drop a replica on a lost disk before a new one on a reachable disk, or retain a replica on a slow disk while the volume has no other choice.
