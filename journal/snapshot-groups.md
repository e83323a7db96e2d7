# Snapshot groups

## Problem

Of 20 pairs of snapshots of a database's data and log volumes, 12 matched no single instant. The volumes can have different controller nodes, which do not talk to each other.

A shard already withholds the acknowledgements after a cut until every shard of its volume has that cut. The cuts of several volumes match one instant if there is a moment at which all of
them are withheld: a write that depends on an acknowledged one then cannot be in a snapshot without it.

## Options

| Option | Result |
|---|---|
| Cut at an agreed time of the clocks | Not built. No other guarantee depends on a clock. |
| Controllers exchange the cut directly | Not built. It needs links and credentials between controller nodes. |
| A request from each controller that the manager answers once all have arrived | Not built. It needs a route, a simulated message and a rule for repetitions. |
| Steps in the assignments, and progress in the reports | Chosen. Both carry complete state, so a lost or repeated message is harmless. |

The first step, `Prepare`, pauses nothing. It waits for earlier intents, and lets each node store the new description, which takes a sync. Only `Hold` and `Release` are inside the pause, and neither
writes to the metadata store or a disk. Heartbeats are at least 10 ms apart, so a report of group progress skips that interval.

**The controller decides only whether its own hold lasted.** A hold that times out, or that a takeover ends, still completes as an ordinary snapshot, but without `group_intent` in the commit.
I first planned to fail the intent in the controller. That needed a deletion step, and a rule for each state in which a takeover can find the shards. With the proof in the commit, the takeover is unchanged,
and the manager deletes what it does not publish.

`Release` names an epoch. Without that, the manager could see the hold of one epoch, and its release could confirm a later hold of the next.

The timeout is a fixed 40 ms, because the promise is a pause under 50 ms. A slow moment therefore costs an attempt, and attempts repeat each second for 30 s. The publication is one transaction of two records
for each volume, which gives the limits of 32 volumes and 2,048 snapshots.

After a metadata recovery, a provisional snapshot may have been published in the lost metadata, so deleting it could lose an acknowledged snapshot. Keeping its name could present a pair that matches no instant. It is renamed, so the command [waits until the replicas have the published names](bugs/group-snapshot-loses-name.md).

## Figures

`scripts/time-backups groups` on an idle 32-core VM, with two controller nodes and stores in memory. The first volume has 80,000 writes/s to new blocks, and a group is taken every 100 ms. Three runs:

| Volumes | Groups | Time of the command, ms | Slowest write, ms |
|---|---|---|---|
| 1, which needs no hold | 135 | 16 to 67 | 8.0, 10.6, 8.8 |
| 2 | 128 | 16 to 67 | 14.8, 8.9, 10.2 |
| 32 | 102 | 65 to 118 | 22.4, 21.9, 20.3 |

No attempt was repeated. At a load average of about 100 and 5,000 writes/s, the slowest writes took 13, 12 and 37 ms.

## Checks

The history checker already bounds the instant of a snapshot by the versions that it reads. The snapshots of a group now share those bounds. Random seeds take groups whenever two volumes exist, and
`scripts/check-mutations` has two deliberate bugs: a cut that is released at once, and one that is published without its confirmation.

`scripts/test-workloads postgres-backup` ran pgbench with the data and the log on two controller nodes, and a schedule of group backups to MinIO. It then destroyed the cluster. A new one restored each of the three kept runs, and each
database started and passed the balance check, `pg_amcheck`, `pg_checksums` and `e2fsck`. The last had all 2,801 commits that preceded it.
