# A repair that copied a trim ended the retention of an index page

**Found by** a model that read the code while it added the [retention of unreadable index pages](index-read-error-becomes-loss.md).
It was not shown on real processes.

**Symptom.** Every member lacks a range: one for read errors, and another for damage. Only the second has recorded a trim of it. A repair
made the first give up its retained pages, so a snapshot's blocks in that range stayed lost after the errors ended.

**Cause.** The repair copied the second member's whole lost range, whose `has_read_error` is false. A store takes that as the order
to end the retention.

**Fix.** `plan_repair` sets `has_read_error` in every range that it sends. The members share one history, so the retained versions are current.

**Test.** `repair_that_copies_a_trim_keeps_the_unread_index_pages_of_its_target` fails without that line. It tests the plan. The store's side is
`lost_range_that_a_controller_sets_ends_the_retention_unless_it_has_a_read_error`.

**Cost.** None known.
