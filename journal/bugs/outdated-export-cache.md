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

## A file system that also refuses the deletion

The resize succeeded, and the old file survived a restart. The node now reports that state, and `volume resize` fails until the file is replaced or deleted.
The test above expects that error, and failed without the fix.

Holding the size back on the node was rejected on paper: a volume that has grown elsewhere would then be served with its old size.

**Cost.** No volume of that node can be resized successfully meanwhile. As after a resize on a silent node, the size stays recorded.
