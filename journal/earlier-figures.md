# The published figures of earlier releases

They include the only measurements of a peer, of two cores, and of the store's space and recovery.

## Commit 3baa031, between releases 0.5.0 and 0.6.0

On RAM disks, one volume takes 80,000 random writes/s and 500 flushes/s at a p99 of 1.5 to 1.6 ms, on 3.8 cores. The target of
256,000 writes/s at a p99 under 2 ms is not met yet. The highest rate at which a trial below stayed under 2 ms is 128,000.

### Method

Commit 3baa031 alternates with release 0.5.0 on a 32-core VM without AVX-512, which runs the client and all nodes. Volumes have three copies,
TLS and default settings, and were filled and then overwritten at random. The *main job* is uniform 4 KiB writes over NBD at a fixed rate, with 500 flushes/s
and a flush stall of 50 ms each second on one replica. Its latency counts from the scheduled send. *Cores* is the CPU time of the controller and the replicas, divided by the wall time.

A cell lists all three trials. The VM's host was busy, and an asterisk marks a trial in which it withheld 0.1 cores or more. Such a trial says little about latency.

### RAM disks

Each disk operation has 100 µs of injected latency. A trial lasts 4 s on a volume of 2 GiB, and the main job has up to 1,024 requests in flight.

```sh
experiments/measure_event_loops.py target/release/pipevol --size-mib 2048 --duration 4 \
    --cases "2k 80k 128k 200k 256k 256k/z qd64 qd1024 mixed64 read64 qd1 commit fio64 80k/v 15x2000 tenants"
```

| Case | Figure | pipevol | Its cores | Release 0.5.0 | Its cores |
|---|---|---|---|---|---|
| Main job at 2,000 writes/s | p99, ms | 0.96, 0.85, 1.02 | 1.2–1.3 | 1.26, 0.72, 2.49 | 1.8–2.4 |
| At 80,000 | p99, ms | 1.52, 1.62, 1.55 | 3.7–3.9 | 3.21\*, 1.27, 8.20\* | 5.9–6.2 |
| The same through vhost-user-blk | p99, ms | 28\*, 9.3\*, 1.62 | 3.9–5.2 | 22\*, 1.27, 1.32 | 5.6–6.1 |
| At 128,000 | p99, ms | 704\*, 1.87, 23\* | 6.1–7.3 | 13\*, 2.56, 27\* | 6.5–7.0 |
| At 200,000 | p99, ms | 39, 2.06, 294\* | 9.4–12.9 | 932\*, 24, 989\* | 7.7–8.2 |
| At 256,000 | p99, ms | 11, 3.12, 674 | 9.6–14.8 | 1,797\*, 603, 1,859\* | 8.1–8.7 |
| The same with zipf addresses | p99, ms | 1,086\*, 114, 207 | 8.3–9.9 | 1,804\*, 241, 1,655 | 8.4–8.8 |
| 15 volumes, each with 2,000 writes/s and 100 flushes/s | Highest p99, ms | 2.35, 44\*, 2.12 | 8.8–9.7 | 105\*, 1.35, 8.18 | 10.4–15.1 |
| 14 volumes at 1,000 writes/s beside a saturating one | Highest p99, ms | 4.98, 17\*, 4.33 | 10.4–13.4 | 78\*, 2.01, 45\* | 6.7–12.9 |
| A write and a flush at depth 1 | p50, ms | 0.42\*, 0.39, 0.47 | 5.2–6.2 | 0.96, 0.82, 0.83 | 3.3–3.4 |
| | p99, ms | 1.90\*, 0.63, 0.93 | | 2.63, 0.99, 1.06 | |
| Writes at depth 1 | Thousands/s | 4.1, 5.3, 4.7 | 1.7–1.8 | 4.3\*, 9.2, 9.2 | 3.3–4.1 |
| Writes at depth 64 | Thousands/s | 151, 168, 154 | 7.9–8.7 | 89\*, 162, 133 | 7.6–8.9 |
| The same from fio | Thousands/s | 95, 125, 100 | 8.0–9.4 | 88\*, 111, 99 | 8.3–8.8 |
| Writes at depth 1,024 | Thousands/s | 192\*, 126\*, 276 | 5.7–9.0 | 141\*, 246, 158 | 7.3–8.7 |
| 70% reads at depth 64 | Thousands/s | 151, 141, 201 | 7.3–8.4 | 69\*, 191, 183 | 6.0–9.0 |
| Reads at depth 64 | Thousands/s | 180, 171, 194 | 6.0–6.4 | 94\*, 208, 211 | 6.4–8.9 |

