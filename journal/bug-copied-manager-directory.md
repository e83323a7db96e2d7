# A manager directory that was put back by hand promoted stale replicas

**Found by.** A model that tested data integrity and did not write the code.

**Symptom.** Two replicas were evicted and more data was flushed. The directories of the manager and the controller were then
replaced by older copies, while the current replica was down. The volume served the old data.

**Cause.** No running node knew of the evictions, and the manager took its files for current.

**Fix.** The contents cannot show a rollback, but the file system can: a copy has a new birth time and change time. The
manager records the database's inode and birth time, and the change time of an empty file beside it, in `metadata.identity`.
If they differ at a start, every volume enters the recovery mode that ends once its members have reported.

[An earlier decision](recovery-limits.md) rejected the inode because it misses a copy in place. The second file covers that.

**Tests.** `copied_manager_directory_is_noticed_while_every_node_that_knows_better_is_down` (real processes), with a new
directory and a copy in place. It failed without the fix.

**Cost.** A `chown`, or a move to another file system, has the same effect. A volume that then has a dead replica needs
`metadata recover`.

**What remains.** An etcd snapshot or an image of the whole file system restores those times too, and an overwrite of the
database file alone keeps them. If every node that took part in a later commit is down or rolled back as well, each reachable
machine then has exactly the state of a run in which the site crashed when the image was taken. In that run the volume must
serve without its dead replica, so no rule can refuse the one and serve the other. The only remedy would be to wait for every
member after each start of a manager, which turns one dead node into an outage after any power loss. Both histories are kept
when the newer replica returns. A copy from before this release has no identity, and is trusted.
