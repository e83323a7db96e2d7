# An interrupted snapshot appeared after its volume served again

**Found by** `scripts/test-disk-faults power-loss` on commit 8ed28fd, on a heavily loaded 32-core VM.

**Symptom.** Round 29 of the mixed load on ext4 lost power during `snapshot create`. The check after round 30 listed a snapshot that its model did not
have, and failed. No block was wrong in the 29 rounds before.

**Cause.** The manager had recorded the creation, and the controller executes it after its takeover, beside client requests. `volume attach` does not wait for
that, and `snapshot list` omitted an unfinished snapshot. On real processes, with the nodes killed during the command and 100 ms of disk latency after the restart,
the snapshot appeared late in 8 of 8 runs, also with release 0.4.0. Without the latency it did in 0 of 25.

**Fix.** `snapshot list` waits for the creations that were recorded before it began, while the volume is available and for up to 20 s.

Letting `volume attach` wait was rejected on paper. On a full disk a creation waits for space, which may need the client's trims.

**Tests.** `snapshot_list_waits_for_an_interrupted_creation`, which failed without the fix, and `snapshot_list_ends_although_a_creation_does_not` (manager).

**Cost.** The list takes as long as a running creation. An interrupted snapshot is cut when it is executed, so it can include writes from after the restart.
