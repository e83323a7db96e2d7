# An outdated export cache gave the old size

**Found by** a model that tested the managers and host files, and did not write the code.

**Symptom.** A volume grew while the controller's disk was full. After a restart without a manager, a client got the old
size, and `EINVAL` for flushed data beyond it.

**Cause.** A failed write of `exports.json` was only logged, and the old file stayed.

**Fix.** If the file has outdated exports and cannot be replaced, the controller deletes it and writes again, which on a
full disk uses the freed space. A failed write is repeated every 5 s. Without the file, exports listen once a manager has answered.

**Test.** `controller_that_cannot_write_its_cache_leaves_no_outdated_size` fails without the retry. The deletion needs a full
file system, and so root: the original case covers it, and now gets the new size.

**Cost.** Between the deletion and the next successful write, the file's evidence against old metadata is only in memory.

**What remains.** A file system that also refuses the deletion, from the resize until the controller's exit, keeps the old
size until a manager answers.
