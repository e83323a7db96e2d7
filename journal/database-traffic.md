# A database's other traffic

The main job is random 4 KiB writes. A database also has larger pages, reads, a log, scans and idle times. This entry compares those with release 0.5.0, and
[bulk-writes.md](bulk-writes.md), [aged-scans.md](aged-scans.md) and [cold-index.md](cold-index.md) have the three fixes.

## Method

An idle 32-core VM ran the client and all nodes, with TLS and two shards. The two versions ran alternately, and a cell lists all three trials. **Trials took only 0.7 s on an aged volume of
256 MiB,** so a difference under 15% is noise. `pipevol bench` checked the data of its reads, and fio checked none.

```sh
experiments/measure_database_traffic.py NEW OLD --size-mib 256 --duration 0.7 --cases "w8k r16k r1 r64 mix mixlog rbulk seqw burst r64/v mix/v r64/f mix/f"
experiments/measure_database_traffic.py NEW OLD --size-mib 256 --duration 0.7 --disk-directory /var/tmp --cases "r1 r64 mix w16k rscan"
```

## Three copies on tmpfs, with 100 µs of latency

Rates are in thousands of requests a second at depth 64, through NBD unless stated.

| Case | 0.6.0 | 0.5.0 |
|---|---|---|
| 8 KiB writes | 118, 111, 112 | 104, 98, 87 |
| Their cores | 11.9, 11.2, 11.8 | 8.2, 8.1, 8.0 |
| 16 KiB reads | 98, 120, 99 | 109, 108, 111 |
| 4 KiB reads at depth 1 | 5.4, 5.1, 5.0 | 5.1, 4.8, 4.8 |
| 4 KiB reads | 205, 185, 204 | 227, 183, 194 |
| The same through vhost-user-blk | 201, 177, 221 | 214, 208, 209 |
| The same from fio | 112, 106, 101 | 93, 83, 105 |
| 70% reads | 197, 171, 184 | 200, 169, 176 |
| The same through vhost-user-blk | 192, 203, 190 | 210, 191, 189 |
| The same from fio | 101, 65, 90 | 113, 99, 88 |
| A log writer beside 70% reads of 8 KiB: commit p50, ms | 1.10, 1.15, 1.19 | 1.36, 1.55, 1.60 |
| That mix | 148, 131, 130 | 144, 134, 113 |
| Sequential writes, MiB/s | 1,454, 1,523, 1,317 | 973, 937, 1,039 |
| Reads beside them: p50, ms | 1.06, 1.20, 1.17 | 6.8, 11.1, 6.8 |
| Their p99, ms | 2.2, 2.2, 3.0 | 18, 32, 21 |
| The first 200 ms of the main job after 12 s of idle time: p50, ms | 1.2, 2.7, 3.4 | 1.3, 3.4, 1.2 |
| Its p99, ms | 4.7, 7.2, 12.7 | 8.9, 22, 17 |

With one shard, commit 824dbe03 had three trials of 2 s on 1 GiB of a quiet VM. Reads beside 1,228 to 1,460 MiB/s of sequential writes had a p50 of 1.34, 1.20 and 1.13 ms, and a p99 of 2.7, 4.5 and 5.9 ms.
So they do not wait behind those writes with one shard either.

## One copy on ext4

| Case | 0.6.0 | 0.5.0 |
|---|---|---|
| 4 KiB reads at depth 1 | 5.1, 5.0, 5.4 | 5.9, 5.4, 5.9 |
| 4 KiB reads | 90, 69, 74 | 87, 62, 66 |
| 70% reads | 107, 83, 77 | 84, 99, 89 |
| 16 KiB writes | 109, 101, 106 | 101, 95, 89 |
| Reads beside a scan: p50, ms | 1.5, 1.8, 1.8 | 3.8, 5.2, 4.8 |

## What failed, and what remains

- **The first burst after an idle time has the worst tail.** The guess was that a store spends it allocating space ahead. Without that lookahead its p99 was 12.1, 12.3 and 12.7 ms, so the
  guess was wrong. The cause is not found. The driver's `pause` case has the same burst after 1 s, before a store releases space, and was not run on an idle VM.
- A read of up to 16 KiB could use the store's lookup of single blocks, instead of a cut. That gave 98, 120 and 99 thousand reads/s, against 119, 110 and 101 without it, and was
  removed. The rate of a client at depth 64 follows its latency, of which the store is a small part. The 16 KiB row above had this change.
- Reads at depth 1 on ext4 are about 10% slower than with 0.5.0, in all three trials. The cause is not known.
- Not measured on an idle VM: fio and vhost-user-blk with large requests or on ext4, and the burst on ext4.
