# A flipped bit in the export cache sent requests to other blocks

**Found by** a model that tested the managers and host files, and did not write the code.

**Symptom.** `"shard_count":2` became 3 in a stopped controller's `exports.json`. Then 320 of 512 reads returned another
block's data, and a write replaced another block on every replica.

**Cause.** The file had no checksum, and the data path that was built from it stayed when the manager's assignment arrived.

**Fix.** `exports.json`, `markers.json`, `.permissions` and `.disks` end in a line with a checksum. A file of an earlier release
gains one when it is first read. Since that file may be damaged already, a volume's task also restarts if the manager's first
assignment has another shard count, a smaller size, or another specification for an export. No request runs before that assignment.

**Test.** `cached_shard_count_never_overrides_that_of_the_manager` damages the file with and without its checksum, and fails
without the restart. `any_flipped_bit_is_detected` covers the format.

**Cost.** Release 0.4.0 cannot read these files. They can no longer be edited in place.
