# The advised disk removal selected the healthy disk

**Found by.** A model that tested the fleet commands and did not write the code.

**Symptom.** A disk died, and after a reboot the remaining one was mounted at its path. The `disk remove` that `status`
printed removed the remaining one.

**Cause.** Commands named a disk by its path, and preferred the reachable one.

**Fix.** The `disk` commands also accept an id, and every advice prints that. A drain or removal by a path that two disks
have is refused.

**Tests.** `advised_removal_selects_the_missing_one_of_two_disks_with_one_path` (manager), which failed before the fix.

**Cost.** None.
