# A second index damage in one checkpoint undid a trim

**Found by** seed 251 of `random_damage_never_gives_a_wrong_answer_and_leaks_no_space`, in a run of 1,500 seeds. The test suite runs 40.

**Symptom.** A block was trimmed, and the index page with its older version was damaged. Before that checkpoint ended, a page of the new base was damaged too. The
trimmed block then read as lost, in a range whose stamp preceded the trim. A stale replica at that stamp could have restored the trimmed data.

**Cause.** In a lost range, a `Zero` version must stay, because it hides what is missing. The checkpoint's recount met the second damage and merged the partition again, with
the lost ranges of the frozen memtable. Those lack the range that this checkpoint had just logged, so the merge dropped the version.

**Fix.** A checkpoint remembers the ranges that it has logged, and its later merges keep every `Zero` version in them.

**Test.** `second_damage_in_one_checkpoint_keeps_the_trims_in_the_first_lost_range` fails without that.

**The seeds depended on real time.** The search began when seed 9 failed once and then passed. A test's reopened store shared its maintenance budget with the earlier one, and
each started its virtual clock at the real time. All now start at one instant. That failure's cause is not confirmed, because it never repeated.
