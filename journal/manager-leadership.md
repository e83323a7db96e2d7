# One leading manager, fenced by one record

## Problem

Several managers must share one store. Placement and rebuild limits need every node's heartbeat, and
1,000 heartbeats a second must stay out of etcd. A membership commit must be linearizable even when a
manager is paused or its transaction times out.

## Options

Only the last was built; the first two were rejected on paper.

- **All managers active, compare-and-swap on each key.** No failover delay, but each manager sees only
  its own nodes' heartbeats. A per-node rebuild limit then needs stored counters or a second protocol
  between managers.
- **A leader elected with an etcd lease.** The embedded store would need its own election, and the
  lease does not settle a transaction that timed out.
- **A leader record that every transaction compares and replaces.** One mechanism fences a deposed
  leader, renews the lease, makes a repeated transaction harmless (a conflict with its own new value
  means that it was committed), and proves that a standby's copy is complete when its claim succeeds.
  The store interface is three calls.

The costs: one transaction in flight, of at most 120 keys, and about 3.2 s without commits when the
leader dies. The rules change memory first, and every reply waits until the writes before it are
stored, which gives group commit without rollback code: on a conflict the whole state is discarded.

## Findings

- **A refusal needs a transaction too.** A controller stops its volume on `NotAssigned`, and treats
  `Current` as settled. A deposed leader that answered from memory would be wrong without writing
  anything. With that transaction removed, two tests fail.
- **etcd 3.4.23 can drop deletions from a watch without an error.** After compacting revision 3, a
  watch from revision 2 is cancelled as compacted, but a watch from revision 3 delivered that
  revision's put and not its delete. The usual "last seen + 1" would let a standby bring a deleted
  volume back. The watch now starts at the last seen revision. The first test of this passed even with
  the bug put back, because it waited for compaction on one member and watched another.
- **Failover with real processes** (three managers, three etcd members, dev build, a 2-core VM at load
  average 40, one run each): the next command completed 5.3 s after SIGKILL of the leader, 5.5 s after
  SIGSTOP, 1.5 s after SIGTERM and 2.3 s after pausing an etcd member, not counting one 4 KiB write
  that was issued first after each signal to the leader. Those writes succeeded.
- **Idempotency keys live in the audit events.** The event is in the same transaction as the effect, so
  no second table or expiry is needed.
- **A heartbeat timeout alone would show `healthy` for 5 s after a controller is killed.** The node's
  poll for assignments is an open connection, so its closing marks the node down at once.

## Open

A commit rewrites the volume's whole record: about 900 bytes, plus about 100 for each snapshot. With
20,000 volumes all committing a watermark every 30 s, that computes to 0.6 MB/s of etcd history. A
separate membership key would reduce it, most for volumes with many snapshots.
