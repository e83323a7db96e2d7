# An independent check of the guarantees

## Problem

The simulator, the soak and the end-to-end tests share one history checker, and their scenarios follow
the design. A mistake in either can pass all three. This check was written by a model that wrote none
of the product. It shares no code with pipevol. Its successor is [`scripts/check-promises`](../docs/promise-check.md).

## Method

A Python NBD client records overlapping reads, writes, sector writes, trims and flushes on four
connections, with 256 in flight before most faults. Real daemons run behind a proxy on every link.
Each sector names its write. An offline pass checks each sector for linearizability, each block for
tearing, each snapshot for being one cut, and each request for one reply. The volume is then read
from each replica alone.

The checker rejected 10 scripted violations, and agreed with an exhaustive search on 4,000 random
histories (1,908 illegal). It also reported stale data when every disk and the metadata of a real
cluster were rolled back together.

## Bugs

Each was found by reading, reproduced on real processes, and absent in one rerun after 50bf474. Each
lost flushed writes with no error to the client, and each needs an operator's action after a fault.
Each now has a [scripted scenario](simulator.md#regression-scenarios).

| Steps | Cause | Fix |
|---|---|---|
| Back up the metadata, lose two replicas, flush on the third, stop everything, restore, start the two | The backup lists both as members, and both prove a mere process crash. Old metadata was recognized only by a higher epoch on a replica, and an eviction changes no epoch. | A restored record is marked, and its takeover waits for every replica. |
| Restore old images on all members, see the volume become unavailable, restart the controller | Only the controller's memory exposed the rollback. The committed watermark was up to 30 s old. | A takeover from itself commits the watermarks first. |
| Flip three bits in the last member's log, then salvage as the status advises | The salvage discarded the damaged store and chose the empty result. The volume read as zeros, and two intact stale replicas were rebuilt to match. | A salvage discards nothing, and never chooses an empty store. |

Reading the store's recovery, checkpoint and slot reuse found no defect.

## First run

Four clusters ran a debug build on a 2-core VM whose load average was above 50. That was a mistake:
only 6 of 22 general scenarios finished. About 29,000 recorded requests had no stale, torn or corrupt
read. Six runs ended early. In four, requests reached the 30 s timeout. In two, the overload had
evicted the replica that the scenario relied on, and the volume correctly stayed unavailable.

In two of the four, only reads and flushes timed out (91 and 58), and no write. The likely cause is
that a lease lasts 1 s from the ping's send, so a round trip above 1 s never yields a valid one.
Pings that were sent after the request arrived would prove the same without a clock.

## Documented and not changed

- A store that recovers below its witness has provably been rolled back, but counts only as unproven.
  Using that proof would restrict the undetectable rollback to hosts that also rebooted.
- The monotonic clock stops while a host is suspended, which extends a lease.

## Later runs

On a 32-core VM, the check reproduced the three losses on a build without their fixes. With the fixes it
passed 44 episodes, then 107 on a later commit. At commit 7c5bfbf, 16 clusters ran for about two minutes
each: 94 episodes, all 25 scenarios at least three times, 1.5 million requests, and no violation.

`pipevol soak` passed 212 rounds with 12 million requests at commit 79ae747, with one to four shards,
both frontends, TLS and a real disk.

## Second check

Another model repeated the check from the documents alone, after tasks began to migrate between threads.

| Promise or configuration | Added to the check |
|---|---|
| The five guarantees | TLS between nodes, 1 to 5 shards, three volumes on two controllers, tmpfs and ext4 with io_uring |
| The same while tasks migrate | Unthrottled bursts of 512 requests, alternating with pauses of 25 ms to 2 s. Up to four event loops ran. |
| Reads and flushes work above a 1 s round trip | 1.3 s on every replica link |
| A takeover detects copied metadata | An old manager directory, with only stale replicas up |
| A restore lists `recovered-ID`, and a missing snapshot cannot be reverted to or cloned | One snapshot deleted and one created after the backup |
| A salvage without data fails and has no later effect | Empty stores, after which a stale one returns |
| Deleting an unfinished clone, growth and `verify` do not disturb a volume | Each under load |

Both negative controls failed as they must: the total rollback, and a trim that the burst client did not know of.

Ten clusters and four soaks (five shards, both frontends, with and without TLS, one on a real disk) shared
20 cores of a 32-core VM, at a load average of 55 to 90. The simulator had the other 12.

| Commit | Minutes | Episodes passed | Soak rounds | Simulator seeds | Failing seeds |
|---|---|---|---|---|---|
| 2334450 | 16, interrupted | 291 of 292 | About 970 | 189,000 | 8 |
| 9720e20 | 12, interrupted | Not run | Not run | 177,000 | 2 |
| 7776b0a | 18 | 384 of 384 | 1,237 | 133,000 | 1 |
| df6984b | 9, one cluster | 19 of 19 | Not run | 129,271 | 0 |

No real process returned stale, torn or corrupt data. At 7776b0a, each of the 31 scenarios ran at least 19
times, with 7.1 million recorded and 16 million burst requests; the soaks had 63 million requests.

Two reproductions of the takeover hang below ran separately. At df6984b, the deterministic one passed 50 of 50
episodes. The one with a slow proxy passed 63 of 65, and the other two had killed the only member.

### Findings

| Finding | Found by | Outcome |
|---|---|---|
| A revert reported that nothing had changed although it had run, so reads returned older data | Six seeds, such as 331114012815 | Fixed in 41cd633 |
| A durable FUA write failed in a second takeover | Seeds 331113999187 and 331114012988 | Fixed in eb53fa3 |
| The simulator reported missing replies instead of the violation that had stopped the run | Two of those eight seeds | Fixed in 9720e20 |
| A takeover evicted a dead and a late replica, took the late one for a sign of old metadata, and waited for the dead one indefinitely | One episode on real processes | 7776b0a fixed it only within one takeover. With a controller restart after the eviction, 6 of 6 runs still hung. Fixed in df6984b. |
| After the same false sign, a block read `EIO` without a fault that allows it | Seeds 569608062617 and 1059045754226 | Both pass at df6984b |
| After swapped addresses, a takeover still dials the wrong node 2 s after the last fault, and evicts a live replica. No data is wrong. | Seed 569608141407 | Fixed in 2931553, "Dial a replica as soon as its address changes" |

### Mistakes of the check

- The hang appeared by accident: the TLS proxy blocked for about 67 ms on each connection, which delayed a
  takeover's links. 89 runs with simpler delays missed it, so the proxy itself seemed to be the cause.
  The volume stayed unavailable after the delay was removed, which ruled that out.
- With that delay, a takeover can leave one member, which the scenario then kills. Those episodes fail
  although the volume is correctly unavailable.
- The daemon that was supplied as 9720e20 had the checksum of the previous build, and a missing import broke
  the TLS proxy in that run. Only its simulator results count.

### Not covered

No commit ran for the planned 31 minutes, and df6984b ran only as a debug build and without a soak. The
independent client does not use vhost-user-blk, NBD over TLS or block status. No real-process run had etcd,
several managers, full disks, separate hosts or a real power loss. Migrations were not counted.

## Third check

A third model extended the check to the rewritten [handling of old metadata](../docs/guarantees.md#old-metadata),
and to the gaps above. Each group of scenarios has a negative control, which failed as it must in every run.

| Promise | Added to the check | Negative control |
|---|---|---|
| Old metadata repeats no request, and promotes no stale replica | A copy taken while a revert, snapshot, clone or salvage is pending, or before a takeover on another node; a request directly after the restore | The documented case without evidence reads stale data. |
| The same with replicas placed after the copy | Six replica nodes: one to three moves, additions, and a store that the copy orders deleted | With the added replicas down, it reads stale data. |
| A manager or etcd member can fail without an I/O error | Three managers on three etcd 3.4 members, killed, stopped and paused during other faults; a lost quorum; restored etcd directories | With a quorum, a write is acknowledged without a dead member. |
| Full disks fail only writes, with `ENOSPC` | One or three tmpfs disks filled to 80 MiB, 1 MiB or no free space, with restarts | Three full disks fail the one-disk scenario. |

Restores ran with and without the mark, under a live, a restarted and a wiped controller node.

On a 32-core VM, 22 clusters and the four soaks shared 26 cores, at a load average of 60 to 92. The simulator had
the other six. Each run but the last was interrupted for a fix.

| Commit | Minutes | Episodes passed | Failed: product | Failed: check | Soak rounds | Simulator seeds | Failing seeds |
|---|---|---|---|---|---|---|---|
| bbebc52 | 22 | 1,221 | 21 | 2 | About 1,380 | 130,000 | 0 |
| 4d7d207 | 13 | 853 | 0 | 0 | About 840 | 82,000 | 3 |
| 9d212d6 | 5 | 357 | 0 | 1 | About 360 | 36,000 | 0 |
| 9422ddd | 32 | 2,088 | 1 | 0 | 2,032 | 207,583 | 0 |

At 9422ddd, no read was stale, torn or corrupt. The failed episode is the last finding below. Each of the 52 scenarios
passed at least 20 times, with 16.6 million recorded and 26 million burst requests, 814 restores in the new scenarios,
246 faults of a manager or etcd member, and 608 filled disks. The soaks had 131 million requests, and none failed.

### Findings

The first three were found on a debug build, before these runs.

| Finding | Effect | Outcome |
|---|---|---|
| An unmarked copy listed one stale replica and two whose stores had been deleted. A wiped controller node never opened the three current ones, although they ran. | **Stale reads** | 82619af left a race, in 1 of 4 runs: the controller reached the manager before those nodes. Fixed in bbebc52. |
| The same with all three stores deleted | A salvage found no data | Fixed in 82619af |
| An unmarked copy listed none of a live controller's members | No commit succeeded, so rebuilds stayed at 99% | Fixed in 82619af |
| The same, where the copy ordered the only member deleted (9 episodes) | The same | Fixed in 4d7d207 |
| A clone that was pending in an unmarked copy was placed only on its source's present members, while its current replica was down (7 episodes) | **Stale reads** | Fixed in 4d7d207 |
| One replica died before a clone's first takeover (4 episodes) | The clone was unavailable | Fixed in 4d7d207 |
| A delayed `Open` of an earlier epoch displaced an unanswered later one (seed 121328665525). The simulator reported it as missing replies. | Current metadata was marked as old | Fixed in 9d212d6 |
| The delayed registration of a dead process marked its successor's new disk as lost (seeds 121328684509 and 121328703475) | A needless eviction | Fixed in 9422ddd |
| Another program filled every disk, and evidently took the released reserve too (1 episode) | Reads stalled | Not changed. A separate test that refills the disks stalled reads in 9 of 11 runs, and all 11 had intact data once space was free. |
| A new leader waits 2 s for the nodes, but a request to a paused leader takes 3 s to time out (1 episode) | `volume clone` failed with "no controller node is up" | Fixed later: a new leader waits 4 s. `clone_waits_for_a_controller_node_that_is_slow_to_find_a_new_leader` tests it. |

### Mistakes of the check

- The first two runs after 82619af passed only because of the order in which the daemons started. The scenario
  now starts the manager last, after a random delay.
- The first guess for the stalled reads was that a sudden fill leaves no time to allocate the reserve. Filling
  the disks once, with the replicas paused, kept reads working in 40 of 40 runs. These disks are so small that they
  always hold a reserve, so that case is untested.
- Two episodes renamed a directory across file systems, and one raced with another cluster during its set-up.
- A wait counted cordoned nodes as down, and hung for ten minutes.

### Not covered

The independent client does not use vhost-user-blk, NBD over TLS or block status. These runs had no separate hosts,
real power loss, full ext4, partition between managers and etcd, or etcd with TLS. No restore involved a cut-off
controller.

## Fourth check

Another model ran `scripts/check-promises` at commit 8a9d9b5. [The counts](../docs/verification.md#long-run) are in the manual.

| Finding | Evidence | Outcome |
|---|---|---|
| After SIGKILL everywhere and one flipped bit in an unsynced block of each replica, reads return old data. | `damage_unflushed_blocks`, both runs on tmpfs. On ext4, the journal has a second copy. | [Fixed in the store's recovery](simulator.md#the-products-seeds-replayed) |
| On disks that another program has filled, trims wait for space, and reads behind them time out. | `fill_disks`, seed 11721277 | [Fixed](full-disks.md#a-trim-behind-a-blocked-write) |
| The simulator's inspector drops a damaged tail, and then counts an older version as intact. | Seed 549489320733 | [The store's recovery](simulator.md#eight-open-seeds), as in the first finding |
| A hole in a recreated segment matches a block of zeros. | Seed 549489354225 | [The checker](simulator.md#eight-open-seeds) |
| A replica that `metadata recover` gave up rejoins at once. | Seeds 549489366231 and 549489396474 | [The checker](simulator.md#eight-open-seeds) |

Commit ed4838e let recovery keep every record up to the witness, with its bad blocks marked. The episode then passed 12
of 12 runs. But 12 of 118,788 seeds failed, most with damage on an undamaged disk, so it is reverted. My unconfirmed explanation
is an old image with a torn tail, which is below the witness too. The rule should probably apply only if the chain of records
reaches the witness. That rule is now in place, and [one such image](simulator.md#seed-731000003496-damage-on-an-undamaged-disk) still reaches it.

No episode covers damage to the journal, a full ext4, stopped clocks or the scrub.

## Fifth check

Another model adapted the check to the staging ring, store format 5 and failed exports, and added 15 episodes. It ran a release
build of 160b65c, one episode at a time, on two cores with a load average of up to 12.

| Run | Episodes passed | Requests |
|---|---|---|
| One pass on ext4, before the last four episodes existed | 70 of 71. The failure was the check's. | 2.2 million |
| The corrected staging episodes, on ext4 | 11 of 11 | 366,000 |
| A salvage under waiting writes, and old metadata of a failed export | 5 of 5 | 34,000 |
| A damaged staged block that no other replica has | 0 of 2 | 14,000 |
| Fifteen episodes with restarts, after the last change of the check | 14 of 15 | 268,000 |
| Ten episodes on tmpfs | 9 of 10 | 163,000 |
| `scripts/test-disk-faults power-loss` on ext4 | 16 and 8 rounds of the mixed load, and 8 of small commits, all passed | |

No read was stale, torn or corrupt, and no export failed or served against the rule. Two controls failed as they must: a local
client that survives its host's reboot reads old data, and damage to both copies of the frame headers ends the service.

### Findings

Commit b1142c3 fixed the first, and both its episodes then passed in 7 s or less. Five others passed once on that build. The second is [fixed](rebuild.md#an-unreadable-block-in-a-takeover), and the third is seed 1035 below.

| Finding | Evidence |
|---|---|
| One bit flips in a staged block, and the other members reboot. The block then reads `EIO` everywhere, although they had its flushed version, and even if the controller still has the write. | `damage_staged_copy_under_controller` and `damage_staged_copy_without_controller`, seed 1 |
| Without the controller, that takeover lasts 30 s, which is also the I/O timeout. | The second of these |
| `verify` does not read the journal's markers. After it, damage to their other copies makes every store stale. | `verify_metadata_copies`, seeds 512 and 600, in 2 of 5 runs. With only the markers damaged it failed 2 of 2, and without them 0 of 2. |

### Mistakes of the check

- The final check rebooted every host and expected a TCP export to serve. It now requires the failure, and compares the same image.
- The first staging episodes passed without damaging a ring. They asked for the members after the kill, and the status shows
  a member on a dead node as stale. The sign was that no export had failed with three bad rings.
- After a failed export, the check read the whole volume, including the blocks that `damage_last_replica` had destroyed (seed 217).
  Where everything is flushed, the history now continues instead, which is stricter.
- All controller nodes shared one boot id, so a reboot of one also counted for the others.
- With the journal's syncs skipped, the mixed load lost nothing in 12 rounds; format 4 failed in the first. The likely reason is that
  a large commit now syncs its segments in the same round, which flushes the device. That negative test now uses small commits, and failed
  in the fourth round. With no sync skipped, the same settings passed 8 rounds.

### Not covered

NBD over TLS and its single connection, vhost-user-blk, a full or missing `witness_dir`, read errors during the journal's scan,
damage to the manager's database, and the scrub. The disk fault test ran neither on xfs nor in its emulated guest.

## The whole check on the staging ring

Two commits before 52206b1, on ext4 and beside a simulator run, 74 of 76 episodes passed, with 1,847,793 requests.

| Episode, seed | Result |
|---|---|
| `verify_metadata_copies`, 1035 | Fixed. `verify` did not repair the journal's markers, so later damage to their other copies made the volume unavailable. |
| `restart_failed_export`, 1034 | The check's mistake, which the seed reproduces. Its final workload opened several connections to a `--single-connection` export, and each handshake closed the previous one, as documented. About 1,000 requests ended so; the report prints three. Such an export now gets one connection, and no outcome is newly permitted. |

The journal now compares each marker file with what it last wrote there. My first version read them before the store's own metadata.
That made the first scan of a scrub so long on a starved node that `member_that_is_somewhat_slower_than_its_loaded_peers_is_not_evicted`
failed. The reads now run concurrently.

## Disk states, the memory budget and maintenance

A model that wrote none of these features listed the promises added after release 0.3.0. It also read commit 87724c4, which permits no
new outcome: `abandon_proxied_connections` still displaces connections on purpose.

| Promise | Episode | Fails with |
|---|---|---|
| A failed disk is named, and its replicas are replaced at once | `replace_failed_disk` | |
| A drained disk can be erased | `interrupt_disk_drain`, `drain_only_intact_disk` | |
| The last healthy replica is not removed, and a disk that is added again is stale | `remove_member_disks` | |
| Maintenance defers a replacement while two copies remain | `lose_replica_during_maintenance` | |
| Unsynced writes stay within the budget, and none is dropped | `cut_power_at_memory_limit` | A budget of 1 GiB |
| A stalled client stops no other connection or volume | `stall_clients_at_memory_limit` | |
| An overdue proof delays no other write | `overwrite_stalled_connection` | Release 0.3.0: 100 writes take 29.7 s |
| A salvage waits for each replica on a running node | `salvage_beside_unreachable_replica` | Release 0.3.0 |
| A replica that is restored with its memory is stale | `restore_replica_with_its_memory` | |

Each passed on a debug build and ext4. The salvage episode first expected the command to wait. It exits after 10 s and names the
replica, while the salvage continues; the episode now requires that.

Only other tests cover resident memory, the open-file limit, read-only and unmounted disks, placement by free space, a salvage
during a snapshot's creation, a restored controller, and a takeover that keeps a damaged store.

## A salvage that was not needed

`salvage_under_waiting_writes` with seed 2007 once reported an export that still served. The last member was killed 27 ms after the eviction, and
the takeover then adopted the returning replica without a salvage and sent the 32 writes again. All succeeded. The episode now requires a failed
export whenever the cluster reports a salvage. Otherwise it reads every block, with no loss permitted.

## Two episodes that were wrong

Three of 91 episodes timed out on commit 87f4b3a, without wrong data.

- `replace_failed_disk`, seeds 777031414 and 777031415. The episode killed the failed disk's node, which ends an injected fault. The disk was then
  healthy, and its replica was rebuilt before another one, so it stayed, as documented. The episode still required its replacement. It now
  injects the fault again after the restart, and keeps that requirement.
- `damage_last_replica`, seed 777031383. The probe for a serving export read only the first 32 blocks, and the episode had damaged their index page.
  It now also reads the last block, which a failed export must refuse too.

## The mechanisms of 0.6.0

A model that wrote none of them listed what the documents promise about each mechanism since 36a77b4. The check had no episode for any. The summary of a run now counts
how often each was entered, from the episodes' own evidence and the nodes' debug logs.

| Mechanism | Promise | Episodes | Evidence that it was entered |
|---|---|---|---|
| The growing ring | A backlog above the idle size survives SIGKILL on each member alone | `replay_grown_staging_rings` | Bytes acknowledged while every disk stalls |
| Early commits, the shared flush | A flush survives a power loss | The [disk fault test](../docs/disk-faults.md), and the episodes that cut the power | |
| The flush's merged confirmation | A deposed controller answers no flush | `force_attach_elsewhere` | |
| Subtasks | Every promise holds at saturation | `fail_nodes_at_saturation` | Links that start to offload |
| Channels | The loss, or the delay, of one connection reorders no write | `fail_single_connections`, and two in five of all episodes | Joined channels |
| The copy budget, the repair budget | Each volume becomes healthy under load | Every episode | Evictions, paused rebuilds |
| Mixed versions | Every promise holds in any upgrade order, and the feature level then rises | `upgrade_under_load`, `mix_faults_with_mixed_versions` | Upgraded nodes |
| Planned stops | No error and no loss, also with a fault during the stop, or a reboot of all afterwards | `stop_replicas_under_load`, `stop_and_reboot_every_host`, `restart_daemons_in_place` | Evictions of a stopping node |
| `snapshot diff` | It lists each block that differs, and none that nobody wrote | The final checks of every episode | Compared pairs |
| Backups and restores | Each job resumes after any crash. A restore equals its snapshot, also after a revert, a resize and the deletion of another backup. | `interrupt_backups` | Faults while a job was running |
| Snapshot groups | One instant across controller nodes, and all or none | `interrupt_snapshot_groups` | Checked groups |
| Schedules | Only their own snapshots expire, across changes of leader | `interrupt_schedule` | The same |
| The handover | No closed connection, error or lost write, also if it is cancelled. A crash in it is reported like any other. | `hand_over_busy_clients`, `fail_other_nodes_in_handover`, `kill_controller_in_handover`, `mix_faults` | Completed and cancelled handovers |
| Images and seeds | A clone survives moves and the deletion of its image, source and siblings. A seed never serves. Each clone repairs a shared block. | `move_clones_of_an_image`, `lose_members_beside_a_seed`, `damage_shared_blocks` | New replicas with linked files |
| Live migration | The second export serves through the move and the source's failure. Its abandoned writes stay fenced, and a loss fails it. | `migrate_busy_volume`, `fail_source_of_migration`, `abandon_forwarded_writes`, `lose_power_at_source` | Moves, with and without a synced stop |
| Learners | One serves nothing before its join, and afterwards has every write alone. Pauses leave two copies. | `lose_members_beside_a_learner`, `serve_from_former_learner`, `pause_members_in_turn` | Learners, and those that may join |
| Repair without a controller | The export returns at its URI. A loss still fails it. A controller that has lost only the manager keeps serving. | `repair_without_controller`, `report_loss_after_repair`, `isolate_controller_from_manager` | Repairs while the node was away |
| Defragmentation | A crash while blocks move loses and tears nothing | `interrupt_defragmentation` | Crashes just after the store's log line |

As a control, the check of groups failed in its first run on snapshots that three concurrent commands had taken. The check of diffs has a self-test.

### Runs

All ran on a 32-core VM whose load average was mostly 70 to 190, with the clusters' data on ext4. The debug builds also check the product's assertions.

| Commit | Build | Episodes passed | Requests |
|---|---|---|---|
| 7538acc | Release | 106 of 106 | 7.5 million |
| 282fed7c | Debug | 75 of 75 | 4.5 million |
| 9cc2e3f7 | Release | 121 of 121 | 7.9 million |
| 1319e810 | Debug | 150 of 150 | 7.0 million |
| f90d4597, after the last change of the data path | Release | 150 of 150 | 9.2 million |

The last run entered each mechanism:

| Mechanism | Times | Mechanism | Times |
|---|---|---|---|
| Joined channels | 6,594 | Migrations | 28 |
| Links with subtasks | 650 | Repairs without a controller | 5 |
| Evictions, of which by a planned stop | 1,418, 24 | Replicas from a seed | 9 |
| Learners | 78 | Crashes in a defragmentation | 6 |
| Handovers, and cancelled ones | 49, 1 | Faults during a backup or restore | 24 |
| Upgraded nodes | 36 | Checked groups and diffs | 19, 92 |
| Backlogs above the idle ring | 2 | Paused rebuilds | **0** |

On f90d4597, `scripts/test-disk-faults --rounds 4 power-loss` passed both loads on ext4 and on xfs. Clusters of all five releases were killed under load and started with that commit. Each passed a checked
read load, 3 s of the main job and `volume verify`; 0.1.0 needed the documented detach. A later change of the schedules passed four runs of the episodes for schedules and backups.

The Python client is too slow for the main job's rate. So a faster checking client from an earlier review, which is not in this repository and also speaks vhost-user-blk, ran seven times on commits
from 2389551 to f90d4597. It sent 47 million requests through 328 faults and 185 handovers, with no stale, torn or lost block. An eighth run ended in an error of its own script, after its data checks had reported nothing.

### Not covered

No episode paused a rebuild for a more urgent one, and nothing counts early commits or shared flushes. The backups used a directory target, not S3. No episode has a schedule with a target, `node evacuate`, a base
that spreads for its load, or old metadata beside a learner, a migration or a repair owner. No run had separate hosts.

### Findings

| Finding | Outcome |
|---|---|
| A TCP client that reads no replies, and has a write that overlaps another connection's, cancels each handover of its node until that write times out. Its write waits for a proof that it cannot give. | No promise is broken, and the episode accepts that refusal for TCP alone. |
| A forced attach during a handover delayed the volume by 3 s, once in 97 handovers. The new process waits for the clients of the replaced export before its takeover, and cannot answer them without it. | Not changed. It is the bounded wait of any replaced export. |
| After the source of a migration fails, an unanswered write runs again, so it can take effect twice. The guarantees said that every block is linearizable. | They now name this case, and the same one of vhost-user-blk. The episode overlaps only abandoned writes there. |
| `lose_members_beside_a_learner` first required every read to fail once the members were dead, and reported a violation in 2 of 2 runs. | The check's mistake. The learner had caught up from its controller and joined, as documented, and its data was right. Only a new controller must now refuse it. |
| With a grace period of 1 s, a drain's target counted as failed while the cut-off controller was not yet down, and `node drain` reported the drain as blocked. | The drain continues by itself, as that message says. The episode now waits for its result instead of the command. |

## The remaining mechanisms of 0.6.0

Another model that wrote none of the product's mechanisms [read the last episodes again](second-reading-promises.md), and listed what the documents promise about those that had no episode, or were added later.

| Mechanism | Promise | Episodes |
|---|---|---|
| Paused rebuilds | A move that yields to urgent rebuilds resumes from its cursor, and misses no write or snapshot | `pause_moves_for_urgent_rebuilds` |
| `node evacuate` | Once it returns, no old export serves, and each new one has every acknowledged write. A repetition completes it. | `evacuate_busy_node`, `evacuate_beside_repair_owner` |
| The repair owner | The volume returns with its node's first report, also during the copy and from a repair owner that is cut off | `interrupt_repair_owner` |
| Backups to S3 | A job repeats failed requests, also those that have taken effect | `interrupt_backups_to_s3` |
| Schedules with a target | The last N complete runs exist at every time, without a second backup. Each restores to one instant. Nothing else is deleted. | `interrupt_scheduled_backups` |
| Repeated forwarded writes | No client sees a write take effect twice. Only if both hosts write the same blocks may a write fail. | `fail_source_of_migration`, which now overlaps its writes, and `overwrite_repeated_writes` |
| The release | It fences the old export. It acknowledges lost unflushed writes with an event, and no salvage or lossy recovery. A late one changes nothing. | `release_lost_node`, `release_after_power_loss`, `release_after_lost_flush` |
| Export ids | An id survives restarts, handovers and recoveries, and never serves again after another | `follow_export_ids` |
| A controller that is cut off | It keeps two copies for half of the I/O timeout, and then continues without an error | `cut_off_controller_briefly`, `cut_off_controller_for_long` |
| Old releases | Data of every release opens whole, also after a crash | `open_crashed_release_0_1` to `open_stopped_release_0_5` |
| Encryption | Every promise holds, and no replica has plaintext. A controller waits for its key, and a rotation loses nothing. | `restart_controller_without_its_key`, `interrupt_key_rotation`, and one in four of most others. One run of 102 episodes encrypted wherever it could, and passed. |
| Merged batches, paired writes, the spool | They delay writes, and change no guarantee | `spool_backlog_of_a_learner`, `pair_writes_of_light_volumes`, `fail_nodes_at_saturation` |

### Findings

| Finding | Outcome |
|---|---|
| A release after a power loss left no event if the next takeover ran on another host. | [Fixed](bugs/release-leaves-no-event.md), with the simulator's gap that had hidden it |
| A second cut, 1 s after the first had healed, left one copy after 7 s instead of 15 s. | Both cuts shared one wait. A volume that has served in between now [waits again](suspect-controller.md#details). |
| Four episodes timed out while every node was silent. | The check's proxies read `/proc/net/tcp` for each connection during a partition, and another program had 50,000 sockets. They now ask the kernel for one socket. |
| `overwrite_repeated_writes` saw connections close seconds after the source's restart. | The check's mistake. The volume had moved by itself, as documented. That is now permitted from the source's kill on. |
| `kill_controller_in_handover` required a failed export, once in 6e04b119's run. | The check's mistake. The kill came after the old process had synced and stopped, and before the new one served, so nothing was lost. The logs now identify that interval, in which the history must be complete. |
| `drain_only_intact_disk` found no block to damage. | The check's mistake. It had encrypted that volume. |
| `follow_export_ids` first required a new id from a forced attach that changes nothing. | The check's mistake. Each of its forced attaches now moves the volume. |

### Runs

| Commit | Run | Result |
|---|---|---|
| 6e04b119 | The whole catalog on ext4, with a release build | 202 of 204 episodes passed, with 10,156,562 requests. The other two are above, and passed 10 and 8 repetitions after their corrections. |
| 6e04b119 | Its ten episodes with clusters of releases 0.1 to 0.5, stopped and crashed | All opened whole, and then ran the main job. |
| 6e04b119 | `scripts/test-disk-faults --rounds 4 power-loss` | Both loads passed, on ext4 and on xfs. |
| ecad3dbc | Key rotations, missing keys and scheduled backups, after that commit's changes to the manager | 12 of 12 episodes passed. |

## Keys, projects and the last speed work of 0.6.0

A third model, which wrote no product code, compared the episodes with the manual. It also [tightened two earlier changes of the check](second-reading-promises.md#the-readers-own-commits).

| Promise | Was | Now |
|---|---|---|
| No disk, staging ring, metadata file, backup or log holds an encrypted volume's plaintext or key | Two episodes searched the replicas for aligned plaintext, and none for a key. | Every episode with encrypted volumes unwraps their keys, and searches all files for them and for each written sector. |
| A rotation works beside a migration, a backup and a restore, and outlasts older metadata | Only beside a clone, and with empty metadata | `rotate_key_beside_other_jobs` |
| A wrong master key gives errors and never wrong data. The volume is still repaired. | No episode | `start_with_wrong_master_key` |
| A quota holds under concurrent requests, and each request has its effect once across a change of leader | No episode | `exhaust_quotas` |
| A token sees nothing of another project | No episode | The same, for lists, events and statistics |
| A revocation is immediate, and survives crashes and old metadata | No episode | `revoke_tokens` |
| A restore resumes after any crash, and is flushed when it ends | Only process faults, and no volume of several regions | `cut_power_during_restore`, `resume_restore_after_power_loss` |
| A handover syncs every write before its `execve` | Taken from the product's log | `hand_over_unsynced_writes` |
| A rebuild is right whatever happens to the links between replicas, and does not need them | New | `interrupt_rebuild_copies`, `rebuild_without_links_between_replicas` |
| Polling loops that lose their cores, and members that lack CPU time, fail no request | New | `withhold_cpu_time` |
| Snapshot groups match one instant | Covered | Unchanged |
| A mapped device reconnects only to its own export | `follow_export_ids` covers the ids. | Unchanged. The kernel's driver needs the guest of `scripts/test-mapping`. |

### Controls

One build had five deliberate bugs.

| Bug | Episode | Caught |
|---|---|---|
| The controller stores a volume's key with its exports | The search for keys | 3 of 3 encrypted episodes |
| The manager ignores the revocations that nodes report | `revoke_tokens` | 2 of 2 |
| A quota ignores the size of the request | `exhaust_quotas` | 2 of 2 |
| A handover does not wait for its sync | `hand_over_unsynced_writes` | 2 of 2 |
| A restore records its progress without a flush | `cut_power_during_restore` | **0 of 4** |
| The same | `resume_restore_after_power_loss` | 4 of 4 |

A restore resumes only at a region of 1 GiB, so no earlier episode had ever resumed one: their volumes have 32 MiB. The second episode was written for that miss.

### Mistakes of the check

- `exhaust_quotas` asked for `/v1/overview`, which a project's token may not read. It also took `placement_refused` for an error while one of three replica nodes was down, in 3 of 8 runs. That refusal must now have no effect, like a quota's.
- The first form of the deliberate bug `trust-boot-id-in-salvage` was not caught. It had changed only one of the two conditions that each suffice.
- `lose_members_beside_a_seed` once waited in vain for its seed (seed 558620321). The clone had overwritten 57% of its blocks, and all three stores had then evacuated the image's segments, as documented. A clone that shares nothing gets a full copy.
  The episode now writes only the first quarter. Its faults and requirements are the same.

### Findings

| Finding | Outcome |
|---|---|
| A volume was deleted 40 ms after its detach, and its controller kept reopening the deleted stores for 5 s. The replicas deleted them again twice a second. A `volume set` of another volume on that node took 4.7 s meanwhile. | Open. It was seen once, in the episode above, and failed no request. Forty repetitions of those commands did not show it, nor did 40 on 0.5.0. The link between the two delays is not confirmed. |
| A repair whose fetched blocks the target has released is answered as done, and has no effect. No seed reaches that. | No bug. With a third of all fetches released on purpose, 2,000 seeds had 10,797 such repairs and no violation. |

### Runs

All ran on a 32-core VM whose load average was mostly 60 to 200, with release builds. The ext4 was on a loop device in memory, so it had direct I/O and syncs, but no real device's latency.

| Commit | Run | Result |
|---|---|---|
| f9d8bb59 | `--encrypt`, on tmpfs | 75 of 75 episodes passed, with 4.1 million requests. |
| a655fe05, 33e03b56 | On ext4 | 51 of 51 and 76 of 76 passed, with 8.8 million requests. |
| b15557e3 | The two episodes of rebuilds, and 9 minutes of the catalog | 9 of 9 and 144 of 145 passed. The other is the seed episode above. |
| **06df2c18**, after the last change of the product | The whole catalog on ext4 | 224 of 225 passed, with 5,809,664 requests. In the other, a node of 0.5.0 found its port in use before the first request. Its seed passed when it was repeated. |
| 06df2c18 | Its ten episodes with clusters of releases 0.1 to 0.5, stopped and crashed | All opened whole, and then ran the main job's load. That checks its answers, and not its rate. |
| 06df2c18 | `--encrypt --duration 16m`, on tmpfs | 109 of 109 passed, with 3,218,472 requests. |
| 06df2c18 | `scripts/test-disk-faults --rounds 8 --seed 7 power-loss` | Both loads passed, on ext4 and on xfs. |
| 06df2c18 | 200,000 seeds | [Three fail.](failing-seeds.md#the-seeds-of-06df2c18) |

The two runs of 06df2c18 searched 30,447 files of 143 episodes for plaintext and keys. The whole catalog had 124,637 repairs from direct copies, 6 fallbacks to the relay, 3,025 evictions, 62 handovers, 36 migrations and 12 revocations.

### Not covered

Since c5b1eeab a node logs no shortage of CPU time, so nothing shows that the last run reached the higher limits of such a member. Nodes did report shortages in the run of b15557e3.
The check has no mapped device, no vhost-user-blk and no separate hosts. It does not search a process's memory or core dump for keys, and does not cover a backup target's own key.
