# A forced move detached a snapshot's export

**Found by** a model that tested the frontends and did not write them.

**Symptom.** `volume attach --force --node` moved a volume whose snapshot listened on a TCP port. The old node held the port a moment longer.
The command succeeded, and the snapshot was detached without an event.

**Cause.** A move cleared each export's URI. The manager then took the failed bind for that of a new attach, which it undoes.

**Fix.** A snapshot's export that has moved or replaced another stays and retries, as the head's does. The volume is `degraded` with the reason
meanwhile. If another export on the new machine has that address, the snapshot is detached with an event.

**Wrong first version.** It refused that move, so a snapshot could block the failover of its volume, as a model that tested the fix saw.
`snapshot_whose_address_is_taken_does_not_block_a_move` (manager) covers that.

**Test.** `snapshot_export_that_moves_with_its_volume_waits_for_its_port` (real processes), which fails without the fix.

**Cost.** After a move to a machine that lacks the export's address, the operator must detach the snapshot.
