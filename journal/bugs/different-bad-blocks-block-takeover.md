# Different bad blocks on two sources blocked a takeover

**Found by** a model that tested the documented caveats and did not write the code.

**Symptom.** Every block had an intact copy, but only a salvage ended the outage.

**Cause.** Before it replaced a store that did not open, the takeover required one source without any damage.

**Fix.** An inspection returns its unreadable ranges, and their intersection over the sources must be empty. After 1,024
ranges, the rest of a store counts as unreadable.

**Test.** `takeover_replaces_a_damaged_store_from_two_sources_with_different_bad_blocks`, which fails when one source must be intact.

**Cost.** An inspection no longer ends at the first bad block.
