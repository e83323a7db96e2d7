# A forwarded write that is sent again

## The problem

The destination of a [migration](live-migration.md) sends its unanswered requests again after the link or the source has failed. A write may have run before that.
If an overlapping write ran in between, a reader saw the first write, the second, and the first again. The guarantees had an exception for this, and migration could not be
a fault of the simulator's random seeds, whose clients overlap their writes.

A repeat is invisible unless an overlapping write lies between its two runs. That write comes from the destination's host or from the source's.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| Request ids on the replicas | An id must survive whatever its write survives. It would enter the wire format, the staging ring, the log, the reconciliation and the rebuild of every volume, for a state that lasts seconds. |
| Ids in the source's memory | They cover a failed link, and not a failed source. |
| Compare the block before the repeat | Other contents do not tell a write that never ran from one that was replaced. A trim also brings back earlier contents. |
| The source holds an overlapping write until the destination confirms the reply | A lost destination then blocks the source, and a restarted source does not know what to hold. |
| Fail every unanswered write | A guest would get `EIO` from a crash of the source. |
| Order the destination's writes, and record in the metadata when the source's client overwrites one | **Chosen.** Other volumes pay one branch for each write. |

## The destination's writes

All pipelines of the volume on the destination share one table (`pipeline/write_order.rs`). A write starts only when every earlier overlapping one has ended. The table outlives
the move until the last repeat has ended, because one connection may learn of the move before another. A guest's file system has no overlapping writes in flight, so it never waits.

## The source's writes

A source that is cut off from the destination must either block its own client, or leave evidence that survives its crash. The evidence is a counter in the migration's record, the
*write generation* (`shard/repeat_guard.rs`).

- Each forwarded write carries the generation of its first attempt.
- A shard flags the blocks that forwarded writes of the current generation have touched. A local write of such a block waits until the manager has raised the generation. A restarted source
  takes every block as flagged.
- A repeat from an earlier generation fails with `EIO`, like any write whose outcome is unknown.

QEMU's source never writes after its destination has, so an ordinary migration never raises the generation, and its switch still needs no manager. Two hosts that write the same
blocks at once do need the manager, and can get `EIO` when the source or the link fails. Hosts that write different blocks need neither, unless the blocks' indexes in their shard are equal modulo 262,144.

Two messages keep a write that never ran from counting as a repeat. The destination sends nothing until the owner's first probe has accepted the link. An owner that drains a link, for a move or a
handover, ends with `Drained`.

## Wrong guesses

- **The destination can use a new generation at once.** With both hosts writing, nearly every local write then waited for the manager: 27 generations in 2,000 requests. A connection now
  keeps its generation for 250 ms, and the same test needs 2.
- **A blocked write ends by itself.** It needs an assignment, which a handover does not apply while the clients are paused, so the handover was cancelled after 2 s. A blocked write is now an obstacle of the earlier steps.

## Tests

`writes_that_are_sent_again_take_effect_once` fails without the table, and `repeated_write_replaces_no_later_write_of_the_source` without the refusal. One random seed in five now has migrations.

Two checkers did not know migrations, and reported correct behavior in those seeds:

| Checker | Its model | Now |
|---|---|---|
| `revocation` | An export fails only if its own id is below `min_export` | The export to which a volume has moved fails exactly when its source's does. The checker now also requires that failure. |
| `own_writes` | A client that has migrated once survives every power loss | Between migrations, it ends with its current host, as the takeover assumes. |

## What remains

A vhost-user guest that reconnects after a controller's crash repeats its requests too, and the guarantees keep that exception. The same table would remove it, but would be on the path of every write of that frontend.
