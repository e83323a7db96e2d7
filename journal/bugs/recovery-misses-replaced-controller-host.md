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

## Metadata that is lost after the replacement

The reachable replica nodes had then already dropped the earlier credential. They kept its revocation, which does not say whether a takeover has fenced that host. They also knew nothing
of a [copy of the host](copied-controller-host-still-serves.md), which has the same credential.

**Fix.** Each replica node stores a fingerprint of each controller node's credential, address and lock, or that the node may have several hosts. A report that differs from the node's
record sets `has_untracked_host`.

A replica node that was down reports an outdated fingerprint, which must not raise the doubt again after a takeover or an operator has ended it. So each change of the fingerprint has a generation, and
a report from an earlier generation is ignored. The exception is the first report of a node that the metadata lacked: empty metadata can settle on a host before the only node with a volume has returned.

**Another option.** Refusing every lossy recovery after lost metadata until each controller node is confirmed needs no stored state. It would ask in the common case too, in which no controller host has changed, and
an operator who is always asked stops checking.

**Tests.** `recovery_is_refused_if_the_metadata_is_lost_after_a_replacement` (manager) was expected to fail. It now passes for a new credential, a new address and a new lock, with the loss before and after each.
`replica_node_that_lost_metadata_lacks_reveals_the_earlier_host_at_any_time` fails without the exception, and `restart_within_one_boot_needs_no_confirmation` shows that nothing else is refused.
`salvage_returns_to_a_replica_that_a_recovery_after_a_reboot_has_given_up` runs the refusal and the confirmation on real processes.

**Cost.** Node records, permission files and reports gain optional fields. The first version sent new assignments to every replica node at each change, which was 40 times in 10 s when 40 controller hosts
rebooted in turn. Each lists every controller node, so changes now share one announcement in 5 s. If the metadata is older than a controller host's
reboot, a recovery that gives up a member needs `node confirm-host`, even if the earlier host was fenced long ago.

A replacement of which no reporting replica node has heard is [undetectable](lossy-recovery-old-controller.md#what-remains) if the earlier host registers again, like the join of an unknown node.
