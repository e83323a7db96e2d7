# A lost mark without a checksum replaced an intact version

**Found by** the model that wrote the rebuild, by reading ([rebuild.md](../rebuild.md)).

**Symptom.** It was not shown on real processes.

**Cause.** A target kept its data under a lost mark only if the mark had that data's checksum.

**Fix.** The same as for [a lost range](rebuild-spreads-lost-range.md).

**Test.** The unit test `lost_mark_without_a_checksum_counts_as_an_erasure_only_over_data` covers the new comparison. No
scenario isolates this kind of mark.

**Cost.** None of its own.
