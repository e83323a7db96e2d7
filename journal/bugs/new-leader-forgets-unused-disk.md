# A new leader forgot the newer record on an unused disk

**Found by** a model that tested the [fix for an original that returns late](restore-serves-old-disk-copy.md) and did not write it.

**Symptom.** A volume was in recovery mode, because the original of its disk had returned with a newer record. That node failed, and the manager restarted. The
recovery then ended by itself, and the old copy served data older than a flush (3 of 3 runs).

**Cause.** A recovery stores the newest commit that contradicts the record, but that omitted the claims of unused disks.

**Fix.** It includes those that come with an authenticated record. The plan lists "the writes of another history" until that disk is in use or the loss is accepted.

**Test.** `new_leader_remembers_the_newer_record_of_an_unused_disk_whose_node_is_down` (real processes) failed without the fix.

**Cost.** While the unused disk reports, the plan names that loss twice.
