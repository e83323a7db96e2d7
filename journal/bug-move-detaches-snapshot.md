# A forced move detached a snapshot's export

**Found by** a model that tested the frontends and did not write them.

**Symptom.** `volume attach --force --node` moved a volume whose snapshot listened on a TCP port. The old node held the port a moment longer.
The command succeeded, and the snapshot was detached without an event.

**Cause.** A move cleared each export's URI. The manager then took the failed bind for that of a new attach, which it undoes.

**Fix.** A snapshot's export that has moved or replaced another stays and retries, as the head's does. The volume is `degraded` with the reason
meanwhile. A move is refused if another export on the new machine has that address.

**Test.** `snapshot_export_that_moves_with_its_volume_waits_for_its_port` (real processes), which fails without the fix.

**Cost.** After a move to a machine that lacks the export's address, the operator must detach the snapshot.
