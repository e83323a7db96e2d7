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
- An old, incomplete first copy of a superblock may win over a complete second one.
- A returning newer replica with one corrupt store counts that shard as having no writes that a salvage gave up.

## Recovery and credentials

- Seen once: an unrecorded volume that was never attached left the recovery plan after a restart of every node. Three later runs, also with a
  clone and a reboot, did not repeat it.
- Seen once: after an upgrade from 0.4.0, a reboot, three killed starts and a restore, an idle export failed.
- Seen in 1 of 154 takeovers: an export failed although one member, which was stalled, had only a process restart.
- A waiting salvage may ignore a node that returns with an unopened or duplicate disk.
- Tombstones expire after 30 days, so a node that returns later may bring back a deleted volume.
- A removal of a down node's disk ends if the node returns without it, so a later mount brings it back.
- A node that was replaced at a new address under 0.4.0 is refused after a restore of an earlier backup.
- A lossy recovery may miss a [replaced controller host](bug-replaced-controller-host-still-serves.md) if the metadata is lost or predates the attach.
- A lease can pass to a standby that fewer nodes reach. After a compaction of etcd, a standby may reload at each refresh.

## Clients

- A long partition should leave QEMU waiting, as a host's crash does.
- Seen: a forced move between two controller nodes of one machine, with the same `--listen`, can fail with "Address already in use". A retry works.
- Each vhost-user region takes a mapping and a descriptor, so the clients of four exports could reach `vm.max_map_count`.
- A vhost-user flush with 1,024 writable ranges holds 16 KiB outside the memory budget.
- A descriptor whose `close` blocks can also be passed on an NBD Unix socket, where an event loop closes it.
- During an outage, 64 closed connections with outstanding requests make an export refuse new ones until the I/O timeout.
- Below `--min-replicas`, waiting writes can take every `--max-inflight` slot, and so delay reads.
- An attach that is recorded while its controller is down can be undone at the node's start, if a cached export still has the port.

## The latest fixes

- An erasure check may expire before every erasure, if a full or damaged target is retried less often than each 60 s.
- A TCP client that pauses in the last quarter of a held write's timeout may get `EIO`.
- Retention by failure domain has run only in the simulator. With two members in one domain, a third with stalled syncs may stop writes for long.
- A takeover's 10 s retry may open a damaged store while an operator is still putting its files back.
- A takeover reconciles the shards without a damaged store only once, so a member that is selected later may leave it waiting for a salvage.
- A salvage from a kept replica whose emptied store is only partly rebuilt was not tried.
- The end of a store's rollback mark is saved only at its next sync. A crash before that was not tried.
- A removed replica that reports with an unreadable store is no missing member in a recovery, unlike a placed one.
- A tombstone that expires during a warm-up or a recovery leaves its disk in the record's list of removed replicas.
- A volume without a record that is only on an unused original may not be listed while an old copy of that disk is in use.
- A node that cannot write its permissions file deletes it, so its disks would need `disk add` after a restore and a restart.
- With a backup of 0.1.0 that lists a lost disk, `--skip-losses` may recover no volume.

## Not tested

A guest under QEMU above 7.2, a device with real FUA, a TLS key update under `nbd-client`, a real reboot under systemd, floods of trims
on a large volume, upgrades of TLS exports, and automatic moves off filling disks together with disk errors.
