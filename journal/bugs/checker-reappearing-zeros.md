# The identity checker took a block that had reappeared for a divergence

**Found by** the simulator, in seed 945047461 of commit 2750570. A model that did not write the checker read the replay.

**Symptom.** One member had a block of zeros, and another a lost mark for it.

**Cause.** An old image had the block's log record, but no segment yet. After a salvage from that disk, the block was unreadable, so the other members
marked it as lost. The final probe then wrote another block, which created the segment, and its hole matched the checksum. The checker compares the
members once before the verification that repairs such a block. There it skipped disks with damaged data, but not images with unwritten blocks.

**Wrong guess.** The journal had presumed that the inspector's own open created the segment. A test that deleted the segment and inspected the disk
found the block corrupt, and the replay shows the write 26 ms before the violation.

**Fix.** Before that verification, the members may differ in exactly such a block. After it they must be identical, as before. The product did not change.

**Test.** `unwritten_block_of_zeros_may_reappear_until_the_next_verification` reports the seed's violation without the fix. The seed itself is another run on later commits.

**Cost.** None.
