# A damaged flush passed for a torn tail

**Found by** the simulator, which then excused it. A model that tested the documented caveats showed it on real processes.

**Symptom.** All hosts lost power just after a flush. One bit of its data flipped on one disk, and the other two were replaced.
The block read its previous version, without an error. With failing marker writes, the window was 700 ms instead of 10.

**Cause.** Only a sole member waited for the durable marker that tells damage from a torn tail.

**Fix.** Every commit waits for its marker. If the marker cannot be written, the store syncs its own files and superblock, and
the journal refuses commits until a marker write succeeds. The simulator's allowance is gone.

**Test.** `damaged_block_of_a_flush_never_passes_for_a_torn_tail` and
`flush_whose_marker_cannot_be_written_is_marked_in_the_superblock` fail without the wait.

**Cost.** A second, serial sync in each flush, which the stores of a disk share. Reads and writes do not wait for it.
The median flush takes about 45% longer; [docs/performance.md](../docs/performance.md#the-flush-marker) has each run.

## The second marker file

**Symptom.** For up to 8 ms only one of the two marker files had the flush. Losing that whole file as well brought the old result back.

**Fix.** There are four files, and a flush waits for the concurrent writes of one pair. Writing both of two files would let a power loss tear every
marker, and taking a bad marker file for a rollback would make an ordinary torn write need a salvage.

**Test.** `damaged_block_of_the_last_flush_is_detected_without_any_one_marker_file` read zeros without the second file.

**Cost.** One more durable write of 8 KiB for each marker write, beside the first. On a 32-core VM with a load average of 70, which hides any small difference, the median write and flush
at queue depth 1 took 9.1, 6.8 and 4.4 ms, against 13.5, 7.1 and 4.2 ms in a build from before. It was not measured on an idle machine.
