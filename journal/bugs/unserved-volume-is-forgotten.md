# A recovery forgets a volume that has never served (open)

**Found by** the simulator, in seed 239892540603 of a working copy just before fb2a6bc1. It was not shown on real processes.

**Symptom.** A controller was paused just after it had completed a clone. The command succeeded 10 s later, although the clone was unavailable. The metadata was then lost, and `metadata recover` did not bring the clone back.

**Cause.** A store gets the copy of its volume's record in the first takeover, and a clone's store starts without one. `get_creation_outcome` reports success once it has waited for that takeover in vain. Only the metadata then knows the volume.

No client has written to such a volume. But a clone has the contents of its snapshot, and is their only holder if that snapshot has been deleted since.

**Proposed fix, not tried.** Let the creation fail with "recorded but not in effect" while the volume has never served, as other commands do when a node is down. That changes the result of `volume create` too, which released scripts may depend on.

**Test.** `clone_that_has_never_served_is_recovered_from_empty_metadata` (simulator) is expected to fail.
