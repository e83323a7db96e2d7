# A truncated log kept a store from opening on a full disk

**Found by** the simulator, in seed 475174283798 of commit 8ed28fd. A model that did not write the code read the replay.

**Symptom.** A fault truncated one copy of a log. The store made a checkpoint, and later reused that file. When the disk filled, a write to it got
`ENOSPC`, also after a restart, and reads timed out.

**Cause.** The store trusted its record of the file's allocation. An open compared only the allocated totals, and so missed a hole.

**Fix.** A log with a bad copy is allocated again before its next use. During an open, a copy becomes optional if it alone gets `ENOSPC`.

**Tests.** `store_opens_on_a_full_disk_with_a_hole_at_the_end_of_one_log` did not open without the fix. `truncated_log_gets_its_space_back_after_the_metadata_check` covers the allocation.

**Cost.** A store that opens that way has one copy of its new records until a checkpoint has space.
