# Bug reports

Each report gives the symptom, the cause, the fix with its cost, and the test.

## Open

All or part of each is a [known issue](../../docs/known-issues.md).

- [A repeated revert that had succeeded answers that nothing was changed (open)](applied-revert-reports-refusal.md)
- [A cleanly stopped export failed when it moved](clean-stop-then-move-fails-export.md)
- [A working member on a congested link is evicted in favour of one whose disk hangs: open](congested-member-evicted-for-hung-disk.md)
- [A controller node accepted more volumes than it could serve](controller-overload.md)
- [After a power loss, a damaged member can serve in place of intact ones](damaged-newest-member-serves-alone.md)
- [A damaged, unacknowledged write makes its block unreadable after a recovery](damaged-write-after-recovery.md)
- [A rebuilt replica joined although its check found other contents](diverged-target-joins.md)
- [A drain of many clones nearly stopped on an overloaded host](drain-restarts-slow-moves.md)
- [Read errors on an index page became a permanent loss](index-read-error-becomes-loss.md)
- [On full disks, the log's reserve ran out and every read failed](log-reserve-runs-out.md)
- [One held trim slows every write that the fence checks](long-trim-slows-held-writes.md)
- [A replica with one store that does not open restored no block of its other shards](partly-damaged-replica-restores-nothing.md)
- [A paused guest of QEMU 7.2 never reconnects](paused-guest-never-reconnects.md)
- [Damage on two members stopped a takeover](protected-members-block-takeover.md)
- [QEMU waited without a bound after the controller's host crashed](qemu-hangs-after-host-crash.md)
- [A recovery listed a loss for each queued rebuild](queued-rebuild-counts-as-loss.md)
- [A recovered volume waited for a member that it did not need](recovery-awaits-dead-member.md)
- [A member that reconnects on a saturated network makes writes time out](restarted-member-lags-on-congested-link.md)
- [A restore during an upgrade from 0.2.0 fails a cleanly stopped export](restore-after-upgrade-fails-export.md)
- [Writes that saturated the network evicted members down to one copy](saturated-network-evicts-members.md)
- [Equally slow disks evicted members in a takeover, and no rebuild finished](slow-disks-in-takeover.md)
- [Sustained writes miss the latency target, and have evicted working replicas](sustained-load.md)
- [On exhausted disks, reads waited behind a write, and a trim evicts members](trim-evicts-full-members.md)
- [An unmarked copy of the metadata undoes a resize, or blocks a migration's commit (open)](unmarked-metadata-undoes-commands.md)
- [A recovery forgets a volume that has never served (open)](unserved-volume-is-forgotten.md)

## Undetectable in part

What remains of each is an [assumption of the guarantees](../../docs/guarantees.md#assumptions).

- [A salvage or a detach succeeded while a controller host served beside its copy](copied-controller-host-still-serves.md)
- [A manager directory that was put back by hand promoted stale replicas](copied-manager-directory.md)
- [After a recovery, an export continued without the writes of a member that had just joined](forgotten-join-loses-writes.md)
- [A lossy recovery left the earlier controller serving](lossy-recovery-old-controller.md)
- [Behind a proxy, an abandoned write replaces a flushed one](proxy-abandoned-write.md)
- [A recovery returned to the history that a salvage had given up](recovery-misses-salvaged-replica.md)
- [Replicas that are restored from recent images serve old data](restored-replicas-serve-old-data.md)
- [A client of a deleted volume wrote into the next volume on its port](reused-port.md)
- [An upgrade after a power loss kept the export](upgrade-after-power-loss-keeps-export.md)

## Closed

A report also gives any smaller limits that its fix has left.

- [A read that nothing awaited failed the store](abandoned-metadata-read.md)
- [One report without its store made an old copy count as verified](absent-store-hides-old-copy.md)
- [After an accepted loss, a rebuilt replica was retired with a block's only intact copy](accepted-loss-retires-unread-replica.md)
- [An accepted loss deleted a replica that was restoring blocks](accepted-loss-stops-rebuild.md)
- [A controller's commit in recovery mode erased the memory of another history](adopted-commit-hides-fork.md)
- [An adopted replica counted as proof that no write was lost](adopted-replica-hides-lost-writes.md)
- [`PipevolDataLost` missed an event after a change of leader](alerts-miss-leader-change.md)
- [The advised disk removal selected the healthy disk](ambiguous-disk-path.md)
- [An attach recorded its export on a removed node](attach-on-removed-node.md)
- [After a recovery, a takeover marks an empty block of two intact members as lost](awaited-members-get-lost-mark.md)
- [A backup just after a recovery from 0.1.0 lists a false loss](backup-keeps-unverified-stores.md)
- [One unreadable sector lost 64 blocks](bad-sector-loses-adjacent-blocks.md)
- [A test of `pipevol bench` passed only on a slow machine](bench-test-needs-slow-machine.md)
- [A write or a repair that waited for space stopped the operations that free some](blocked-change-stops-others.md)
- [A takeover after a recovery reported a possible loss although every member was proven](blocked-member-counts-as-unproven.md)
- [A descriptor from a vhost-user client could block the controller](blocking-descriptor-close.md)
- [A cancelled partial write delayed later writes of its block](cancelled-merge-delays-writes.md)
- [The test of a saturated shard's channels needs an idle core](channel-test-needs-a-core.md)
- [A check permitted an erasure although a block was lost while it ran](check-ignores-concurrent-loss.md)
- [The revocation checker forgot an unproven open](checker-forgets-unproven-open.md)
- [The identity checker took a block that had reappeared for a divergence](checker-reappearing-zeros.md)
- [The simulator reported damage on an undamaged disk](checker-unfinished-frame.md)
- [The command line kept a manager's old address](client-config-has-old-address.md)
- [Deleting a clone did not free what its source had trimmed](clone-deletion-frees-nothing.md)
- [A clone during a retirement left an orphan store](clone-during-retirement.md)
- [A lasting error in a clone's directory stopped its source](clone-error-stops-source.md)
- [A clone of a degraded volume kept a lost block](clone-keeps-lost-block.md)
- [One hung disk stalled a clone](clone-waits-for-hung-disk.md)
- [A clone that met a full disk blocked its source](clone-waits-for-space.md)
- [A request during a close discarded the last replies](close-discards-replies.md)
- [A block that only an old snapshot had lost kept a restarted replica stale](collected-version-keeps-replica.md)
- [A commit left the sync of its new segment to the next commit](commit-relies-on-later-sync.md)
- [A copy of lost marks counted as a clean check](copied-lost-mark-permits-erasure.md)
- [Two members on one host counted as two copies](copies-on-one-host.md)
- [The daemons did not set `PR_SET_IO_FLUSHER`](daemons-not-io-flushers.md)
- [A flipped bit in the export cache sent requests to other blocks](damaged-export-cache.md)
- [A damaged log hid from a recovery that an evicted replica had rejoined](damaged-log-hides-rejoin.md)
- [A store that did not open blocked a takeover that needed another shard of its replica](damaged-store-blocks-takeover.md)
- [A dead connection held the volume's limit on requests in flight](dead-connection-holds-inflight-limit.md)
- [A killed member on a saturated network was evicted too late for the waiting writes](dead-member-stays-on-saturated-network.md)
- [A delayed retirement gave up the only intact copy](delayed-retirement.md)
- [A restored volume in use could be deleted](delete-restored-volume-in-use.md)
- [The check for a deleted clone delayed snapshot commands](deleted-clone-delays-snapshots.md)
- [Deleted files passed the check before an erasure](deleted-files-pass-check.md)
- [Flushes succeeded from a deleted journal file](deleted-journal-file.md)
- [A returning controller node started a recovery of a deleted volume](deleted-volume-starts-recovery.md)
- [Writes did not survive a crash after `witness_dir` was deleted](deleted-witness-directory.md)
- [A restore let a deposed controller evict the current replicas](deposed-controller.md)
- [A device's lost write cache destroyed flushed blocks](device-cache-loss.md)
- [Different bad blocks on two sources blocked a takeover](different-bad-blocks-block-takeover.md)
- [`disk add` just after `disk remove` failed](disk-add-after-remove.md)
- [With empty metadata, a copy of a disk displaced the original](disk-copy-displaces-original.md)
- [A panic in a disk's task left the disk healthy](disk-task-panic.md)
- [A distant replica does not rejoin](distant-replica-never-rejoins.md)
- [The manual's `qemu-nbd` proxy resent a closed connection's write](documented-proxy-resends-write.md)
- [A drain erased a source that it had not read](drain-erases-unread-source.md)
- [A drain in recovery mode moved nothing and succeeded](drain-in-recovery-mode.md)
- [A drain trusted a copy that it had only written](drain-to-unreadable-disk.md)
- [A node that stopped at the end of its drain counted as a loss](drained-node-counts-as-loss.md)
- [A backup of lost metadata succeeded](empty-backup.md)
- [A backup of 0.1.0 promoted a stale replica beside an empty store](empty-store-of-first-release.md)
- [A standby reloaded every record at each refresh after a compaction](etcd-watch-below-compaction.md)
- [An export that no client could reach was healthy](export-without-listener-is-healthy.md)
- [The shared device flush could stop flushing after 2^31 journal commits](ext4-transaction-id-wraps.md)
- [A failed forced attach took another volume's port at the next restart](failed-attach-takes-other-port.md)
- [A forced attach that could not listen acted as a detach](failed-forced-attach-acts-as-detach.md)
- [A replaced export wrote over flushed data](fenced-export-writes-again.md)
- [A backup of 0.1.0 led a recovery to a stale replica](first-release-backup-misses-member.md)
- [With a backup of 0.1.0, a recovery served the old copy of a moved disk](first-release-backup-serves-old-copy.md)
- [A forced attach during a takeover escaped the export's failure](forced-attach-during-takeover.md)
- [A forced attach with unchanged options kept the old credential valid](forced-attach-keeps-credential.md)
- [After a recovery, an evicted replica counted as proof that no write was lost](forgotten-eviction-hides-lost-writes.md)
- [After a recovery, an evicted member replaced the one with the flushed writes](forgotten-eviction-loses-writes.md)
- [An export that was attached just after a lossy recovery failed](fresh-export-fails-after-recovery.md)
- [A full member was not evicted when its disk hung](full-member-hangs-unevicted.md)
- [A replica on a full disk kept an old check valid](full-target-extends-check.md)
- [A full volume never moved to added capacity](full-volume-never-moves.md)
- [A group's snapshot lost its name in a recovery](group-snapshot-loses-name.md)
- [A guest's large writes delayed other volumes by seconds](guest-stalls-other-volumes.md)
- [An interrupted copy made a rolled-back store look current](interrupted-copy-hides-rollback.md)
- [An interrupted salvage let the newer replicas be overwritten](interrupted-salvage-overwrites-replica.md)
- [An interrupted snapshot appeared after its volume served again](interrupted-snapshot-appears-late.md)
- [A used join token issued another credential for the same name](join-token-admits-name-twice.md)
- [Read errors in the journal became a permanent loss](journal-read-error-becomes-loss.md)
- [A kept replica let an old check permit a later erasure](kept-replica-extends-check.md)
- [A volume with a kept replica was `healthy`](kept-replica-is-healthy.md)
- [`nbd-client -connections 2` failed for good during an outage](kernel-client-timeout.md)
- [A controller node with large records never completed its report](large-report-never-completes.md)
- [A request above 1 MiB got no reply on a busy volume](large-request-starves.md)
- [A late handshake displaced the current connection](late-handshake.md)
- [A recovery that gave up nothing failed a cleanly stopped export](lossless-recovery-fails-export.md)
- [A lossy recovery kept the export of a running controller](lossy-recovery-under-running-controller.md)
- [One truncated copy of a log kept a volume on full disks from opening](lost-log-copy-blocks-open.md)
- [A lost mark without a checksum replaced an intact version](lost-mark-replaces-intact-version.md)
- [The runbook's files did not suffice for a recovery](lost-operator-credential.md)
- [A forced move detached a snapshot's export](move-detaches-snapshot.md)
- [needrestart could restart every role at once](needrestart-restarts-services.md)
- [A new leader forgot the newer record on an unused disk](new-leader-forgets-unused-disk.md)
- [A backup of 0.1.0 revived a revoked TLS credential](old-backup-revives-credential.md)
- [One start with an old date locked a node out](old-date-locks-node-out.md)
- [An old deletion order erased the last copy](old-deletion-order.md)
- [The old report of a disconnected member refused writes](old-space-report-refuses-writes.md)
- [An outdated export cache gave the old size](outdated-export-cache.md)
- [Deep queues of overlapping writes stalled the controller's event loop](overlapping-writes-stall-controller.md)
- [Requests for parts of blocks exceeded the memory budget](partial-blocks-exceed-memory.md)
- [A paused node executed a withdrawn deletion order](paused-node-executes-old-deletion.md)
- [A paused rebuild target took the controller past its memory budget](paused-target-exceeds-memory.md)
- [A paused standby delayed assignments after an outage of etcd](poll-waits-for-paused-standby.md)
- [A project's token learned names of other projects, and outlived its revocation](project-token-exceeds-its-scope.md)
- [A recovery listed a loss for each queued rebuild of a clone](queued-clone-rebuild-counts-as-loss.md)
- [Queued clones kept a member from retiring](queued-clones-block-retirement.md)
- [Lost marks from brief read errors stayed until the next scrub](read-error-is-not-retried.md)
- [The read window collapsed on slow, parallel disks](read-window-collapses.md)
- [Reads alone evicted healthy members](reads-evict-members.md)
- [Rebalancing repeats the move of a volume with an unreadable block](rebalancing-repeats-stalled-move.md)
- [A rebalancing test depended on how full the host's disk was](rebalancing-test-depends-on-host-disk.md)
- [A rebuild gives each clone a private copy](rebuild-multiplies-clone-space.md)
- [A rebuild retried a block whose loss was accepted](rebuild-retries-accepted-loss.md)
- [A rebuild erased blocks that its source had lost](rebuild-spreads-lost-range.md)
- [A second index damage in one checkpoint undid a trim](recount-drops-trim-in-lost-range.md)
- [After a metadata recovery, a finished restore's volume was deleted](recovered-restore-deletes-volume.md)
- [A recovered volume waited for a replica that was evicted before the backup](recovery-awaits-evicted-replica.md)
- [A recovery could delete a clone that was unfinished at the backup](recovery-deletes-unreadable-clone.md)
- [A lossy recovery missed a replaced controller host if the metadata lacked the attach](recovery-misses-replaced-controller-host.md)
- [A recovery omitted a volume that was only on an unused original disk](recovery-omits-volume-of-unused-original.md)
- [A newer replica that returned after a lossy recovery was overwritten](recovery-overwrites-newer-replica.md)
- [A recovery that listed no loss overwrote a replica from before a salvage](recovery-overwrites-salvaged-replica.md)
- [A recovery reversed a detach](recovery-reverses-detach.md)
- [The salvage of a recovery skipped a slow replica](recovery-salvage-skips-replica.md)
- [A lossy recovery trusted the boot id of an old writer](recovery-trusts-old-boot-id.md)
- [A recreated segment vanished in a power loss](recreated-segment.md)
- [A refused revert reported success](refused-revert-reports-success.md)
- [A release acknowledged lost writes without its event](release-leaves-no-event.md)
- [A removal in recovery mode broke a serving volume](removal-in-recovery-mode.md)
- [A removed disk returns to service when mounts change](removed-disk-returns.md)
- [A removed node became the only member](removed-node-serves.md)
- [A removed replica was still reported as kept](removed-replica-reported-as-kept.md)
- [Writes failed while a repair waited below `--min-replicas`](repair-delayed-below-minimum.md)
- [A repair that copied a trim ended the retention of an index page](repair-ends-retention.md)
- [A takeover still asked for a salvage after its damaged stores were repaired](repaired-store-is-not-reopened.md)
- [With a backup of 0.1.0, a repeated recovery dropped its loss and served an old copy](repeated-recovery-serves-old-copy.md)
- [One volume's repeated trims stalled the others](repeated-trims-stall-other-volumes.md)
- [A replaced attach got the credential of its successor](replaced-attach-gets-credential.md)
- [A salvage or a detach succeeded while a replaced controller host still served](replaced-controller-host-still-serves.md)
- [A replaced host kept a valid certificate](replaced-credential.md)
- [A hung disk overwrote its replacement](replaced-disk-overwritten.md)
- [A replay across two log switches dropped a log](replay-drops-a-log.md)
- [A new replica stayed on a disk that its data did not fit](replica-outgrows-its-new-disk.md)
- [A restore gave a disk back to its old copy](restore-prefers-disk-copy.md)
- [After a restore, a recovery serves the old copy of a moved disk](restore-serves-old-disk-copy.md)
- [A restore took a disk in use out of service](restore-stops-disk.md)
- [Restored hosts overwrote the current member](restored-hosts-erase-current-member.md)
- [A restored witness forgot its mount instance](restored-witness-forgets-mount.md)
- [A drained or removed disk returned to service at another path](retired-disk-returns.md)
- [A returning disk was erased with a block's only intact copy](returning-disk-erased.md)
- [After a recovery, an evicted replica served beside members that were rolled back](rolled-back-members-hide-eviction.md)
- [`key rotate` succeeded while the old master key was still needed](rotation-precedes-stored-keys.md)
- [A salvage at the first start after an upgrade kept the export](salvage-after-upgrade-keeps-export.md)
- [A salvage ignored a disk that had not opened](salvage-ignores-unopened-disk.md)
- [A salvage left the earlier controller serving](salvage-old-controller.md)
- [A newer replica that returns after a salvage was overwritten](salvage-overwrites-newer-replica.md)
- [A salvage trusted the boot id of a writer from old metadata](salvage-trusts-old-boot-id.md)
- [The check before an erasure read cached data](scan-reads-cached-data.md)
- [A second restore of a backup of 0.1.0 served an old copy](second-restore-serves-old-copy.md)
- [No seed could fail for a missing export failure, or for a torn block after a salvage](seeds-miss-export-failures.md)
- [A clean shutdown stopped the services before a volume's unmount](shutdown-before-unmount.md)
- [The old report of a silent member refused writes](silent-member-refuses-writes.md)
- [The simulator accepted any timeout](simulator-accepts-any-timeout.md)
- [The simulator closed a connection before its last request](simulator-early-close.md)
- [The writes of a TCP client that paused its reading timed out](slow-client-writes-time-out.md)
- [Every deletion order expired on a slow disk](slow-disk-deletion-expires.md)
- [A volume with four lost replicas was never rebuilt on a slow node](slow-disk-replica-is-dropped.md)
- [A very slow member of two was never evicted, and requests timed out](slow-member-of-two-stays.md)
- [A slow reader was closed as stalled](slow-reader-closed.md)
- [A replica with repeated short pauses rejoined again and again](slow-replica-rejoins.md)
- [A few bytes kept a buffer of 32 MiB](small-input-keeps-large-buffer.md)
- [On a small tmpfs, the staging ring left no space for witnesses](small-tmpfs-has-no-witness.md)
- [A forced snapshot attach revoked the volume's TLS credential](snapshot-attach-revokes-volume-credential.md)
- [A node kept an executed deletion order, and refused the next replica](stale-deletion-order-blocks-rebuild.md)
- [An old eviction removed the only living member](stale-eviction-removes-last-survivor.md)
- [A standby mixed the records of two etcd clusters](standby-mixes-replaced-etcd.md)
- [With empty metadata, an original disk could stay unused after its old copy was unmounted](sweep-forgets-moving-disk.md)
- [A takeover replaced a flushed version with a lost mark](takeover-destroys-flushed-version.md)
- [A takeover evicted members that returned together after a shared fault](takeover-evicts-after-shared-fault.md)
- [A takeover gave up a member for a brief disk error](takeover-gives-up-disk-error.md)
- [A takeover restarted without end on a member that opened and then stalled](takeover-loops-on-stalled-member.md)
- [A takeover waited for the whole comparison of indexes](takeover-waits-for-comparison.md)
- [A bandwidth limit made a guest's stop last five I/O timeouts](throttle-delays-guest-stop.md)
- [On a TLS export, a disconnect request discarded the earlier replies](tls-disconnect-discards-replies.md)
- [Repeated trims kept a rebuild from finishing](trims-stop-rebuild.md)
- [A truncated log kept a store from opening on a full disk](truncated-log-on-full-disk.md)
- [A saturated event loop with hundreds of tasks shed none](truncated-task-loads.md)
- [An unaligned trim failed on a full disk](unaligned-trim-on-full-disk.md)
- [Detach and resize succeeded while a silent controller kept serving](unapplied-change.md)
- [A damaged flush passed for a torn tail](unmarked-flush.md)
- [One journal file that did not open stopped its disk](unopenable-journal-file.md)
- [A leader that no node reaches kept its lease](unreachable-leader.md)
- [A disk that could not read stayed healthy](unreadable-disk-stays-healthy.md)
- [A deposed controller evicted an unreadable member after a restore](unreadable-member-evicted-in-recovery.md)
- [A volume without a record or a readable store blocked every backup](unrecorded-volume-blocks-backups.md)
- [Verify passed data that it had not read](verify-passes-unread-data.md)
- [One vhost-user client took the whole limit on mapped memory](vhost-mapping-limit.md)
- [A vote of indexes erased the only intact member](vote-erases-intact-member.md)
- [A waiting salvage overwrote a current replica that had returned](waiting-salvage-ignores-returned-replica.md)
- [Other users could read or block `witness_dir`](witness-directory-permissions.md)
- [Concurrent writes took a disk's last byte](writes-exhaust-disk.md)
- [On xfs, a stalled flush blocked reads and writes](xfs-flush-blocks-requests.md)
