# A truncated log kept a store from opening on a full disk

**Found by** the simulator, in seed 475174283798 of commit 8ed28fd. A model that did not write the code read the replay.

**Symptom.** A fault truncated one copy of a log. The store made a checkpoint, and later reused that file. When the disk filled, a write to it got
`ENOSPC`, also after a restart, and reads timed out.

In seed 806390769702 of commit d966462, a deleted copy was created again without its reserve, and a takeover waited for it.

**Cause.** The store trusted its record of the file's allocation. An open compared only the allocated totals, and so missed a hole.

**Fix.** A log is allocated again before its next use if a copy is bad, is created again, or is listed with less space than it was given.
Until then, writes may skip a recreated copy, or one that alone got `ENOSPC` during the open.

**Tests.** `store_opens_on_a_full_disk_with_a_hole_at_the_end_of_one_log` did not open without the fix. `truncated_log_gets_its_space_back_after_the_metadata_check` and
`log_that_loses_its_space_gets_it_back_without_a_metadata_check` found too little space.

**Cost.** A store that opens that way has one copy of its new records until a checkpoint has space.
