# A newer replica that returns after a salvage was overwritten

**Found by** a model that tested the documented caveats and did not write the code.

**Symptom.** The only current replica was down, and the operator salvaged the volume from a stale one. The current replica
returned and was rebuilt, which erased the flushed writes that the salvage had given up.

**Cause.** The salvage starts a new history, and a rebuild makes every other replica equal to it.

**Fix.** A commit before the reconciliation of a salvage lists every replica that it did not select. When one opens, the controller counts its
mutations after the last position that it shares with the volume. If there are any, the replica is kept, as after
[a restore of its peers](restored-replicas-serve-old-data.md), until a second salvage or `volume accept-loss`. The export
does not fail again. The recorded flush position was no basis for the count: it lags by up to 1 s, and says nothing about an
epoch that the salvage's source has missed.

**Tests.** `second_salvage_returns_the_writes_that_the_first_has_given_up` and
`salvage_keeps_an_evicted_replica_only_if_it_is_newer_than_the_source` fail without the list.

The first version let an earlier `accept-loss` release a replica that a later salvage left with the same count. A salvage now ends
the acceptance; `acceptance_does_not_cover_the_writes_that_a_later_salvage_gives_up` fails without that.

A model that tested the fix found that too, and that a replica stayed kept after a second salvage had returned to its writes. The
count is now taken again whenever the replica opens; `kept_replica_joins_once_a_second_salvage_has_returned_to_its_writes` fails without that.

**Cost.** Without a spare node, the volume stays degraded until the operator decides, and its writes wait below
`--min-replicas`. A replica is also kept if its extra writes were never flushed. The membership gains an optional field.

## A return after more than 32 takeovers

The replica was still overwritten if it first returned more than 32 takeovers after its last write. The membership's
history no longer had its epoch, which is also how a recovery marks an accepted loss. A member with flushed writes that restored hosts lack had the same limit.

**Fix.** The replica's entry keeps, for each shard, the position from which the volume continued without it. Once the history has dropped the replica's epoch, its
writes are counted from there. A recovery that accepts a loss records its own epoch, so the histories that it gave up still count for nothing.

**Tests.** `newer_replica_is_kept_after_more_takeovers_than_the_history_holds` and `member_with_flushed_writes_is_kept_after_more_takeovers_than_the_history_holds` fail without that.
`older_replica_is_rebuilt_after_more_takeovers_than_the_history_holds` shows that no other replica is kept. On real processes, with 40 controller restarts, the
replica was overwritten before the fix. Now it is kept, and a second salvage returns its write.

**Cost.** A salvage takes one more commit, and the membership gains two optional fields. After that many takeovers, the reported count of writes can be inexact.
