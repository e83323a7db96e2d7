# A group's snapshot lost its name in a recovery

**Found by** the simulator, in seed 456263676511 of commit 6e04b119. It was not shown on real processes.

**Symptom.** `snapshot create` of a group succeeded. A controller crashed at that moment, and older metadata was restored 0.4 s later. The recovery listed no loss, but that volume's snapshot no longer had its name.

**Cause.** The manager publishes a group in one transaction, and answered as soon as that was stored. The nodes still had the record in which the snapshot was provisional, and a recovery renames such a snapshot to `recovered-ID`.
A single snapshot has no such window, because its name is in the record that precedes its intent.

**Fix.** The publication queues one more intent for each volume, `SyncName`, which changes no data. Like every intent, it completes only once the members have synced the record that lists it. The command is pending until then.

| Other option | Why not |
|---|---|
| Keep the name of a provisional snapshot in a recovery | The names could then present a set that matches no instant. |
| Wait until each controller node has applied the record | That node's cache is one copy, on the host that has just crashed. |
| Repeat the `CreateSnapshot` intent as the barrier | After a salvage, it would create the snapshot again with other contents. |

**Test.** `group_that_has_succeeded_keeps_its_names_through_a_recovery` (simulator) fails without the intent.

**Cost.** The command takes one more sync and commit for each volume, in parallel. Writes are not paused for them.
