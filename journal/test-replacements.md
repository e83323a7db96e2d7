# Second reading of changed tests

A model that did not write the changes read the edits to existing tests, checkers and fault scripts between 0.4.0 and
a03f4e3. It read each hunk that removes or changes a line, and every hunk of the simulator's checkers. Other hunks that
only add lines were read where their author had pointed them out. The verdicts come from reading, unless they name a run.

## Weaker, and tightened

| Change | Verdict |
|---|---|
| 21bcb19 replaced `member_whose_store_does_not_open_is_given_up_only_for_two_others` | The old test required the bug. The new one had dropped the final recovery check, which is back for the member that opens again. |
| dca084b made `a_failed_data_read_affects_only_its_blocks` read one block | The failed read of two blocks is back, and must now return both. |

## Weaker, and tightened later

Another model made these as strict as before. Each last column is a run.

| Change | What was lost | Now | Fails when |
|---|---|---|---|
| a005d29 starts the controller before three lossy recoveries | Nothing asserted which path fails the export | The controller node reports and is paused. The manager must refuse an attach for the failed export before that node returns. | The recovery does not fail exports |
| 8187e23 lets a plan that names a loss explain one revocation | An unused allowance could excuse a later one | It ends with the volume's next epoch, and covers only the recovery's commit | A checker test revokes in a controller's epoch, or in a later recovery |
| 21bcb19 replaced `proven_member_that_opens_during_the_commit_of_a_possible_loss_keeps_the_export` | No test had a member that opens during that commit | The test is back, with an unmounted disk in place of the disk error, for which a takeover now waits | The takeover never withdraws a possible loss |
| 7e535e2 accepts a possible loss while a recovery awaits replicas | It could hide a needless failure of an export | It needs an unproven member. `adopted_replica_does_not_refute_a_possible_loss` no longer delays assignments. | A checker test has three proven members; an adopted replica refutes the loss |
| f6b4473 lets members differ in the current epoch's entry of their lineage | Its value was unchecked | Each such entry that a controller sends must be durable on every member | The controller records its committed position: 3 of 7 seeds |
| 40514bd lets `assert_converged` accept a verification that fails only for an unread member | It had stopped requiring exit code 0 of the last run | 3be6f1c restored that | Not run |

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

## Changes after a050da4

A model that did not write them read these. The verdicts come from reading, unless they name a run.

| Change | Verdict |
|---|---|
| `a_read_error_loses_a_page_only_if_it_persists_on_a_working_disk` keeps the page failing after the power loss, and a scenario expects another log message | As strict. The old test required the loss of a page that could be read again, which was the bug. |
| Tests count four marker files | As strict. The counts of writes and bytes are still exact. |
| 055cc31 forgets the continuity proofs of a wiped disk | As strict as is right. A controller drops a proof with its link. It also applies to a restored image, and to no other disk. |
| The `standby_replaces_*` tests wait for the new leader after the write | Weaker: the wait allowed 90 s, where the write's I/O timeout had allowed 30. They now assert 30 s from the replica's failure. |
| Lossy recovery scenarios also start the idle controller node | As strict. The product refuses the old order, and no assertion changed. |
| A resize must fail while the export cache is outdated | Stricter. Its success was the bug, and the final size is still checked. |
| ce95910 lets the simulated operator release a replica from before a salvage | Weaker: it trusted the product's word that there had been a salvage. It now also needs the checker's own record of an accepted loss. |
| f38778f does that in a test of real processes, and in the promise check | The test is stricter, as it requires that the replica is kept. The promise check still trusts the volume's reason, so it would miss a false one. Its history check is unchanged. |
| 1622241 and e217770 let the operator run `disk add` for a disk that the metadata lacks | The episode is as strict: it does so only for the node that it started without its disk. The simulated operator was weaker, as it also did so with current metadata. It now needs replaced metadata. |
| fd45c3c raises `eviction_count` in two manager tests | As strict. Without it the commits are retirements. |
| 0d49109 accepts a timeout or `ENOSPC` only near its fault | Stricter. [Two of its causes were too wide](bugs/simulator-accepts-any-timeout.md), and a checker test fails with either. |

## Allowances that answered failing seeds

- A torn flush no longer counts as an old image. 3d036ff removed that allowance together with [its bug](bugs/unmarked-flush.md).
- On full disks, the operator frees space after a write got `ENOSPC` in a slot, or in both copies of a log, that a fault had deleted or truncated.
  That is the limit which [the runbook](../docs/runbook.md#full-disk) states: the acknowledged write is only in the staging ring, and the disk has no byte left
  for it. The allowance also covered volumes whose other members should have served. It now applies only where a takeover needs that member.
  `deallocated_space_excuses_a_stall_only_if_the_volume_needs_that_member` has both cases, and its sole copy stalls without the allowance.
