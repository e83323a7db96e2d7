# A takeover replaced a flushed version with a lost mark

**Found by** a model that tested the documented caveats and did not write the code. Another showed it for a whole index run.

**Symptom.** After a power loss, the one member with an unflushed write could not read it. The takeover marked the block as
lost on the two members that had the flushed version. With a bad run descriptor, that erased 7,936 blocks.

**Cause.** The member with the highest position is the source, and the others were made equal to it.

**Fix.** The copy [stops](rebuild-spreads-lost-range.md), and the takeover evicts the lagging members, which are kept. It
does not fall back to them, since they may be old images. If another shard needs one of them, that one is overwritten
only if a second is kept. Otherwise [one member serves alone](protected-members-block-takeover.md), or the volume waits for a salvage.

**Test.** `takeover_keeps_the_flushed_version_of_a_block_that_its_source_cannot_read`, which fails when a copy may write any mark.
No scenario covers a lagging member that another shard needs.

**Cost.** The volume can serve from one copy, with `EIO` for those blocks, until an operator acts or a replacement is built.
