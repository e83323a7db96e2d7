# The CPU time of the main job, of a commit and of encryption

## Problem

The main job at 80,000 writes/s took 3.6 to 4.3 cores at a p99 of 1.7 to 2.4 ms. The target is 2.9 cores under 1.5 ms, and the [counted limit](wake-ups.md) is 1.45.
A write and a flush at depth 1 took six cores. One series had found that encryption at rest costs 21% more CPU time, where the target is 10%.

**Result.**

| Case | Before | After | Target |
|---|---|---|---|
| 80,000 writes/s: cores | 4.90, 5.06, 4.97, straight after a burst | 3.71, 4.01, 4.20 | 2.9, **missed** |
| Its p99, ms | 2.59, 42\*, 4.24 | 3.50, 25, 4.22\* | 1.5, **missed** |
| 15 light volumes: cores | 5.51, 5.44, 5.30 | 5.43, 4.75, 5.33 | 4.5, **missed** |
| Their p99, ms | 2.36, 1.83, 2.23 | 3.87, 2.12, 2.15 | 1.5, **missed** |
| A write and a flush: cores | 5.94, 5.99 | 3.73, 3.79 | |
| Their p50 and p99, ms | 0.41, 0.40; 0.66, 0.62 | 0.36, 0.35; 0.56, 0.48 | 0.4; 1, met |

