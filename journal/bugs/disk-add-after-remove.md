# `disk add` just after `disk remove` failed

**Found by** a model that tested the operator's commands and did not write the code.

**Symptom.** The command failed with "it is locked". A retry worked.

**Cause.** `disk remove` returns before the node has closed the disk, and the addition met the node's own lock.

**Fix.** The addition of a path that this process has removed waits up to 20 s for the lock.

**Test.** `disk_is_added_again_while_its_removal_is_unfinished` gets that error without the wait.

**Cost.** If another process has taken such a path, the refusal comes after 20 s.
