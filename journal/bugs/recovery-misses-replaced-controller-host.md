# A lossy recovery missed a replaced controller host if the metadata lacked the attach

**Found by** a model that tested the [fix for replaced hosts](replaced-controller-host-still-serves.md) and did not write the code, on real processes:
in 3 of 3 runs with a backup from before the attach, and in 2 of 2 with lost metadata.

**Symptom.** A controller node is cut off with the only member, the metadata is restored or lost, and another host joins under the node's name. `metadata recover` succeeded.
The old export still returned old data, and acknowledged writes and flushes beside the new one.

**Cause.** The volumes that a replaced host may serve came from the manager's records, which lacked the attach or the node. The recovery then took the successor's report for the old host's.

**Fix.** A replacement sets `has_untracked_host` in the node's record. So does a replica node that reports an earlier credential of the node, which nothing has revoked; this covers lost metadata.
While it is set, a recovery gives up no member of any volume. It is cleared once every replica node has reported and no volume is in recovery mode, or by `node remove`.
The refusal in recovery mode no longer advises a takeover or a detach, neither of which happens in that mode.

**Test.** `recovery_is_refused_if_the_metadata_lacks_the_attach_of_a_replaced_host` (manager) failed without the fix. `replaced_host_that_a_takeover_has_fenced_blocks_no_recovery` checks that the flag is cleared.
On real processes, the original script now gets the refusal with the backup (one run) and with lost metadata (two runs), and its control passes.

**Cost.** Node records gain an optional field, and one more write for each replacement. If the metadata predates a controller node's new credential or address, a recovery that gives up
a member needs `node remove` and another join, even if the earlier host was fenced long ago.

## What remains

If the metadata is lost after the replacement, the reachable replica nodes have already dropped the earlier credential. They keep its revocation, which does not say whether a takeover has fenced that host.
A fix needs them to store that too, or a refusal after every replacement in the cluster's history. There was no time to attempt either.

`recovery_is_refused_if_the_metadata_is_lost_after_a_replacement` (manager) shows this, and is expected to fail. It was not run on real processes.
