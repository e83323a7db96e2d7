# Second reading of changed tests

A model that did not write the changes read the edits to existing tests, checkers and fault scripts between 0.4.0 and
a03f4e3. It read each hunk that removes or changes a line, and every hunk of the simulator's checkers. Other hunks that
only add lines were read where their author had pointed them out. The verdicts come from reading, unless they name a run.

## Weaker, and tightened

| Change | Verdict |
|---|---|
| 21bcb19 replaced `member_whose_store_does_not_open_is_given_up_only_for_two_others` | The old test required the bug. The new one had dropped the final recovery check, which is back for the member that opens again. |
| dca084b made `a_failed_data_read_affects_only_its_blocks` read one block | The failed read of two blocks is back, and must now return both. |

## Weaker, and left so

| Change | Verdict |
|---|---|
| a005d29 starts the controller before three lossy recoveries | The product now refuses the old order. The assertions are unchanged, but the simulator test no longer has a controller that first appears after the recovery. Nothing in it asserts which recovery path fails the export. |
| 8187e23 lets a recovery plan that names a loss explain one revocation | It follows the product's new rule, and needs a new epoch. The allowance does not expire, so one that a detached volume left unused can excuse one later revocation. |
| 21bcb19 replaced `proven_member_that_opens_during_the_commit_of_a_possible_loss_keeps_the_export` | It now asserts that no possible loss is committed. It no longer reaches a member that opens during such a commit. |
| 7e535e2 accepts a possible loss despite a proven member while a recovery awaits replicas | The old rule required the bug, as its new scenario shows. The exception can hide a needless failure of an export, but no loss. It also delays the assignments in `adopted_replica_does_not_refute_a_possible_loss`, which still asserts the adoption. |
| f6b4473 lets members differ in the current epoch's entry of their lineage | That entry is new, and members record it at different times. The identity checker does not check its value. |
| 40514bd lets `assert_converged` accept a verification that fails only for an unread member | It still waits for the full replica count, and now asserts that no block differs or is lost. It had stopped requiring exit code 0 of the last run, which a later commit restored. |

## As strict, or stricter

| Change | Verdict |
|---|---|
| d7a1ed7 starts the old controller before a salvage, and the fake controller commits watermarks only with a usable member | The assertions are unchanged, and the fake is closer to a real takeover. |
| 7aaad69 deletes `metadata.identity` from copies of the metadata | It keeps the harder case, a rollback that the manager cannot notice. The noticed one has its own test. |
| 8187e23 adds a fault kind, late assignments and remote clients | Stricter. Each seed number is now another run, so an old seed no longer replays its old failure. |
| 8187e23 makes random seeds catch `ignore-possible-loss`, instead of a named test | A stricter demand. This reading did not run it. |
| df1c465 delivers delayed assignments when all faults end | It followed a failing seed, but changes only a fault that is new since 0.4.0, and that outlasted its declared end. |
| 4c968e8 applies the allowance for old data block by block | Stricter: an excused block no longer hides the rest of its read, and a rewritten block excuses no `DataLost`. In an excused block, a tear that only the block's history reveals still passes that checker. |
| 21bcb19 and 3d036ff remove the allowances for a member with a disk error and for a torn flush | Stricter. The store tests still count writes and bytes exactly, now with the marker's. |
| 7cce7cd excuses `ENOSPC` in a log only if both copies were deallocated | Stricter. |
| a1144ba excuses no erasure for read errors | Stricter. |
| 7cc4381 has an operator accept the loss in two recovery scenarios | The product now waits for that. Both keep their assertions, and add a read before the acceptance. Each of the two waits has the old limit. |
| Three witness tests moved with their code | They have the same cases. |
| New fields, new arguments and wider visibility in about twenty files | No expected value changed. |

## Two promise episodes

Another model that did not write 8ed28fd read its diff, and did not run the episodes. `replace_failed_disk` keeps its requirement of a
replacement, but no longer covers a fault that a restart ends. The export probe is stricter for a failed export, which must refuse one more
read, and accepts one more block as proof of a serving one.
