# Untried leads

Models that tested the product had no time for these. They come from reading unless marked as seen, and later fixes may have closed some.

## Replicas and disks

- Seen once: a node that restarted during `volume delete` deleted that store six times.
- A takeover waits for a slow clone.
- `snapshot list` asks only the first member, without a timeout.
- `volume accept-loss` may never match read errors that vary between checks.
- A returning node makes all its former volumes read every member, without an admission limit.
- A volume does not move off a filling disk while another of its nodes is down.
- The read window is per shard, so many volumes on one disk multiply it. One blocked retry may hold up other reads.
- Seen once in the simulator: a stalled member that alternates between full and not full, more often than every 400 ms, is not evicted meanwhile.
- Seen once: after read errors in a source's index ended, the target of its rebuild seemed to keep the lost range. Nine other runs passed.
- Seen once: replacing a sole replica's open segment or index file with a copy of itself makes the blocks that were written during the copy read `EIO`.
- After a power loss, two members with one bad journal sector each may both refuse to open, although together they have every block.
- A returning newer replica with one corrupt store counts that shard as having no writes that a salvage gave up.
- Seen: when all members were killed and restarted together on a saturated network, only one stayed a member. A returned one did not rejoin during 30 s of that load.
- With very slow disks or links, a clean stop may end unsynced after its 5 s, and failing rebuilds may start replacements that fail too.
- Continuous snapshots may starve the rebuild of a distant target. Each cycle of snapshot, revert and deletion adds a catalog branch for good.
- After a power loss of all, a surviving controller waits for the third member even if it retains every write that the others lack.
- While one move off a filling disk is stuck, nothing else may move off it.

## Recovery and credentials

- Seen once: an unrecorded volume that was never attached left the recovery plan after a restart of every node. Three later runs, also with a
  clone and a reboot, did not repeat it.
- Seen once: after an upgrade from 0.4.0, a reboot, three killed starts and a restore, an idle export failed.
- Seen twice, once in 154 takeovers: an export failed although one member, which was stalled, had only a process restart.
- A waiting salvage may ignore a node that returns with an unopened or duplicate disk.
- Tombstones expire after 30 days, so a node that returns later may bring back a deleted volume.
- A node that was replaced at a new address under 0.4.0 is refused after a restore of an earlier backup.
- A lease can pass to a standby that fewer nodes reach.
- After an upgrade from 0.1.0, a salvage may not keep a replica whose last write was in an earlier epoch.
- If a recovery removes a volume as a loss, a tombstone from the backup may erase its store. Three runs did not reach that removal.
- A store with an outdated superblock or a lost journal may count as evicted in a recovery, and not be awaited. A rollback that leaves its record unchanged may go unreported.
- A recovery stores only the highest stamp that its record lacks, so a new leader may forget an unused disk's lower stamp of another history.
- A recovery drops a removed replica without a tombstone from the record, so a second recovery after a salvage from it would not await it.

## Clients

- A long partition should leave QEMU waiting, as a host's crash does.
- Seen: a forced move between two controller nodes of one machine, with the same `--listen`, can fail with "Address already in use". A retry works.
- Each vhost-user region takes a mapping and a descriptor, so the clients of four exports could reach `vm.max_map_count`.
- A vhost-user flush with 1,024 writable ranges holds 16 KiB outside the memory budget.
- A descriptor whose `close` blocks can also be passed on an NBD Unix socket, where an event loop closes it.
- Seen once: during an outage, 64 closed connections with outstanding requests make an export refuse new ones until the I/O timeout.
- Seen once: below `--min-replicas`, waiting writes took every `--max-inflight` slot, and delayed a read by 7.7 s.
- An attach that is recorded while its controller is down can be undone at the node's start, if a cached export still has the port.
- Seen once: a TCP client that acknowledged nothing in the last quarter of a held write's timeout got `EIO`. That needs an outage for the first three.
- A vhost-user queue whose task cannot start leaves its connection open. `EMFILE` in `accept` closes an export's listener for 500 ms.
- Floods of overlapping writes from a vhost-user guest, and a TLS client that needs over 10 s to read its last replies.

## The latest fixes

- Retention by failure domain has run only in the simulator. With two members in one domain, a third with stalled syncs may stop writes for long.
- A takeover's 10 s retry may open a damaged store while an operator is still putting its files back.
- A takeover reconciles the shards without a damaged store only once, so a member that is selected later may leave it waiting for a salvage.
- A salvage from a kept replica whose emptied store is only partly rebuilt was not tried.
- A removed replica that reports with an unreadable store is no missing member in a recovery, unlike a placed one.
- A tombstone that expires during a warm-up or a recovery leaves its disk in the record's list of removed replicas.
- A node that cannot write its permissions file deletes it, so its disks would need `disk add` after a restore and a restart.
- With a backup of 0.1.0 that lists a lost disk, `--skip-losses` may recover no volume.
- With a backup of 0.1.0, a store that is missing from its disk's first report may count as verified.
- A second shared fault within one takeover may evict members, as their timeout restarts only once.
- A takeover that must copy between members over congested links has only 5 s for each wait.
- A takeover during a clone, with a retirement before that clone restarts, may leave an orphan.
- Read errors that report a loss in every erasure check repeat that check without a backoff.
- Below `--min-replicas`, a rebuild's target that hangs after its open holds the rebuild for 30 s, which is the default I/O timeout.
- Trims of one range that alternate with snapshots have different generations, so a merge applies each.
- Seen twice: a volume that was recovered from an old copy of a disk, under a backup of 0.1.0, stayed unavailable.
- A controller's mark of an untracked host can enter a backup while a replica node is down, and then block a lossy recovery until `node remove`.
- A removed disk that returned to service at another path may be closed again if another disk takes its old path.
- An old image with a marker of a volume from an earlier stay may hide that volume's store on the unused original.

## The mechanisms of 0.6.0

These are from [a review of the new mechanisms](test-changes-0.6.md#the-new-mechanisms).

- On older kernels, the `fdatasync` of any ext4 file that was only overwritten for 2^31 journal commits [flushes nothing](bugs/ext4-transaction-id-wraps.md#what-remains).
- ext4 buffers a direct write if it cannot evict the file's cached pages, as while another program reads a segment. A failure of that writeback
  may reach only the file's own next `fdatasync`, which a shared flush skips.
- The device's `write_cache` and `fua` settings are read once. A later change should cost only speed.
- If a marker write fails, a commit is written again without its data while its successor may already cover it. A power loss just then was not tried.
- A stopping replica waits up to 2 s for its eviction, out of the 5 s of a clean stop, and its ring can now hold a backlog of 2 s. Without a manager and on a slow disk,
  the stop may end unsynced more often.
- The empty trim of an eviction counts as a write in `volume accept-loss`, and may keep a replica that has no other further write.
- A restore counts progress in whole regions of 1 GiB. If one takes over two minutes, a single transient error in the first region fails the job.
- The simulator's nodes of the previous release run the current store and controller, so only the upgrade tests show what 0.5.0 does with a new kind of request.
- Once, after a detach and a deletion within 40 ms, the controller reopened the deleted stores for 5 s, and a `volume set` of another volume waited 4.7 s. No request failed. The stop's last sync probably
  waits for its whole timeout when the stores are gone, while the node reports no applied assignments.

## Not tested

A guest under QEMU above 7.2 with faults and load, a device with real FUA, a TLS key update under `nbd-client`, and a real reboot under systemd.
