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

**What remains.** For up to 8 ms only one of the two marker files has the flush, in two copies. Losing that whole file as well
brings the old result back.