The first row overstates the gain, because [the order of the trials](#subtasks-that-outlast-a-burst) raised every figure on its left.

## Method

`experiments/measure_event_loops.py` ran trials of 2 s on a 32-core Zen 3 VM, with TLS, three copies of 1 GiB on tmpfs, 100 µs of injected latency and checked data. The variants alternated in one
cluster. An asterisk marks a trial in which the host withheld 0.1 cores or more. **There is only one series, on a host that was not quiet, so its p99 decides nothing at 80,000 writes/s.** An earlier series ran on a host that withheld most of
the CPU time, and gave no result.

`experiments/cpu-time-switches.patch` applies to 824dbe03. The build had frame pointers, and lacked the [later rule for polling](slow-writes.md). Under the earlier one, a loop of the controller polled in about a third of the trials, which adds up to 0.5 cores.

```
experiments/measure_event_loops.py target/release/pipevol --duration 2 --threads --rounds 3 --cases "80k:ij=0 80k 80k/e 80k/e:xp=1,of=0"
```

## Each change by itself

80,000 writes/s. Each of the first five rows adds to the one above, and each later row changes the fifth.

| Variant | Switches | Cores | Of which the controller | p50, ms | p99, ms |
|---|---|---|---|---|---|
| Before, and always the first trial after an aging | `ij=0` | 4.90, 5.06\*, 4.97 | 1.93, 1.96, 1.81 | 0.88, 0.95, 0.89 | 2.59, 42, 4.24 |
| **The journal within the store's turn** | `al=0,ar=0,cp=0` | 3.33, 4.72, 4.02\* | 1.60, 1.86, 1.96 | 0.67, 0.77, 0.82 | 2.85, 3.19, 6.43 |
| Copies in pieces of 2 KiB | `al=0,ar=0` | 3.86, 3.72, 5.65\* | 2.01, 1.73, 2.03 | 0.70, 0.81, 0.94 | 1.55, 3.52, 46 |
| Aligned TLS records | `af=0,dc=0,ly=0` | 3.63, 4.03, 4.18\* | 1.80, 2.06, 2.09 | 0.76, 0.82, 0.91 | 1.94, 2.50, 3.02 |
| **Responses first, and no yield before a sleep** | | 3.71, 4.01, 4.20\* | 1.78, 1.99, 2.14 | 0.76, 0.80, 0.91 | 3.50, 25, 4.22 |
| The shard looks for answers between its three sends | `sy=1` | 3.64, 3.87, 4.05\* | 1.77, 1.88, 1.91 | 0.76, 0.81, 0.83 | 2.07, 1.99, 19 |
| Batches of 124 KiB | `kb=124` | 3.34, 3.67, 3.87 | 1.57, 1.83, 1.88 | 0.85, 0.73, 1.01 | 2.49, 1.73, 3.36 |

The first four rows have `af=0,dc=0,ly=0`, and the first has the second's switches too. The product has the rows in bold.

- **Responses first.** A store used to run a slice of its checkpoint before it acknowledged the batch that had paid for that slice. This series cannot show the gain. At 256,000 writes/s on 20 GiB, an equivalent change
  had a p99 of 0.9 to 1.3 ms (median 1.0) against 1.1 to 1.2 (median 1.2), in seven alternating trials.
- **A loop yields before a turn, not after it.** A turn of about 200 µs made the yield due just before the loop would have slept anyway. `sched_yield` had 1.0 µs of each write in a profile on a Zen 5 VM, and has 0.12 in the one below. The cores show no difference.
- **`sy=1` did nothing here,** because the links had subtasks in these trials. It remains untested for a shard that keeps its links.
- **Larger batches** save 0.35 cores, as before, and were rejected before for their latency.

### The journal of a RAM disk

A disk's journal has a loop of its own, because a device's requests can block. On tmpfs they are copies. A flush still woke that loop for the frame, for the marker and for each injected wait, and woke the store twice. Now a store on tmpfs
runs the journal within its own turn, under a lock, and also serves its next deadline if that is within 1 ms. The state machine, its requests and their order are the same. **A disk with a device gains nothing from this.**

| | Before | After |
|---|---|---|
| A commit at depth 1: cores that poll | 6 | 4 |
| 15 light volumes: cores of the three replicas | 3.12, 3.17, 3.10 | 2.82, 2.77, 2.99 |
| 80,000 writes/s: a replica's threads, on a busy Zen 5 VM | 65% and 13% | 59% |

The journal's own task continues if the lock is taken, if the store has subtasks, and after three rounds. The zeros of a new segment go to a worker, since each step allocates 64 pages. A store that ends while it holds a deadline must wake
that task. The first test of that passed without the wake-up, because another timer of the journal fired after 10 s.

With the light volumes, the journal's copies now delay the other volumes of a loop that is already 80% busy. Their p99 was no better, and worse in one of three trials.

### Subtasks that outlast a burst

A task keeps its subtasks until it and they together need less than 0.9 cores. At 80,000 writes/s a store takes 0.6 cores alone, and 0.9 to 1.0 with a channel and a write task. So a store that had got its subtasks in a burst kept them, at 0.3 to 0.4 cores for
each replica. The driver ages a volume at depth 256 just before its first trial, which is such a burst: all five trials that followed an aging had offloaded replicas for all or part of their time, and took 4.9 to 5.1 cores.

A store now stops at 1.05 cores. The controller keeps 0.9, because its work grows less when it is spread, and it would start again at once. The new limit follows from the loads above, and was not timed in this series.

### A wrong guess: alignment

The kernel's copy into a socket had 35% of a channel's profile. glibc's bug 30994 reports that Zen 3 runs `rep movsb` 20 times slower between addresses of different alignment, and each block passes through 13 such copies. I expected 0.7 cores from
padding each TLS record to 64 bytes, receiving it at an aligned address, and copying in pieces that glibc moves with vector instructions. Commit 61a78a84 has that, and d448fba0 reverts it.

`experiments/copy_alignment.c` shows why it gained nothing: on this VM, 4 KiB take 63 to 75 ns at all nine pairs of offsets. At 256,000 writes/s the cores were 12.83 and 12.85 with it, and 13.03 and 12.91 without. The copy into a socket takes
630 ns, probably because its pages were last read on a core with another L3 cache. The VM has no counters that could confirm that. I should have run the 40 lines of C first.

## Encryption at rest

| 80,000 writes/s | Cores | Of which the controller | The replicas had subtasks |
|---|---|---|---|
| Plain | 3.71, 4.01 | 1.78, 1.99 | No |
| Encrypted, straight after its aging | 5.10, 5.01 | 2.21, 2.40 | Throughout; for part of the trial |
| Encrypted, in the next trial | 4.85, 5.05 | 2.31, 2.31 | The same |
| Encrypted, in the third, with the ciphertext in reused buffers (`xp=1`) | 4.08, 4.18 | 2.12, 2.21 | No |

**Most of the 21% was probably the order of the trials.** An encrypted volume is a second volume, so its trial always followed an aging. Its replicas, which never see a key, then cost a core more. Without that, the two pairs differ by 10% and 4%, and the controller
polled in both encrypted trials.

A profile on a busy Zen 5 VM gives about 1.7 µs for each write, or 4%: 0.9 for XTS, 0.25 for the second checksum, and 0.55 for the allocator. AWS-LC already uses its pipelined assembly, writes straight to the new buffer, and takes 0.02 µs to set the tweak.
Reused buffers would save the allocator's 1.3%. They are not in the product, because each shard would have to return them when it becomes idle.

**The set-up of an encrypted volume does not stall.** Two runs on a starved host had timed out there. On six busy cores, filling and aging 1 GiB took 24 and 9 s without encryption, and 13 and 12 s with it. Those runs had 2 GiB, and their second
volume was the encrypted one. The driver now prints a set-up time of 5 s or more.

## Where the time goes

80,000 writes/s without subtasks (`of=0`), from `perf record -a -g` for 1.5 s. The samples sum to 3.09 cores, and the scheduler counted 3.33. The build still had the alignment.

| µs for each write | Limit | Measured |
|---|---|---|
| Receiving from the client | 0.5 | 1.4 |
| Four checksums | 0.4 | 0.6 |
| Six cipher passes, and three copies before them | 3.1 | 5.3 |
| Three TCP transfers, the answers and the client's replies | 5.5 | 8.6 |
| Waking threads, `epoll_wait` and timers | 0 | 4.0 |
| Three copies to the staging ring | 1.4 | 1.6 |
| Three writes to tmpfs, with the journal's and its syncs | 4.5 | 4.7 |
| The replicas' own code: index, log, journal, codec and allocator | 2.1 | 9.6 |
| The controller's own code | 0.5 | 2.8 |
| **Sum** | **18** | **38.6** |
| With the controller's subtasks, as by default on this CPU | | 46 to 50 |

| | |
|---|---|
| The typical write, and the slowest 1% | 0.76 to 0.91 ms, and 1.6 to 4 ms in most trials |
| Busy time of the threads | The shard 86%, the connection 41%, and each replica 65%. With subtasks, the shard and its three links have about 30% each. |
| Of the shard's turns | 81% seal and send the three copies. The wake-ups of the replicas alone are 14%. |
| Why the last were last | Not traced in this series. See [slow-writes.md](slow-writes.md). |

## What stands in the way

- **Of 2.9 cores at a p99 of 1.5 ms.** One thread can just do the shard's work on this CPU: 10.2 µs for each write is 82% of its time. That configuration takes 3.3 cores, and a thread so busy needs five times a pause to recover from it. By default the links therefore get
  subtasks, whose wake-ups cost 0.3 to 0.7 cores more. So even the cheap configuration is 0.4 cores above the target, and batches of 124 KiB, which would save most of that, add latency. The bytes and messages alone (the first four rows, the ring and tmpfs) take 22 of the allowed 36 µs.
- **The largest excess is the replicas' own code,** at 3.2 µs on each against a counted 0.7. Its largest function has 0.1 µs. Profile-guided optimization suits such a profile, and is not tried: a plain `cargo build --release` cannot use it without a stored profile.
- **The shard seals each batch three times.** One key for the payloads of all three links would save about 2 µs of its 10.2. That needs a new record format beside TLS, and is not built.
- **Of the light volumes' targets.** See [light-volumes.md](light-volumes.md#what-stands-in-the-way).
- **Of fewer than four cores for a commit at depth 1.** The controller and each replica poll. Without that, [each hop waits for a wake-up](wake-ups.md#polling), and the p50 has only 0.05 ms to spare.