The [counted limit](wake-ups.md) of the main job at 80,000 writes/s is 1.45 cores, and that of the 15 volumes is 2.2.
A client that waits for each reply, or that mostly reads, is slower than with 0.5.0, probably because a node spends less CPU time on polling.

### One replica on ext4

The main job runs for 60 s at 80,000 writes/s on a volume of 4 GiB, with up to 256 requests in flight. The other two replicas are on tmpfs. The VM's virtual disk
slows down for seconds at a time, and no disk probe ran beside these trials. Here an asterisk marks a run in which the VM waited 20 core-seconds or more for its host.

```sh
experiments/measure_slow_disk.py --disk-directory /var/tmp --size-gib 4 --duration 60
```

| Figure | pipevol | Release 0.5.0 |
|---|---|---|
| Write p99, ms | 1.86, 1.89, 1,598\* | 2.12, 2,162\*, 135\* |
| Write p99.9, ms | 25, 3.9, 1,682\* | 182, 2,171\*, 172\* |
| Flush p50, ms | 1.94, 1.96, 2.30\* | 2.57, 3.90\*, 3.08\* |
| Flush p99, ms | 992, 892, 1,254\* | 290, 518\*, 728\* |
| Device flushes/s | 1,047, 1,054, 930 | 2,953, 2,440, 2,690 |
| Cores | 4.0, 4.2, 4.6 | 5.8, 5.9, 5.9 |
| That replica's peak memory, with its staging ring, GiB | 2.9, 2.8, 3.1 | 0.2 |
| Evictions | None | None |

