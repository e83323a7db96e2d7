# A manager directory that was put back by hand promoted stale replicas

**Found by.** A model that tested data integrity and did not write the code.

**Symptom.** Two replicas were evicted and more data was flushed. The directories of the manager and the controller were then
replaced by older copies, while the current replica was down. The volume served the old data.

**Cause.** No running node knew of the evictions, and the manager took its files for current.

**Fix.** The contents cannot show a rollback, but the file system can: a copy has a new birth time. At each start, the
manager writes a new `metadata.identity` with the inode and birth time of the database and of that file itself. If they
differ at the next start, every volume enters the recovery mode that ends once its members have reported. [An earlier
decision](../recovery-limits.md) rejected the inode because it misses a copy in place. The file's own inode covers that, if the
manager has started since the copy was taken.

**Attempts and wrong guesses.** My first version used a file's change time. A model that tested it showed that the `chown -R`
in the deployment guide then started a recovery, and stalled a volume with a dead replica. The promise check also failed 10
of 12 episodes, because it restarts from a copy of this directory; its copies now omit the identity.

**Tests.** `copied_manager_directory_is_noticed_while_every_node_that_knows_better_is_down` (real processes), with a new
directory and a copy in place, which failed without the fix. `changed_permissions_of_the_manager_directory_start_no_recovery`
failed with the first version.

**Cost.** A move to another file system has the same effect. A volume that then has a dead replica needs `metadata recover`.

**What remains.** An etcd snapshot or an image of the whole file system restores the inodes too. An overwrite of the
database alone, or from a copy taken since the last start, keeps them, and is not noticed. If every node that took part in a later commit is down or rolled back as well, each reachable
machine then has exactly the state of a run in which the site crashed when the image was taken. In that run the volume must
serve without its dead replica, so no rule can refuse the one and serve the other. The only remedy would be to wait for every
member after each start of a manager, which turns one dead node into an outage after any power loss. Both histories are kept
when the newer replica returns. A copy from before this release has no identity, and is trusted.

`scripts/known_bugs/restored_manager_serves_old_data.py` shows the open case, and is expected to fail.
