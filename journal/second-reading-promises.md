# Second reading of the last checker changes

This continues [the reading of 0.6.0's test changes](test-changes-0.6.md). A model that wrote none of these changes compared each with the promise that it checks.

## A seed's lost marks

Commit 61dc02ea let the simulator accept a lost block in a clone if its base had a lost mark there. That was **too wide** in three ways: the mark could be later than the seed, it counted on every disk of the clone,
and the clone itself could have had the block intact. The last would hide a rebuild that leaves a seed's mark in place of good data, which is the very bug that seeds can introduce.

The replay of seed 525453204123 shows what is unavoidable. The clone had lost an index page, its base had the same lost range, and so the rebuild rightly sent no mark of its own.

The checker now copies the source's marks when it sees the clone request. A seed's mark counts only on that seed's disk, and only if another replica of the clone has reported the block as damaged or lost. The older rule for
ordinary clones had the first fault too, and has the same correction. That seed and 6,000 fresh ones pass. `mark_of_a_base_excuses_only_its_own_seed_of_a_clone_that_has_lost_the_block` has one case for each of the three.

## The episodes of 3ddc6c18, 94abe714 and 10e33e6c

| Episode | Verdict | Now |
|---|---|---|
| `lose_members_beside_a_learner` | Its relaxation was needed, since a learner may catch up from its controller. But it then required nothing, and would have accepted a write that only a learner had acknowledged. | If any request succeeds, the learner must be a committed member. Only the round that kills the controller may close a connection. |
| `lose_members_beside_a_seed` | Looser than "a seed never serves". It sent only reads, and passed if their data happened to be right. | The same rule, for reads and writes |
| `move_clones_of_an_image` | Waiting for the drain's result instead of its command is right. It permitted closed connections throughout, also during the drains and the image's deletion. | They are permitted only while a controller is killed or stopped. That also tightens the episodes for backups, groups and schedules. |
| `serve_from_former_learner`, `interrupt_defragmentation` | Both permitted closed connections in rounds in which the controller survives. | Only if it is killed |
| `repair_without_controller` | It permitted `EIO` and missing replies for all three faults. | A killed controller may only close its connections, and one that is cut off must still answer in time. |
| `report_loss_after_repair`, `isolate_controller_from_manager`, `pause_members_in_turn`, `damage_shared_blocks` | As strict as their promises | Unchanged |

`interrupt_defragmentation` continues if no defragmentation starts, as on tmpfs. That is acceptable only because the summary counts the crashes that met one.

## The commits after 7ea75450

The same model read each hunk that changes or removes a line of a test, a checker, the simulator or a test script, except in its own commits. Every verdict comes from reading.

| Change | Verdict |
|---|---|
| f63ecbba lets a migrated client end with a power loss of its host | Looser, and right: between migrations it is a local client. It still let that client follow a forced attach, which gave a [false report](failing-seeds.md). |
| f63ecbba ties the failure of a migration's second export to its first | As strict. It accepts that failure, and also requires it. |
| b1ab9156 feeds the metadata checker from partial reports | As strict. The checker keeps each store's last stamp, and a partial report has every changed one. |
| f50c91c4 moves the proxy's command from the manual into its test | As strict. The manual no longer has that recipe. |
| 92b0dcad expects a paused controller to keep its mapped device's socket | This follows the new design. The test gains an abandoned write and a restart of the mapper. |
| bb33b3e7 counts the stops of offloading instead of its idle windows | As strict. Offloading now starts later, and the number of stops is the same. |
| 2677bff2 allows 5,000 or 10,000 requests for a scan instead of 1,000, and twice the data's space instead of three times | **Looser** for the scan and stricter for space. That is the trade-off of the commit, and no guarantee. |
| b4ff8698 gives the copy budget's simulated link a random wait | As strict. The old scenarios have none. |
| 2dea1917 waits for the destination's new size instead of 100 ms | Stricter, as the test then always meets its case. |
| fa795afb tests the default of one shard | The end-to-end harness and the promise check name their shard counts, so they still cover several. A test that creates its own volume without `--shards` now has one. |
| 9491bf2c lets an erasure check use other clones' reads | It changes no expected value. Only reads that began after the check count, so the guarantee holds. |
| 229659b1 expects a second partition to wait 15 s instead of under 6 s | This follows the fix, and bounds the wait from both sides. A new test keeps the old limit's purpose, for a link that hangs again. |
| 29073a5f, 9cc9ee93, 516f7ab4 and 57c6e66a adapt tests to new routes and to the node limit of a join token | No expected value changed. |
| 049a67b6 decrypts each write for the acknowledgement checker, and encrypts one seed in four | As strict. A write that was not encrypted would not be recognized, and would fail the seed. It uses the product's cipher, which a known-answer test covers. This reading missed that the diff checker still compared plaintext with ciphertext, which gave a [false report](failing-seeds.md#the-seeds-of-6e04b119). |
| 6e04b119 allows 3,478 batches per second instead of 3,334, and a batch for every 23 writes instead of 30 | **Looser** by what batches of 96 KiB instead of 128 KiB need. The limit on a batch's size falls from 40 writes to 30. |
| 33406533 expects a volume's own loop to yield without contention too | This reverses an expected value, as the design does. It adds the case of a shared loop. |
| 31df3646 scales the balancer's loads to millionths | The same values, and a new test for many light tasks |
| 5c6a7404, e4948ec7, b3a26078 and 6fc58e81 change the set-up or the helpers of tests | No expected value is looser. |
| 395c37ca builds the guest test's executable with the tests | It changes no check. |
| New fields, parameters and error texts in 3fde7d84, b35d88ca, 519ebdb4 and 2a7845dd | No expected value changed. |

## The reader's own commits

Another model, which wrote none of the product and none of the changes above, read the commits that the previous reader could not judge.

| Change | Verdict | Now |
|---|---|---|
| 485c1a3c restarts the nodes of the release episodes one at a time | **Looser.** A manager and a controller were never dead together. It also tolerated a node that did not start, and a node that `spawn_node` had started could exit unnoticed. | They are killed together, and start in a random order. Each must run afterwards, and its exit is a violation. |
| 8053dc4c lets an export keep serving if the controller's log has `step=Stop` after its last `serving in epoch` | **Looser than needed.** That line marks the start of the step, and is the product's own claim. | The check reads `/proc/PID/auxv`, which changes at `execve`. Only if it has seen that change, and no write that it sent afterwards was acknowledged, may the export keep serving. `hand_over_unsynced_writes` tests the premise: with every sync held, no `execve` may happen. |
| 8053dc4c encrypts a block before the diff checker counts its writes | As strict. The count was always zero in an encrypted seed. | |
| 40a19665 narrows the inherited lost marks | Stricter. Its one new allowance is a mark that the base had itself inherited, which a seed does copy. Its test has a case for each rule. | |
| 2621cb86 kills the manager instead of pausing it, in the test of two damaged members | Stricter. The assertions are the same, and 12 seeds run instead of one. | |
| 4722ff11, in the model | Stricter. A replaced disk used to excuse any loss, and now does so only if the recovery lists it or a replica has rebooted. | |
| 4722ff11 expects a listed loss for two more images in `forgotten_joins` | As strict: the comparison is still exact, and the export must still fail. | |
| 4722ff11 turns two expected failures into tests | Stricter. Both now compare the block's contents. | |
| 4722ff11 gives `salvage_distrusts_the_boot_id_of_a_writer_from_old_metadata` an unmarked copy instead of a backup | Needed, since the recovery would now fail the export first. Reading cannot show that the test still reaches its rule. | The deliberate bug `trust-boot-id-in-salvage` requires that. |
| 25f6741b gives each simulated host its own boot id | Stricter, as the shared id had hidden a bug. The forced attach of a Unix socket on another host may now succeed, which the guarantees state, and the TCP case keeps the old requirement. | |
| 25f6741b drops the assertion of `has_only_unflushed_loss` | As strict for a user. The attach that depends on it must still succeed, and the event must now occur exactly once. | |
| 47510e45 lets the simulated operator run `metadata recover` before a waiting migration commit | No allowance: the commit is repeated and must complete. A real operator has a second terminal. | |
| 47510e45 adds episodes, and splits the saturating load's helpers | Stricter. Its unchecked second cut has been checked since 229659b1. | |

`scripts/check-mutations` had stopped with an error since f63ecbba, which rewrote the line that one of its patterns names. So no later deliberate bug was tried. `scripts/test` now checks the patterns.

## The commits after f9d8bb59

The same model read each hunk that changes or removes a line of a test, a checker, the simulator or a test script, as it landed.

| Change | Verdict |
|---|---|
| 1b76eec7 replaces `saturating_client_gets_channels_until_it_stops` with a test of one link | Stricter on the order of writes, and **looser** on the cause: the new test orders the offloading itself, so no short test shows that saturation opens channels. The promise check now counts those, and 9aec4a07 restores the old test as an ignored one. |
| 6f2f234a lets a target fetch its blocks | No rule is looser, but **the staleness checker did not see fetches**, so "a stale replica is no source" covered only relayed copies. It now checks each fetch's source, and `fetch-from-rebuilding-replica` shows that it can fail. |
| 18201879 counts a delayed assignment as part of its fault | **Looser**, and right. Delayed messages and disk requests already counted. It ends with the injected delay, and its test bounds that from both sides. |
| 88c9a7bd deletes an expected failure whose seed had changed | Looser until 2fed9ee5, which fixes that bug with scripted tests. |
| 2fed9ee5, in the model | The durability of flushes gains a clause where it had required nothing. An image that lacks only an eviction's record now counts as rolled back. That permits its unflushed writes to be lost, as for any other old image, and a simulator test shows that the product reports that image. |
| 2fed9ee5 rewrites the test of flush bounds | It follows the new rule, and still compares exactly. `flush-before-removal-record` shows that the rule on which it rests is tested. |
| 3fddccbf gives the rebalancing test's disks a capacity | As strict. No assertion changed. |
| 7cedcb11 expects a recovered restore to be complete and to have its name | This follows the fix. The data is still compared, and the cleanup must still spare the volume. |
| 2535221c reads the controller hosts from a node's report instead of its assignments | Stricter, as it also counts them. |
| 93174e7e compresses one block in 4 instead of one in 32 in the test of the sample | Looser for sparse data, and the limit on the size falls from 99% to 90%. Both commits are of one new feature, and no guarantee depends on it. |
| 8c0fce05 and 85650b02 change the tests of polling and of allocation | They follow their designs, and add cases. |
| 6365681f changes the disk's speed in `learner_whose_own_disk_almost_keeps_up_pauses_no_write` after that test had failed | The limits are the same, but the **load is easier**: the learner now lags from the start. One whose lag grows slowly can still join again before its store reports slow writeback. That costs latency, and breaks no guarantee. |
| 7737db86 raises the limits in the tests of a member that lacks CPU time: a pause from 0.5 to 1.1 s, a flush from 1.2 to 4.2 s, and its move from 20 to 35 s | **Looser**, because the product's limits rose. It trades latency for fewer evictions, and is a known issue. No guarantee depends on those limits. |
| c5b1eeab excuses late pings only on a saturated host | Stricter. Its test gains a shortage that must not excuse them. |
| 396c1130 changes the test of a reopened store's reserve after it had failed | Stricter on the reserve, which it now measures. **Looser** on growth: it bounds the first 16 MiB of writes by 1 MiB, where it bounded a whole overwrite by 2 MiB. That the later 2.2 MiB come from a checkpoint is its author's finding. |
| fb2a6bc1 turns an expected failure into a test, and adds another for what remains | Stricter. |
| 8972953e, a247518c, 61a78a84, d448fba0 and 09a63eb3 | They follow the polling rule, a reverted padding and a request size. No limit is looser. |
| af6648f5 accepts both versions of a disk identity in its fuzz test | As strict. Version 1 is valid input. |
| 62962e6d makes the fleet page's test wait for the injected delay | Stricter. |
| 76fee99c repeats a reader of `time-clones` that has completed no request | As strict. Each clone must still be read, within a timeout. |
| New parameters, fields and moved functions in 824dbe03, 33e03b56, bd594f95, cf5e2e76, d9a73daa and 6267939f | No expected value changed. |
