# A volume with four lost replicas was never rebuilt on a slow node

**Found by** the simulator, in seed 456263540158 of commit 6e04b119. It was not shown on real processes.

**Symptom.** A volume stays at two of three copies. The manager places a replica on the only eligible node and removes it again, about once a second. No data is lost.

**Cause.** Four of the volume's disks were wiped before it was healthy again, so its record lists two members and four lost replicas. That is the limit of twice its replica count (`list_surplus_replicas`).
The only eligible node has been slow for the grace period. Placement still chooses it as the last resort, but `select_retained_disks` does not retain a replica there. The new replica is therefore the newest surplus one, and is removed
before its rebuild starts. A temporary log line confirmed those conditions for 273 removals.

**Fix.** While a degraded volume has too few retained replicas, one on a usable slow disk is not surplus. A lost replica is dropped in its place.

| Other option | Why not |
|---|---|
| Drop the replicas on lost disks first | The loop would remain for four replicas on nodes that are only down. |
| Retain the replica on the slow disk | Retained replicas are not replaced, so it would stay when a fast disk becomes eligible. |

**Test.** `volume_with_the_most_lost_replicas_is_rebuilt_on_a_slow_disk` (manager) ends with seven replicas and a degraded volume without the fix.
