# What a salvage selects

The guarantees listed both of these defects as caveats.

## A replica that opens slowly

After 5 s, an open that was still running counted as an answer, and the salvage selected older data.

| Option | Result |
|---|---|
| A longer timeout | Still silent, and it delays every salvage beside a host that drops packets. |
| The controller tells a slow open from a dead host | A replica sends nothing before its open ends, so this needs a new protocol version. |
| The manager lists the replicas whose nodes reported a store at the request | Chosen. It also covers a read error, and a partition between the controller and the replica. |

The salvage waits without a limit, and the reason names the node. The operator gives that replica up by stopping its node and
repeating the command. A controller or manager of release 0.3.0 ignores the list.

## A snapshot that was created twice

A takeover created a pending snapshot again, with later contents. An evicted replica kept the first attempt, and a salvage served it.

My first plan was to delete each snapshot whose completion the source had not recorded. That is too little: the evicted replica
can be the only one with that record, and the others then repeat the creation.

| Option | Result |
|---|---|
| Trust only a snapshot that a later intent follows | Loses the newest snapshot, which is the most useful after a salvage. |
| Commit each snapshot's position in the metadata | The record grows with the snapshots, and an older manager drops the field. |
| Never repeat a snapshot that every shard has | Chosen, together with the first plan. A record of the completion then implies that the contents are final. |

Two interrupted attempts could each reach different shards, and look like one cut. So a snapshot that only some shards have
is deleted durably before the next attempt.

### The review

The first test passed without the fix, for two reasons. Its controller survived and sent its log again, so no takeover repeated
the creation. That controller also started a rebuild of the returning replica, with no member reachable. This marked the replica's
newest snapshot as incomplete, so the salvage deleted it anyway. The test now restarts the controller at both points.

Two salvages in a row still changed a snapshot. The first created the pending snapshot again, and the second selected a replica
that had recorded the first attempt as complete. A salvage now commits a pending creation as failed before it reconciles, so no id
gets a second attempt. The reconciliation deletes what that creation left. The manager could instead repeat it under a new id,
but the result would be a snapshot of salvaged data, which nobody requested.

| Disabled alone | Test that fails, and its delay |
|---|---|
| The deletion of a snapshot without a record | `salvage_never_returns_an_earlier_attempt_of_a_snapshot`, 0 µs |
| The completion of a snapshot that every shard has | The same, 400 µs |
| The failure of a pending creation | `second_salvage_never_returns_an_earlier_attempt_of_a_snapshot`, 1,100 µs |
