# A drained or removed disk returned to service at another path

**Found by** a model that tested the operator's commands and did not write the code.

**Symptom.** A node restarted with two mount points exchanged. A disk that had been drained, or removed while the node was down, became `healthy` and got new replicas.

**Cause.** A removal matched the disk's id and its path, and any change of the path cleared a drain.

**Fix.** On one node, both follow the id.

**Test.** `drain_and_removal_follow_a_disk_to_another_path` (manager), which failed without the fix.

**Cost.** None known.