Writes mostly [ride out the disk's slow periods](../docs/replica-node.md#slow-disks), and flushes wait for the backlog. Their p99 is higher than that of 0.5.0.

## The figures that release 0.5.0 published

**In the best short trials on a real disk, the main job has a p99 of about 1.6 ms on 5.7 cores.** Other trials below reached
hundreds of milliseconds or more, some of them on a quiet host. **No trial of a minute or more has met 2 ms:** pipevol and the model both fell behind, probably because the VM's disk was throttled.
[The journal](write-path-tail.md) has the bottleneck.

### Method

Commit 108ea5a alternates with release 0.2.0 and [the model](../docs/benchmarking.md#the-control) on 32-core Zen 3 VMs, in the
[reference layout](../docs/benchmarking.md#the-reference-layout), with default settings. Unless stated, the load has uniform 4 KiB writes over NBD, and a trial lasts
3 to 10 s on an aged volume of 1 or 2 GiB. The 15 volumes have 68 MiB each.

```
scripts/benchmark main main-20k main-2k --model MODEL --baseline BINARY --distribution uniform --frontend nbd --size 2G --duration 6s --warmup 1s
```

A cell lists every trial. An asterisk marks a latency during which the host withheld 0.2 cores or more; that was not recorded for the last seven rows.
The model missed 2 ms in every trial of the main job, so these VMs do not decide the target.

### Results

| Case | Figure | pipevol | Its cores | Release 0.2.0 | Its cores | Model |
|---|---|---|---|---|---|---|
| Main job: 80,000 writes/s, 500 flushes/s, a stalling replica | p99, ms | 1,537\*, 1.61, 3.36 | 5.7–5.9 | 2.88, 1,644, 481 | 5.9–12.4 | 23, 296, 409 |
| | Flush p50, ms | 6.4\*, 1.7, 1.8 | | 4.3, 9.2, 3.1 | | 2.0, 98, 107 |
| On 8 GiB for 60 s, on a second VM | p99, s | 1.4, 2.5, 10 | 4.8–5.2 | 10, 12, 12 | 5.0–5.4 | 0.46, 0.51, 6.9 |
| The same with zipf addresses | p99, s | 3.2, 1.3 | 4.9–5.2 | | | 7.5, 6.6 |
| Two copies of 16 GiB there, for five minutes, with a new snapshot in each | p99, s | 2.0 | 4.4 | | | |
| Through vhost-user-blk | p99, ms | 1.54, 65, 7.1\* | 5.3–5.7 | 3.5, 4.9, 2,540\* | 6.3–12.1 | |
| With five shards | p99, ms | 1.50, 1.48, 30\* | 9.5–10.0 | 212\*, 3.1, 4.3 | 8.3–11.6 | |
| On xfs, on a loop device | p99, ms | 330\*, 641\*, 167 | 5.2–6.1 | 680\*, 3.1, 242\* | 7.0–10.4 | |
| On a new 500 GB volume | p99, ms | 48\*, 4.2, 4.4 | 5.6–6.0 | 179\*, 100\*, 30\* | 10.1–11.5 | |
| At 120,000 writes/s | p99, ms | 1.96, 2.40, 1.97 | 6.3–6.7 | 104, 75, 175 | 11.2–12.9 | |
| The same with three shards | p99, ms | 1.48, 1.61, 1,334\* | 7.0–8.5 | | | |
| At 20,000 writes/s | p99, ms | 2.4, 183, 3.0\* | 3.6–3.9 | 4.3, 4.0, 3.8 | 3.4 | 3.9\*, 11\*, 0.78 |
| At 2,000 writes/s | p99, ms | 0.80, 1.01, 6.0\* | 1.1–1.6 | 9.6\*, 1.5, 88\* | 1.4–1.8 | 6.3\*, 0.77, 4.4\* |
| 15 volumes, each at 2,000 writes/s | Highest p99, ms | 3.4\*, 38\*, 1.42 | 12.2–13.3 | 3.3\*, 2.6, 3.4 | 16.9–17.4 | |
| Each at 500 writes/s | Highest p99, ms | 47\*, 22\*, 1.68 | 3.6–7.7 | 2.4, 50\*, 23\* | 6.7–9.2 | |
| 14 of those beside a saturating volume | Highest p99, ms | 1.85, 32\*, 1.78 | 9.2–10.2 | 2.4, 2.4, 2.5 | 13.5–14.4 | |
| Writes at depth 256 | Per second | 63k, 176k, 165k | 4.8–9.5 | 90k, 74k, 90k | 5.2–8.5 | |
| Commits at depth 1 | Per second | 2,089, 1,622, 1,972 | 3.9–4.3 | 1,019, 945, 884 | 2.4–3.4 | |
| Writes at depth 1, five shards | Per second | 6,561, 8,841, 7,593 | 4.1 | 3,199, 4,255, 5,118 | 3.4–4.0 | |
| Reads at depth 256, five shards | Per second | 162k, 574k, 192k | 14–22 | 559k, 605k, 232k | 15–22 | |
| Peak writes on tmpfs, five shards | Per second | 416k, 421k, 334k | 20–23 | 410k, 183k, 385k | 10–21 | |
| A replica is killed in the main job | Longest write, ms | 130, 20, 21 | | 11, 422, 8.5 | | |
| It is paused | Longest write, ms | 417, 420, 420 | | 498, 1,365, 480 | | |

Without a fault, pipevol had three evictions: two in the 8 GiB trials, and one in the last trial at 20,000 writes/s. Release 0.2.0 had two.

Use `--shards 3` for a volume that needs more than about 100,000 writes/s. Each further shard costs cores at lower rates.

### The flush marker

A flush waits for a second sync, that of its marker, which is written to two files. The figures above were measured without that wait.
**It nearly doubles the median latency of a flush at low rates.** These are three alternating runs of commit 2ec9230 and release 0.4.0
on an idle 32-core VM, with all three replicas on one ext4 disk. They include the cost of every other change since that release.

```
pipevol bench --data-dir /var/tmp --size 256M --duration 3s --warmup 1s FLAGS
```

| `FLAGS` | Figure | pipevol | Release 0.4.0 |
|---|---|---|---|
| `--workload flush --queue-depth 1` | Write and flush, p50, ms | 1.35 / 1.38 / 1.29 | 0.75 / 0.84 / 0.66 |
| `--rate 20000 --flush-rate 500` | Flush, p50, ms | 3.3 / 3.9 / 2.7 | 1.6 / 1.8 / 1.6 |
| | Flush, p99, ms | 10.4 / 10.5 / 8.1 | 8.5 / 10.6 / 19.5 |
| | Write, p99, ms | 1.4 / 2.5 / 1.6 | 3.4 / 2.3 / 1.3 |
| `--rate 80000 --flush-rate 500` | Flush, p50, ms | 47 / 17 / 25 | 48 / 38 / 7 |
| | Write, p99, ms | 5.0 / 3.1 / 4.6 | 10.2 / 14.0 / 2.1 |
| `--queue-depth 256` | Writes per second | 85k / 91k / 100k | 76k / 77k / 85k |
| `--workload read --queue-depth 256` | Reads per second | 123k / 137k / 142k | 111k / 118k / 114k |

## The main job in release 0.3.0

Uniform 4 KiB writes and 500 flushes/s over NBD, in the [reference layout](../docs/benchmarking.md#the-reference-layout), on an aged 2 GiB volume.
Commit 52206b1 alternates with release 0.2.0 and with [the model](../docs/benchmarking.md#the-control), in trials of 10 s on two 32-core AMD EPYC VMs. No trial had an eviction.

```
scripts/benchmark main main-20k --model MODEL --baseline BINARY --distribution uniform --frontend nbd --size 2G --duration 10s --warmup 2s
```

| VM; writes/s | Build | Write p99 of each trial, ms | p99.9, ms | Flush p50, ms | Cores |
|---|---|---|---|---|---|
| Quiet host; 80,000 | pipevol | 1.77, 1.97, 2.72 | 3.7–8.2 | 1.5–2.0 | 4.7–5.5 |
| | 0.2.0 | 2.50, 2.52, 2.69 | 6.3–8.4 | 2.7–3.0 | 12.7–12.8 |
| | Model | 159, 114, 2,227 | 118–2,233 | 2.5–3.5 | 2.1–2.2 |
| Quiet host; 20,000 | pipevol | 1.28, 1.33, 1.82 | 2.7–5.1 | 1.1–1.4 | 2.8–3.0 |
| | 0.2.0 | 2.46, 2.41, 3.22 | 7.0–9.0 | 1.1–1.2 | 3.2–3.4 |
| | Model | 0.74, 0.82, 1.09 | 2.5–4.0 | 0.8–1.1 | 1.8–1.9 |
| Busy host; 80,000 | pipevol | 61, 8.3, 20, 22, 34 | 13–66 | 3.4–5.8 | 6.3–6.7 |
| | 0.2.0 | 251, 78, 73, 504, 97 | 85–507 | 9.1–13 | 7.7–10.4 |
| | Model | 4.2, 3.0, 2.6, 2.2, 4.8 | 4.7–10 | 2.3–3.1 | 2.6–2.8 |

The model misses 2 ms at 80,000 writes/s on both VMs, so neither decides that target. The busy host withheld 0.2 to 0.3 cores from pipevol, whose
build there lacked one change to the manager. The journal has [a faster VM](write-path-tail.md#the-first-series), with a p99 of 1.3 ms on 3.2 cores.

The figures below are from releases 0.1.0 and 0.2.0.

## A real disk

The [reference layout](../docs/benchmarking.md#the-reference-layout) on a 32-core AMD EPYC VM, with default settings, TLS, NBD
and uniform addresses. Commit 3703f4a ran alternately with release 0.1.0. A cell is the range of four trials, none
of which had an eviction. The first row has 20 s trials on an aged 8 GiB volume. The others are short: 3 s on 1 GiB, or on
15 volumes of 64 MiB.

```
scripts/benchmark --size 8G --duration 20s main --baseline BINARY
scripts/benchmark --quick main-20k main-2k server commit write-256 read-256 read-stall --baseline BINARY
```

| Case | Build | Requests/s | p99, ms | Flush p50, ms | Cores |
|---|---|---|---|---|---|
| Main job | Current | 80,000 | 3.1–9.0 | 3.7–5.0 | 11–12 |
| | 0.1.0 | 80,000 | 2.7–7.1 | 3.8–5.0 | 13–15 |
| The same at a lower rate | Current | 20,000 | 2.0–3.0 | 1.1–1.3 | 3.2–3.3 |
| | 0.1.0 | 20,000 | 1.0–1.2 | 1.7–2.3 | 7.0–7.5 |
| | Current | 2,000 | 0.9–1.2 | 0.8–1.0 | 1.2–1.4 |
| | 0.1.0 | 2,000 | 0.8–0.9 | 1.3–1.4 | 3.8–4.0 |
| 15 volumes | Current | 30,000 | 4.3–6.1 | 1.8–2.4 | 18–19 |
| | 0.1.0 | 30,000 | 77–146 | 7.3–12 | 20–21 |
| Commits at depth 1 | Current | 1,355–1,657 | 0.9–1.1 | | 3.8–4.0 |
| | 0.1.0 | 876–1,066 | 1.3–1.5 | | 2.8–3.1 |
| Writes at depth 256 | Current | 159–182k | 2.6–3.1 | | 12–14 |
| | 0.1.0 | 182–215k | 2.1–2.9 | | 14–15 |
| Reads at depth 256 | Current | 543–611k | 1.1–1.3 | | 22 |
| | 0.1.0 | 701–787k | 1.2–1.4 | | 21 |
| Reads while one disk stalls | Current | 40,000 | 0.6–0.8, once 14 | | 5.1–5.3 |
| | 0.1.0 | 40,000 | 0.5–0.7 | | 2.1–2.3 |

## Method of the other sections

These sections describe release 0.1.0. Their figures come from [`scripts/benchmark`](../docs/benchmarking.md) at commit 2334450, unless another is named.
The client and all nodes share one VM (AMD EPYC, Linux 6.18) and use loopback TCP. Unless stated, the volume
is 1 GiB, full and on tmpfs, with default settings, NBD, no TLS and uniform addresses. Every read is checked.

A cell is the median (range) of three trials of 2 s, and k is 1,000 requests/s. The **baseline** is commit
41285b3. The **probe** only moves the bytes: NBD in, three TCP streams out, and appends, with no checksum or
index. Both ran alternately with pipevol.

**The host matters.** The rates differ by up to 2.6 times between VMs, and the tail by far more, with the
processor and with the CPU time that the host withholds. Compare figures only within one table.

```
cargo build --release
scripts/benchmark table curve workloads faults store tenants --duration 2s
scripts/benchmark table --duration 2s --baseline BINARY --reference probe=COMMAND --peer vitastor=URI
```

## A 32-core Zen 5 VM

The host withheld about 0.2 cores, and 0.8 during the main job. The default column and both TLS cells of
`write-256` are from commit 9422ddd. On another VM, commit 2334450 gave 621k and 0.99 ms with TLS.

| Case | Default | TLS | vhost-user-blk | Zipf | Target |
|---|---|---|---|---|---|
| `write-256` | 782k (697–821k) | 499k (478–501k) | 699k (681–717k) | 751k (687–768k) | 500k: met without TLS |
| Its p99, ms | 0.76 (0.73–1.20) | 2.26 (2.02–2.43) | 1.02 (0.96–1.08) | 1.01 (0.83–1.12) | 2: met without TLS |
| `write-one-connection` | 602k (574–690k) | | | 751k (740–781k) | 250k: met |
| `write-peak`, depth 1,024 | 860k (788–898k) | 801k (739–812k) | 955k (945–995k) | 939k (918–984k) | 1,000k: missed |
| Its server CPU per write, µs | 27 (26–29) | 29 (28–30) | 25 (24–25) | 25 (24–25) | 12: missed |
| `read-256` | 1,275k (1,256–1,281k) | 1,202k (1,195–1,220k) | 1,562k (1,268–1,569k) | 1,283k (1,066–1,326k) | 1,000k: met |
| `write-1`, mean in µs | 105 (105–111) | | 88 (86–94) | 86 (81–88) | 80: missed |

### The main job

Open-loop writes with TLS, 500 flushes/s, 100 µs of disk latency, and a 50 ms flush stall on one replica
each second. Up to the rate times 2 ms may be outstanding, and at least 256. The target is 400,000 writes/s
with a p99 under 2 ms from the scheduled send, a flush p50 under 2 ms, a flush p99 under 60 ms, and no
eviction. Every trial kept the rate, with a flush p99 of 41–46 ms and no eviction. **The write p99 met its
target only in the quietest period.**

| Variant, at 400k | Withheld cores | Write p99, ms | Flush p50, ms |
|---|---|---|---|
| Default, commit 3df95e7, 3 s trials | 0.2 | 1.15 (1.08–1.70) | 1.11 (1.08–1.12) |
| Default, commit 9422ddd | 0.8 | 4.98 (4.49–8.17) | 2.90 (2.12–2.95) |
| Default | 0.8 | 3.55 (1.84–3.93) | 1.49 (1.31–1.55) |
| No TLS | 0.8 | 4.23 (3.49–7.71) | 1.99 (1.60–2.17) |
| vhost-user-blk | 0.8 | 4.35 (3.89–44) | 2.00 (1.74–2.04) |
| Zipf | 0.8 | 21.6 (8.47–50.9) | 2.74 (2.67–3.25) |
| Default, commit 3df95e7, 3 s trials | 1.6 | 16.2 (12.1–18.3) | 3.15 (3.08–3.46) |

Both plots are from the period of the first row, with TLS.

![Write latency against offered load](plots/latency-against-load.svg)

![The write rate while a replica is killed or paused](plots/failover.svg)

### Other workloads

Commit 3df95e7. The host withheld CPU time in bursts, which the tails show.

| Case, at depth 256 | Result | p99, ms |
|---|---|---|
| `write-512b` | 391k (346–437k) | 2.98 (2.35–3.98) |
| `write-8k` | 391k (335–439k) | 3.41 (2.98–3.94) |
| `write-16k` | 194k (144–220k) | 7.00 (5.85–9.99) |
| `write-64k` | 72k (58–76k) | 13.6 (12.4–19.0) |
| `mixed`, 70% reads | 569k (517–765k) | 2.99 (2.14–3.28) |
| `fua` | 225k (209–241k) | 4.01 (3.87–4.37) |
| `hot-block` | 405k (401–449k) | 1.13 (1.03–1.18) |
| `first-writes` to 500 GB, for 1 s | 360k (178–430k) | 3.46 (3.20–6.76) |
| `busy-volumes`: 15 at depth 64, total | 760k (590–802k) | 6.79 (6.21–8.13), worst volume |
| `flush-stall`: write rate kept | 101% (69–114) | 0.92 (0.75–2.22) |
| `read-disk-stall`, open loop | 200k | 0.38 (0.37–1.17); target 2: met |

## A 32-core VM on a quiet host

The data path of commit 0955ea0, built without link-time optimization. The host withheld about 0.1 cores or less.

| Case | Uniform | Zipf | Target |
|---|---|---|---|
| `main` at 400k, write p99 in ms | 0.89 (0.87–0.92) | 0.86 (0.84–0.94) | 2: met |
| Its flush p50, ms | 1.12 (1.12–1.16) | 1.10 (1.10–1.16) | 2: met |
| Its flush p99, ms | 40.8 (40.7–41.0) | 41.7 (40.3–41.7) | 60: met |
| `write-256` | 791k (763–798k) | 764k (747–802k) | 500k: met |
| `write-peak` | 1,019k (999–1,032k) | 934k (911–1,017k) | 1,000k: met in 3 of 6 |
| Its server CPU per write, µs | 23 (23–24) | 25 (24–26) | 12: missed |
| `write-1`, mean in µs | 99 (84–101) | 81 (72–86) | 80: met in 1 of 6 |
| `replica-killed`, longest write in ms | 12 (9–12) | 10 (9–12) | 50: met |
| `replica-paused`, the same | 469 (468–473) | 473 (473–475) | 600: met |
| `replica-partitioned`, the same | 462 (459–469) | 459 (458–459) | 600: met |
| `main-rebuild`, p99 in ms at 200k | 0.71 (0.70–0.81) | 0.72 (0.70–0.78) | 2: met |
| `main-scrub`, the same | 1.31 (1.22–1.33) | 1.30 (1.24–1.34) | 2: met |
| `main-snapshot-deletion`, the same | 0.82 (0.75–3.54) | 0.75 (0.74–0.90) | 2: met in 5 of 6 |

No trial of a `main` case had an eviction. The rebuild lasted for about a third of each `main-rebuild` trial.

`tenant-isolation` ran five times for 4 s, alternately with commit 843f2e6. Its volumes have 128 MiB. When
cores are short, the event loops stop polling, which protects light volumes and slows the busy one.

| Figure | pipevol | Commit 843f2e6 | Target |
|---|---|---|---|
| Highest p99 of 14 light volumes, ms | 1.85 (1.67–2.08) | 5.02 (4.85–5.59) | 2: met in 4 of 5 |
| The saturating volume | 620k (589–640k) | 878k (704–961k) | |

Commit 9422ddd missed the target on a VM whose host withheld 0.2 cores: 2.21 ms (1.98–2.58), beside 510k
(506–513k). In a separate trial, during which the host withheld 7 cores, that p99 was 10 ms.

## A 32-core Zen 3 VM, beside the baseline and the probe

| Case | pipevol | Baseline | Four probes | Target |
|---|---|---|---|---|
| `write-256` | 563k (522–566k) | 323k (322–323k) | 490k (477–509k) | 500k: met |
| `write-one-connection` | 535k (519–567k) | 217k (215–223k) | | 250k: met |
| `write-64` | 255k (205–275k) | 113k (111–113k) | 209k (203–212k) | |
| `write-peak` | 715k (647–720k) | 386k (373–476k) | | 1,000k: missed |
| Its server CPU per write, µs | 33 (33–36) | 39 (37–40) | | 12: missed |
| `main` without TLS | 400k (399–400k) | 336k (283–364k) | | 400k: met |
| Its p99, ms | 26 (10–70) | 386 (243–638) | | 2: missed |
| `read-256` | 835k (735–904k) | 463k (393–477k) | | 1,000k: missed |
| `write-1`, µs | 90 (90–101) | 285 (280–286) | 167 (165–177), one probe | 80: missed |
| `write-flush-1`, µs | 348 (320–364) | 701 (665–761) | | |
| `sequential-write`, MiB/s | 3,568 (3,522–3,658) | 2,078 (2,060–2,088) | | 3,072: met |
| `sequential-read`, MiB/s | 6,988 (6,923–7,028) | 5,292 (5,216–5,339) | | 6,144: met |
| `replica-killed`, longest write in ms | 10 (8–11) | 11 (10–23) | | 50: met |
| `replica-paused`, the same | 494 (469–495) | 457 (456–468) | | 600: met |
| `rebuild-dense`, MiB/s | 2,934 (2,852–3,141) | 3,683 (3,631–3,751) | | 1,536: met |
| `rebuild-scattered`, MiB/s | 2,974 (2,709–3,006) | 3,734 (3,541–3,890) | | 1,536: met |
| `main-rebuild` without TLS, p99 at 200k | 1.55 (1.06–2.40) | 2.92 (2.81–3.31) | | 2: met in 2 of 3 |
| `main-scrub`, the same | 1.64 (1.46–1.83) | 10.9 (10.9–17.4) | | 2: met |
| `main-snapshot-deletion`, the same | 2.15 (1.48–2.34) | 5.70 (4.37–69.9) | | 2: met in 1 of 3 |

One `main-rebuild` trial counted an eviction, possibly that of the erased replica itself. An idle server with
five shards for each volume used 1.8% (1.7–1.9) of a core and 54 MiB, against targets of 2% and 256 MiB.

On another Zen 3 VM with a busy host, at commit 9720e20, `write-256` gave 307k (292–348k), `write-peak` 565k
(507–586k) and `read-256` 743k (663–902k). The main job's p99 was 127 ms (80–226).

## A 2-core Zen 5 VM

Commit bbebc52, or 9422ddd for cells marked †. The probes ran earlier, beside commit 2334450.

| Case | Uniform | p99, ms | Zipf | Target |
|---|---|---|---|---|
| `write-64` | 109k (98–116k) † | 1.44 (1.33–1.69) † | 98k (88–103k) | 80k, p99 under 2 ms: met |
| `write-256` | 126k (120–147k) † | 4.73 (4.57–6.82) † | 128k (93–135k) | 70% of two probes' 312k: missed |
| The same with TLS | 122k (95–132k) | 5.65 (4.47–8.81) | | |
| Server CPU per write, µs | 12.7 (11.2–13.0) † | | 12.1 (11.2–13.3) | 8: missed |
| `write-one-connection` | 133k (127–141k) | 5.40 (4.51–5.79) | 141k (134–160k) | 160k: missed |
| `main`, 80k offered | 73k (63–75k) † | 277 (167–478) † | 74k (54–81k) | Missed; flush p50 5.1 ms |
| `read-256` | 191k (148–197k) | 3.08 (3.04–4.40) | 171k (155–266k) | 300k: missed |
| `write-1`, µs | 117 (93–122) | 0.31 (0.24–0.36) | 89 (89–111) | One probe's 164: met |
| `write-flush-1`, µs | 303 (270–315) | 0.92 (0.74–0.93) | 292 (280–317) | |
| `sequential-write`, MiB/s | 598 (497–614) | | | 800: missed |
| `sequential-read`, MiB/s | 1,911 (1,564–2,204) | | | 1,500: met |
| `replica-killed`, longest write in ms | 13 (12–16) | | 17 (16–21) | 50: met |
| `replica-paused`, the same | 486 (479–508) | | 487 (471–504) | 600: met |
| `replica-partitioned`, the same | 482 (474–514) | | 495 (478–499) | 600: met |
| `rebuild-dense`; `rebuild-scattered`, MiB/s | 503 (485–634); 513 (355–555) | | | 500: met in 4 of 6 |
| `main-rebuild` | 40k | 10.6 (10.6–11.8) | 40k | 40k: met; p99 missed |
| `main-scrub` | 40k | 26.6 (7.1–41.1) | | The same |

This VM varies widely. Four other runs within 90 minutes, at commits bbebc52 and 4d7d207, gave medians of 83k to
103k for `write-64`, with a p99 of 1.6 to 2.3 ms. In two, `main` kept 80k with a p99 of 28 and 119 ms.

The baseline ran on two cores of a Zen 3 VM, with a 256 MiB volume, against commit 9720e20:

| Case | pipevol | Baseline |
|---|---|---|
| `write-256` | 139k (117–141k) | 134k (132–135k) |
| `write-one-connection` | 135k (122–143k) | 118k (107–123k) |
| `main` without TLS, 80k offered | 47k (38–80k) | 37k (31–73k) |
| `read-256` | 137k (123–195k) | 129k (72–211k) |
| `write-1`, µs | 88 (87–98) | 236 (235–244) |
| Sequential writes; reads, MiB/s | 638 (588–690); 1,708 (1,690–1,742) | 574 (572–608); 1,582 (1,552–1,774) |
| Replica killed; paused, ms | 12 (9–13); 500 (490–509) | 13 (13–16); 495 (466–503) |
| Rebuild, dense; scattered, MiB/s | 626 (541–653); 485 (471–488) | 536 (521–640); not run |
| p99 at 40k beside a rebuild; scrub; deletion, ms | 21 (10–37); 12 (9–57); 25 (13–27) | Not run |

## Beside Vitastor

Vitastor 3.2.3 had three copies on tmpfs, no checksums, and its own NBD request loop behind a Unix
socket. "Patched" replaces its io_uring file I/O by direct calls, which suit tmpfs better. It ran 3 OSDs
on 2 cores (beside commit 9422ddd) and 12 on 32 (beside commit 3df95e7), alternately with pipevol on Zen 5 VMs. The target is 4 times.

| VM, depth | pipevol | Vitastor | Patched | pipevol over each |
|---|---|---|---|---|
| 2 cores, 64 | 109k (98–116k) | 26k (22–26k) | 39k (36–43k) | 4.2, 2.8 |
| 2 cores, 256 | 126k (120–147k) | 30k (29–31k) | 46k (45–52k) | 4.2, 2.7 |
| 32 cores, 64 | 345k (345–361k) | 51k (50–54k) | 60k (60–64k) | 6.8, 5.8 |
| 32 cores, 256 | 861k (830–870k) | 142k (137–143k) | 176k (173–178k) | 6.1, 4.9 |
| 32 cores, 64, zipf | 384k (378–385k) | 34k (33–35k) | 61k (59–63k) | 11, 6.3 |
| 32 cores, 256, zipf | 854k (792–877k) | 31k (31–34k) | 55k (54–57k) | 28, 16 |

## The store

A 32-core VM at commit 0cb22d7, with four shards.

| Case | Figure | Result | Target | Status |
|---|---|---|---|---|
| `snapshot-delay` | Longest write; 6.1 ms (4.7–6.7) without snapshots | 9.1 ms (5.2–10.4) | 10 ms | Met in 2 of 3 |
| `snapshots-write` | Rate kept with 256 snapshots | 97% (97–98) | 90% | Met |
| `snapshots-read` | The same | 106% (96–110) | 90% | Met |
| `overwrite` | Rate kept in the fifth pass | 108% (102–113) | 80% | Met |
| | Space for 1 GiB; 1.22 GiB once idle | 2.26 GiB | 1.25 GiB, and 288 MiB for each of 4 shards | Met |
| | Metadata, once idle | 0.46% (0.45–0.46) | 0.5% | Met |
| `thin-space` | An empty 500 GB replica | 32 KiB | 256 KiB | Met |
| | Space per byte of scattered data | 1.01 | 1.5 | Met |
| `trim` | Time to release the space | 9.8 s (9.6–9.8) | 30 s | Met |
| `index-budget` | Rate kept with a tenth of the index cached | 79% (77–83) | 70% | Met |
| | Write amplification; 1.04 by default | 1.06 | | |
| | Anonymous memory; 61 MiB by default | 18 MiB (17–18) | | |
| `recovery` | With 0.4 GiB | 63 ms (36–99) | 2 s | Met |
| | With 4 GiB | 44 ms (33–82) | No growth | Met |

The last two cases use one replica. In `index-budget` the cache is only 1.6 MiB, so most of the
process's memory is outside it. `trim` and `idle-server` ran at the same time.

## Not measured

- A disk for each replica, and a real network.
- The empty cells above.
- Volumes with more than 4 GiB of data, and loads that last minutes.
