# One volume's repeated trims stalled the others

**Found by** a model that tested the clients and did not write the code.

**Symptom.** A client repeated one trim of 256 MiB over data that a snapshot kept. With no fault, another volume on the same nodes
had one or two healthy replicas evicted within 15 s. With 32 shards, one of its writes took 3 to 4 s. No data was lost.

**Cause.** Merging a window of the index applied each of the memtable's 1,024 or more trims to each of about 3,000 blocks, in one
step of the replica's event loop. A profile had 92% of the CPU time there. The snapshot keeps the entries, so every checkpoint paid again.

**Fix.** `CoveringChanges` selects the trims once for each span between their bounds, and applies consecutive ones of one generation
once. The second of those has no effect, so the index is the same.

| Option, not built | Why not |
|---|---|
| Drop a trim that a later one covers | A prune or a removal between the two sees the first one's versions. |
| Only charge the work to the time slice | A slice ends between windows, and one window is too long. |

**Test.** `repeated_trims_cost_one_action_for_each_block` counts 1,024 actions for a block without the skip. On real processes,
on a busy 32-core VM:

| Trimming volume | Evictions and longest write of its neighbor, before | After |
|---|---|---|
| One replica, 2 shards | 1 and 0.41 s | 0 and 0.02 s; 0 and 0.01 s |
| Three replicas, 32 shards | 2 and 1.72 s | 0 and 0.06 s, twice |

**Cost.** None measured. A window that holds the bounds of many different trims still scans the list once for each bound.
