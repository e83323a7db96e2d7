# A salvage or a detach succeeded while a controller host served beside its copy

**Found by** a model that tested the [fix for replaced hosts](replaced-controller-host-still-serves.md) and did not write the code, on real processes in 3 of 3 runs.

**Symptom.** A controller node is cut off with the only member, and a copy of its files starts at another address, as after a VM failover. A salvage and a detach succeeded.
The old export still returned old data, and acknowledged writes and flushes beside the new one.

**Cause.** Only a new credential counted as a replacement. The copy has the same one, so it counted as a restart.

**Fix.** A registration of another process from another address counts as a replacement too. A restart at the same address does not.

**Test.** `salvage_and_detach_are_refused_while_a_copied_host_may_serve` (manager) failed without the fix. On real processes, the original script
now gets the refusal for the salvage and for the detach, and its control passes. Two earlier runs stopped in the set-up, until the test directory had the longer path that the script assumes.

**Cost.** A controller node that only changes its address is treated as replaced. If no member of an attached volume can return before the next takeover,
the salvage needs `node remove` and another join.

## What remains

A copy that starts at the same address has the credential, files and address of the original. Only its process is new, as after a reboot, so its registration cannot tell the two apart.
Refusing in both cases would make each salvage after a crash of the controller and the last member need `node remove`. That was not implemented.
With lost metadata, the manager has no address to compare, so it misses a copy at any address.

`salvage_is_refused_while_a_copied_host_with_the_same_address_may_serve` (manager) shows the first case, and is expected to fail. Neither case was run on real processes.
