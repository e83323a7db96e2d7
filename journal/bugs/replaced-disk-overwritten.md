# A hung disk overwrote its replacement

**Found by** a model that tested the fleet commands and did not write the code.

**Symptom.** A disk hung. The operator removed it, mounted a new one at the same path and added that, as the runbook says.
When the old disk responded again, its stores and journal wrote to the new disk's files. The volume stayed `healthy`, and
that member's flushed data read `EIO` after a restart.

**Cause.** Every file operation resolved an absolute path again. The directory's lock was on the old inode, and excluded nothing.

**Fix.** `DirectoryHandle` makes each operation relative to the open directory: stores, journal, deletions, identity files,
`markers.json`, the space reserve and the probes. A store does not open on a disk that has left its path. A removed disk
whose path already belongs to another one was never closed, and now is.

**Test.** `no_operation_reaches_the_disk_that_took_the_same_path` fails when the handle resolves its path again.
The original case, on real processes, now reads all its data from the new disk.

**Cost.** No change of format or defaults. Speed was not measured; transfers on open files are unchanged.
