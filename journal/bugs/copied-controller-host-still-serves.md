# A salvage or a detach succeeded while a controller host served beside its copy

**Found by** a model that tested the [fix for replaced hosts](replaced-controller-host-still-serves.md) and did not write the code, on real processes in 3 of 3 runs.

**Symptom.** A controller node is cut off with the only member, and a copy of its files starts at another address, as after a VM failover. A salvage and a detach succeeded.
The old export still returned old data, and acknowledged writes and flushes beside the new one.

**Cause.** Only a new credential counted as a replacement. The copy has the same one, so it counted as a restart.

**Fix.** A registration of another process from another address counts as a replacement too. A restart at the same address does not.

**Test.** `salvage_and_detach_are_refused_while_a_copied_host_may_serve` (manager) failed without the fix. On real processes, the original script
now gets the refusal for the salvage and for the detach, and its control passes. Two earlier runs stopped in the set-up, until the test directory had the longer path that the script assumes.

## A copy at the same address

Such a copy has the credential, files and address of the original. Only its process is new, as after a reboot. Release 0.5.0 took it for a restart, because
refusing in both cases would have made each salvage after a crash of the controller and the last member need `node remove` and another join.

**Fix.** The manager now needs proof that the earlier process has ended, and the operator's way out is cheap.

- A controller registers with a hash of the kernel's boot id and the inode of its data directory's lock. If that equals the earlier one, the new process holds the same lock,
  so the earlier one has ended. A restart of the process therefore costs nothing. Any other value counts as a new host.
- The new controller reports when its takeover has fenced one member. The earlier host needs every member, so that ends the doubt, even if the takeover cannot finish.
- Otherwise `node confirm-host` states that no earlier host runs. It changes no credential and no other volume.

**Other options.**

| Option | Why not |
|---|---|
| A token in the data directory that changes with each registration | It detects an old image, but a copy that is taken after the original was cut off has the current token. |
| A hardware identity, such as the DMI UUID or a MAC address | Only root reads the first, and a VM that fails over keeps both. |
| A lease, so that a controller stops without a manager | A healthy volume must serve while every manager is down. |

**What failed.** The first version waited for a completed takeover, and exempted only a salvage that would open a member. The end-to-end test
`missing_journals_serve_no_old_data_and_leave_the_stores_to_a_salvage` then failed: after a power loss with damage on every member, the documented `volume detach` before the salvage was refused, although
the new controller had fenced all three. The report of a fenced member replaced the exemption.

One of 12,000 seeds (105218318436) then found a detach that never returned. A restored backup placed the volume on a node that had rebooted since, while it served from another. Only a report of the first node
ended the tracking, and that node had nothing new to report. Each sweep now checks it too. A changed address could cause the same in 0.5.0.

**Tests.** `salvage_is_refused_while_a_copied_host_with_the_same_address_may_serve` (manager) was expected to fail, and now passes.
`salvage_on_a_copy_of_the_controller_host_needs_a_confirmation` starts a real controller from a copy of its directory. Its original is killed, because both have one address.
`earlier_host_in_a_backup_blocks_no_detach_of_a_volume_that_serves_elsewhere` fails without the sweep. The simulator's controllers report their boots, and its operator confirms when a refusal asks for it.

**Cost.** After a reboot of a controller host, its record lists the attached volumes until their takeovers, and is written once more for each. If no member of such a volume is reachable, a salvage or a detach needs one more command.

## What remains

A copy of the host's memory has the boot id and the lock of the original, and a controller of release 0.5.0 reports no lock. At the same address, neither is noticed. The first is an assumption in
[the guarantees](../../docs/guarantees.md#assumptions).
