# Benchmarking in the reference layout

## Problem

The suite measured one small volume on tmpfs, where a sync costs nothing. Commit 90df27a runs the main job there
with a p99 of 0.7 to 1.1 ms. With one replica on a disk, and an aged 8 GiB volume, it takes 1.8 to 7.4 ms.

## Design

| Question | Choice | Rejected, not built |
|---|---|---|
| Three disks on a VM with one | One replica has the disk, and two use tmpfs. A write waits for the slowest. | Three replicas on one disk triple its load. |
| Checked reads of an aged volume | All runs share a data seed. | A prefill before each run undoes the aging. |
| The time to age a volume | Trials share a cluster, which is stopped while another subject runs. | A new cluster for each trial |

Reads mostly avoid the disk in this layout: it served 79 to 291 of 40,000 reads/s. A stall of that disk therefore
shows nothing, and each read case also runs on tmpfs.

## Baseline

Release 0.1.0 (90df27a) against f61e13d, which has read confirmation, retained writes and the write fence, but no disk
journal. Three alternating runs on a 32-core AMD EPYC VM, with one client binary, of
`scripts/benchmark --binary B --client C --size 8G --repeats 1 --batch 100 --frontend nbd CASE...`.
The main job ran for 60 s, and kept 80,000 writes/s in every run.

| `main` | Build | p99, ms | Flush p50, ms | Cores |
|---|---|---|---|---|
| Uniform | 90df27a | 1.96, 2.47, 4.02 | 2.82, 3.26, 4.05 | 14.3, 14.1, 13.0 |
| | f61e13d | 2.26, 8.06, 5.95 | 3.35, 6.36, 4.22 | 14.7, 14.0, 13.7 |
| Zipf | 90df27a | 1.84, 7.37, 5.52 | 2.90, 4.84, 4.38 | 13.5, 13.1, 12.4 |
| | f61e13d | 2.33, 4.43, 3.83 | 3.76, 6.54, 4.56 | 13.9, 13.3, 13.4 |
| Uniform, 7 s | 90df27a | 2.94, 4.05, 4.42 | 4.66, 5.70, 6.23 | 14.9, 12.9, 12.6 |
| | f61e13d | 9.95, 6.27, 11.8 | 7.32, 6.64, 6.71 | 14.1, 13.9, 14.2 |

| Uniform, 7 s; thousands of requests/s | 90df27a | f61e13d |
|---|---|---|
| `write-256` | 153, 160, 163 | 144, 161, 132 |
| `write-256-tmpfs` | 363, 366, 382 | 360, 359, 360 |
| `write-1` | 4.3, 4.1, 3.9 | 3.6, 4.1, 3.9 |
| `write-1-tmpfs` | 9.0, 9.4, 8.4 | 8.7, 9.5, 9.0 |
| `read-256` | 632, 713, 684 | 496, 515, 510 |
| `read-256-tmpfs` | 787, 721, 791 | 620, 631, 563 |
| `read-1` | 9.0, 9.8, 10.7 | 7.4, 7.6, 7.4 |
| `read-1-tmpfs` | 11.9, 10.5, 11.7 | 9.0, 9.6, 9.3 |
| `read-stall`, p99 in ms | 0.55, 0.53, 0.67 | 0.86, 0.93, 0.74 |
| `read-stall-tmpfs`, p99 in ms | 0.64, 0.73, 0.66 | 42.9, 26.4, 42.8 |

## Three regressions

Each experiment changed one place in f61e13d, and ran three times, alternately.

**Reads kept only 75 to 79% of their rate.** The confirming pings explain all of it. Thousands of reads/s at depth 256,
on 1 GiB for 4 s:

| Build | tmpfs | Disk |
|---|---|---|
| 90df27a | 710, 852, 788 | 671, 747, 717 |
| f61e13d | 602, 643, 643 | 578, 589, 471 |
| No pings, which is unsafe | 764, 818, 819 | 738, 782, 693 |
| A round starts only when every member has answered the last | 644, 695, 705 | 564, 662, 620 |

**A stall on tmpfs delayed every read.** There the event loop does its own I/O, so the injected stall also blocked
its pings. With the requests held in the queue instead, as for io_uring, the p99 was 0.74, 0.71 and 0.65 ms. That changes
only the injection: an event loop that really blocks still delays all reads.

**The main job's uniform p99 was worse in all six pairs on 8 GiB, and I did not find why.** With zipf it was better in two
of three, and the release's own p99 varied by a factor of four. On 3 GiB for 15 s, the difference disappeared:

| Build | p99, ms | Flush p50, ms |
|---|---|---|
| 90df27a | 3.09, 2.72, 1.93 | 4.14, 3.82, 3.17 |
| f61e13d | 2.36, 4.60, 1.69 | 3.82, 3.94, 2.91 |
| Without the log's preallocation | 2.08, 2.53, 1.95 | 3.86, 3.79, 2.48 |
| Without retained writes | 2.21, 1.76, 1.59 | 3.96, 2.90, 2.69 |

Runs that are three minutes apart cannot resolve 10% on this disk. `--baseline` with short trials and many repeats
alternates much faster, and is the next thing to try.
