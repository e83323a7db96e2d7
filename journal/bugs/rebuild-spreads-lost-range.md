# A rebuild erased blocks that its source had lost

**Found by** a model that tested the documented caveats and did not write the code.

**Symptom.** One bit of the last member's index page flipped. The rebuild of a replica that had missed one write there erased
its 253 current blocks.

**Cause.** A copy made its target equal to the source, lost ranges included.

**Fix.** A copy stops before a lost mark replaces data. The erasure guard lets it resume once the members have the blocks
again, or after `volume accept-loss`. The blocks read `EIO` meanwhile, because the lost page was the only record of which
of them changed. A salvage from the kept replica returns them.

**Test.** `rebuild_keeps_the_blocks_of_a_range_whose_index_the_source_has_lost`, which fails when a copy may write any mark.

**Cost.** The volume stays degraded until an operator acts, or until a replacement is built on another node.
