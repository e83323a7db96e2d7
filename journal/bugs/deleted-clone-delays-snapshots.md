# The check for a deleted clone delayed snapshot commands

**Found by** a model that tested [the check before a clone](clone-keeps-lost-block.md) and did not write it.

**Symptom.** A clone of a degraded volume was deleted during its check. `snapshot create` then took 35 s, for 160 MiB on a slow disk.

**Cause.** A regression of that check: the clone's intent stays in the queue, and the controller did not know of the deletion.

**Fix.** The specification says that the clone is deleted, and the controller then cancels the check.

**Test.** `check_of_a_deleted_clone_delays_no_snapshot` fails without that.

**Cost.** None.
