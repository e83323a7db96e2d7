# A newer replica that returns after a salvage was overwritten

**Found by** a model that tested the documented caveats and did not write the code.

**Symptom.** The only current replica was down, and the operator salvaged the volume from a stale one. The current replica
returned and was rebuilt, which erased the flushed writes that the salvage had given up.

**Cause.** The salvage starts a new history, and a rebuild makes every other replica equal to it.

**Fix.** The commit that ends a salvage lists every replica that it did not select. When one opens, the controller counts its
mutations after the last position that it shares with the volume. If there are any, the replica is kept, as after
[a restore of its peers](bug-restored-replicas-serve-old-data.md), until a second salvage or `volume accept-loss`. The export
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

## What remains

A replica is overwritten if it first returns more than 32 takeovers after its last write, because the membership's
history no longer tells it from one whose loss a recovery has accepted. Only writes that the salvage gave up are erased.

No fix was attempted. The replica's entry in the membership would have to keep the last position that it shares with the volume.
`newer_replica_is_kept_after_more_takeovers_than_the_history_holds` is expected to fail. With one takeover fewer,
`newer_replica_is_kept_while_the_history_has_its_epoch` passes.
