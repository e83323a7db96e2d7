# A forced attach during a takeover escaped the export's failure

**Found by.** A model that tested replication and did not write the code.

**How it showed.** After a site's power loss, `attach --force` ran while the takeover waited for the replicas. The new
export served a block from before an acknowledged write, without an error.

**Cause.** The takeover set `min_export` from its old specification, so it failed only the export that had just been
replaced.

**Fix.** The manager [refuses that commit](fenced-export-writes-again.md), and the takeover decides about the export
in its last commit. An export also counts as failed if the first one since the last detach is below `min_export`, in the
manager and in the controller.

**Test.** `forced_attach_during_the_takeover_inherits_the_failure` failed on the old code: the flush succeeded.

**Cost and limits.** `min_export` keeps its meaning, so an export that had failed under an earlier release stays failed.
One that had escaped in this way fails at the upgrade.
