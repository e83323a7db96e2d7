# A recovery listed a loss for each queued rebuild of a clone

**Found by** a model that tested the [fix for queued rebuilds](queued-rebuild-counts-as-loss.md) and did not write it.

**Symptom.** Clones were created while a node of their source was down. It returned, and the manager and the controller crashed while the clones' rebuilds were queued.
With every node up, `--skip-losses` skipped those clones. Accepting the loss failed 5 of 6 exports, although nothing was lost (2 of 2 runs).

**Cause.** Only a repair marked its placement as queued. A clone is placed on every disk of its source, also on those outside the healthy set, which have no store of it.

**Fix.** The completion of a clone marks those replicas too. It does not if a record may be old, because the clone may then have completed earlier and rebuilt them.

**Test.** `clone_replica_whose_rebuild_was_never_admitted_is_no_loss` (manager) failed without the fix.

**Cost.** One more write of the record for each such replica. A rebuild that was [just admitted](queued-rebuild-counts-as-loss.md#what-remains) still lists a loss.
