# Where the time of one write goes

## Problem

The first complete build (see [baseline.md](baseline.md)) took 94,000 to 122,000 writes/s at depth 256 on
two cores, where two probes that only move the bytes took 311,000. On 32 cores it took 248,000 to
320,000 at depth 256, and about 60 µs of server CPU for each write.

All figures here are from 32-core VMs; "two cores" means `taskset` on such a VM. Their hosts were often
busy, and one configuration varied by up to three times within minutes. One whole experiment was
discarded because its virtual CPUs waited 115 to 175 s for the host in runs of 30 to 40 s.

## Roofline

`experiments/primitive_costs.c` measures each step in one thread, in µs for each 4 KiB block:

| Step | One block | In a batch of 32 |
|---|---|---|
| Unix socket, send and receive | 3.20 | 0.56 |
| Loopback TCP, send and receive | 8.63 | 0.78 |
| `pwrite` to tmpfs at a random offset | 1.41 | 0.65 |
| `pread` from tmpfs | 1.22 | 0.52 |
| `memcpy` into a mapping | 0.53 | 0.35 |
| Non-temporal copy into a mapping | 0.24 | 0.12 |

A 64-byte TCP message costs 8.3 µs, as much as ten batched blocks. The first guess was 2 µs.

- **Batched write:** half a Unix transfer, three TCP transfers and three `pwrite`s are 4.6 µs with long
  runs of free slots and 6.9 µs with single slots. Four checksums add about 0.7 µs. That leaves 0.4 to
  2.7 µs of the 8 µs target for the controller and three indexes.
- **Depth 1:** two Unix and six TCP messages are 57 µs of CPU before any wake-up.

## Profile

Depth 256, two cores, steady state, 21 µs of server CPU for each write on a slow host:

| Share | Where |
|---|---|
| 23% | Replicas in user space; 9 points were cache misses in the memtable (see [store-cpu.md](store-cpu.md)) |
| 16% | `pwritev`, at two blocks for each call |
| 16% | TCP send, including the loopback receive path |
| 10% | The client |
| 9% | Receive calls |
| 9% | Idle |
| 7% | The controller in user space |

There is no single bottleneck. The first profile showed 62% in page allocation, and was wrong: it was
taken while the stores still grew. First use of memory is so slow in these VMs that a volume takes only
20,000 writes/s until its stores have reached their working size.

## What each change gained

The switches are in `experiments/tuning-switches.patch`, which applies to commit 6e02f93; set the `PV_*`
variables and run `pipevol bench`. One cluster for each variant ran side by side with a full 512 MiB
volume, and they were loaded in turn, three times for 0.75 s. The table gives the range.

| Change | Case | Before | After | Kept |
|---|---|---|---|---|
| Paced checkpoints | Two cores, depth 64, p99 | 2.2–3.9 ms | 1.50–1.54 ms | Yes |
| | Two cores, depth 256, p99 | 8.0–9.5 ms | 8.3–10.0 ms | |
| Polling for 100 µs | Two cores, depth 1, mean | 192–252 µs | 84–99 µs | Yes |
| | Two cores, depth 64 | 69–89k/s | 102–113k/s | |
| | 32 cores, reads at depth 256 | 457–483k/s | 894–1,019k/s | |
| | 32 cores, one connection | 236–340k/s | 342–467k/s | |
| | 32 cores, 400,000 writes/s, CPU with the client | 33–35 µs | 56–57 µs | |
| Four shards instead of eight | 32 cores, depth 256 | 108–149k/s | 161–204k/s | Yes |
| | 32 cores, depth 2,048 | 556–663k/s | 436–506k/s | |
| Clients on their own event loops | 32 cores, one connection | 158–238k/s | 236–340k/s | Yes |
| | 32 cores, depth 2,048 | 436–506k/s | 511–571k/s | |
| Holding small batches for 200 µs | 32 cores, depth 256 | 161–204k/s | 113–232k/s | No |
| | Two cores, depth 64 | 91–95k/s | 69–89k/s | |
| Reno instead of BBR | Two cores, depth 64 | 91–97k/s | 94–99k/s | No |
| Syncs on the loop, on tmpfs | Two cores, 70,000 writes/s with flushes, p99 | 6–17 ms | 7–13 ms | No |
| A 2 MiB send buffer for NBD | Two cores, reads | 38–135k/s | 100–112k/s | No |

- **Polling** buys latency with idle cycles, and makes CPU time per write look worse on a large machine.
  It yields to any runnable thread, and starts only after a wait under 300 µs, so a lightly loaded loop
  does not poll. The table is for a version that always polled. It does nothing for depth 1 with four
  shards (0.47 to 0.56 ms), because each shard then sees a request too seldom.
- **Fewer shards** give larger frames. Eight still win at very high depth; `--shards 8` selects that.
- **Reno** first seemed to gain 56%. That run was the second on a fresh VM, and the first had paid for
  the first use of memory.
- **`SCHED_BATCH`** for all processes gave 132,000 writes/s against 111,000 in one run. It was not kept:
  beside busy guests, a thread that cannot preempt waits a whole time slice.

## Later measurements

- **Neighbours.** Beside a volume at depth 2,048, light volumes had a p99 of 18 ms, because a shard wrote
  its whole queue to three sockets in one turn. One bounded write for each link and turn gave 7.5 ms.
  A request still waits for a busy turn at each of its five hops. The change may have cost the main job
  its tail: one trial before it had a p99 of 6.4 ms at 400,000 writes/s without TLS, and the trials after
  it 39 to 115 ms. An alternating comparison ran on an overloaded host and decided nothing.
- **Longer polling.** On a 2-core VM with a busy host, each sleep also waits for the host: depth 64 took
  41,000 to 64,000 writes/s without polling, and 69,000 to 101,000 with it. Polling for up to 600 µs after
  large batches (`experiments/longer-polling.patch`, on commit 79ae747) removed the remaining idle time,
  but took 91,000 to 115,000 against 105,000 to 115,000 once the host was quiet. It was not kept.
- **Peak rate.** At 507,000 writes/s the four shard loops of the controller were saturated, mostly in
  TCP sends, and the machine was 38% idle. The queue collects at the slowest shard, so p50 was 1.8 ms
  and p99 18.5 ms.
- **A mistake.** The first polling commit dropped the result of arming the timer, so a loop could sleep
  through an expired deadline. A review found it. It had made a 0.3 s rebuild take 13 s.

## The host decides more than the code

One unchanged binary (aed0bec, four shards) peaked at 560,000 writes/s on one 32-core VM and at 850,000 on
another. Some hosts are Zen 3 and some Zen 5, the 32 virtual CPUs are probably 16 cores with two threads
each, and a busy host withholds up to 7 of them. Only alternating runs on one VM compare two designs.

The main job had a second problem, in the benchmark. Its open loop allowed 256 outstanding requests, which
at 400,000 writes/s is 0.64 ms. Above that latency the loop closed, and p99 measured the client's backlog.
With depth 1,024 the same binary had a p99 of 1.0 to 1.6 ms with TLS, against 4 to 64 ms at depth 256. The
suite now allows the rate times 2 ms.

## A second round of changes

The method is that of the first table, with trials of 0.75 to 2 s. See also
[task-migration.md](task-migration.md), which had the largest effect.

| Change | Case | Before | After | Kept |
|---|---|---|---|---|
| Reno instead of BBR | 32 cores, 6 shards, depth 1,024 | 859–900k/s | 1,059–1,156k/s | Yes |
| | The same at depth 256 | 774–877k/s | 801–864k/s | |
| | Two cores, TLS, depth 256 | 60–64k/s | 67–76k/s | |
| AWS-LC instead of ring | Copy and encrypt 4 KiB of a 16 KiB record | 558–615 ns | 292–322 ns | Yes |
| | Two cores, TLS, depth 256, with the two smaller changes below | 51–59k/s | 60–64k/s | |
| One worker job for a flush's syncs on tmpfs, and a prefetch in the client | Two cores, TLS, depth 256 | 71–79k/s | 83–85k/s | Yes |
| Polling for 300 µs | 32 cores, depth 2,048, quiet host | 1,003–1,037k/s | 1,029–1,163k/s | From 8 cores |
| | The same on a busy host | 585–714k/s | 913–1,031k/s | |
| Polling for 1 ms | Two cores, TLS, depth 256 | 83–85k/s | 70–77k/s | No |
| Five shards instead of four | Zen 3, depth 1,024 | 580–618k/s | 664–704k/s | Yes |
| | Zen 3, the main job at depth 256 | 286–309k/s | 311–329k/s | |
| Six instead of four | Zen 3, depth 1,024 | 580–618k/s | 683–751k/s | No |
| | A busy host, the main job at depth 256 | 187–236k/s | 156–187k/s | |
| Three sends in one `io_uring_enter` | 32 cores, depth 1,024 | 928–1,028k/s | 901–1,080k/s | No |
| | 32 cores, depth 1 | 114–125 µs | 100–113 µs | |
| | Two cores, depth 256, six trials | 94–124k/s | 91–116k/s | |
| Writing tmpfs through a mapping | Two cores, depth 256, six trials | 94–124k/s | 102–137k/s | No |
| | 32 cores, depth 1,024 | 928–1,028k/s | 1,066–1,108k/s | |
| mimalloc, preloaded | Two cores, depth 256, six trials | 94–124k/s | 84–120k/s | No |
| Socket batches of 136 KiB instead of 272 | Two cores, TLS, depth 256 | 83–85k/s | 81–92k/s | No |
| No polling after long turns | 32 cores, depth 2,048 | 713–793k/s | 700–775k/s | No |

`experiments/ring-sends-and-mapping.patch` applies to commit 5280af0; run `pipevol bench` with
`PV_SOCKET_RING=1` or `PV_MMAP=1`. The other rows change one constant.

- **Reno** had been dismissed after a test at depth 64, which was the wrong case. BBR's pacing timer matters
  only when a batch has several segments.
- **io_uring for sockets** saves two of three system calls, but entering the kernel is 1% of the profile.
  The cost of a send is its copy, its page allocation and the receiver's wake-up. The small gain at depth 1
  does not pay for a second socket path, which containers would also need a fallback for.
- **The mapping** gains about 12%, and nothing on a real disk. A full tmpfs would raise SIGBUS. A killed process
  also unmaps its pages before its sockets close, which would delay failover in proportion to the volume.
- **Shards.** Each shard adds four threads, and a closed loop waits for whichever of them the host has
  descheduled. Five is also odd, so a power-of-two stride reaches every shard.
- **AWS-LC** encrypts only records. The handshakes stay on ring, which needed no change.
- **A budget for long yields.** A polling loop that yields to a computing thread loses a time slice. The
  budget lowered light tenants' p99 in one pair of runs, and cost depth 64 on two cores about 10% (52–61k
  against 58–70k with TLS). A test beside 24 computing processes decided nothing: the host withheld 4 cores.
- **Undecided on busy hosts:** `PAUSE` between polls, and a client that wakes only every 300 µs.
- **An idle store kept punching holes** after writes had resumed, which took 5% of all samples in one
  profile. The first fix did nothing, as a review showed: the running release restored the cleared count.

## A third round, on a quiet host

This VM's host withheld about 0.1 cores. **Without any change**, commit 843f2e6 ran the main job with a p99 of
0.81 to 0.91 ms, with uniform or zipf addresses, and peaked at 1,025,000 to 1,099,000 uniform writes/s. The
guess that zipf's earlier 22 ms came from a hot shard was not confirmed: a trace of one second had no turn above
1 ms and no task migration. The host is the likely cause. The job uses 22 cores, or 17 without polling.

The one eviction in `main-rebuild` did not recur in 18 trials on this VM, or in 3 on an overloaded 2-core VM.
Its cause is unknown.

| Change | Case | Before | After | Kept |
|---|---|---|---|---|
| A time slice of 100 µs | Two cores, the main job at 60k, p99, median of seven | 7.5 ms (3.9–13.1) | 4.4 ms (2.5–9.6) | Yes |
| | Two cores, depth 64, the same | 125k/s (104–155k) | 120k/s (84–137k) | |
| Syncs on the loop, on tmpfs | The main job, flush p50, two trials | 1.1–1.2 ms | 0.8 ms | No |
| | Two cores, the main job at 60k, p99 | 4.1–8.9 ms | 3.3–6.9 ms | |
| Six shards instead of five | Depth 1,024 | 964–1,103k/s | 1,229–1,261k/s | No |
| | Depth 256 | 784–808k/s | 840–882k/s | |
| Seven shards | Depth 1,024 | 964–1,103k/s | 1,290–1,347k/s | No |
| No polling | Depth 1,024 | 964–1,103k/s, 22–25 µs | 898–928k/s, 17–18 µs | No |
| | Depth 256 | 784–808k/s | 514–553k/s | |
| Sleeping for 50 µs on a timer instead of polling | Depth 1,024 | 1,037–1,178k/s, 20–23 µs | 1,015–1,057k/s, 16 µs | No |
| | Depth 256 | 832–874k/s | 448–464k/s | |
| | The busy tenant | 666–696k/s | 662–670k/s | |
| 60 `PAUSE` instructions between polls | Depth 1,024 | 964–1,103k/s | 1,076–1,126k/s | No |
| Socket batches of 1 MB | Depth 1,024 | 964–1,103k/s | 1,056–1,123k/s | No |

[task-migration.md](task-migration.md) describes the switches and the time slice, which tenant isolation needs.
`experiments/timed-sleep.patch` applies to commit e31609d in the same way.

- **A timed sleep** spares the sender its wake-up and enlarges the batches. It saves a quarter of the CPU time
  at depth 1,024, but adds its duration to every hop, and a replica cannot see the client's depth.
- **Six shards** need 27 cores for the servers alone, and lost on a busy host in the second round.
- **Syncs on the loop** help only tmpfs, and would need a special case for injected stalls.
- The final build's peak was 5% below that of 843f2e6 in the suite, where each has its own cluster. Switching the
  time slice within one cluster showed no loss, and no other change applies to a single volume.

## Why two cores stay below their targets

At depth 256 without TLS, a write took 17.4 µs of the two cores together at aed0bec:

| µs | Where |
|---|---|
| 4.9 | The four daemons in user space: four checksums 0.5, three indexes and their checkpoints about 1.8 |
| 3.2 | Three TCP sends, with the loopback receive path and the wake-ups |
| 2.2 | Three `pwritev` calls, of which 0.8 are cache misses in the page cache's tree |
| 1.9 | The client |
| 1.6 | Receive calls |
| 2.0 | Idle: five threads form a pipeline, and one core waits while the other has two runnable threads |
| 1.6 | Scheduling and acknowledgements |

200,000 writes/s would allow 10 µs. The probe reaches that because it appends to one file, hashes nothing and
keeps no index. TLS adds six cipher passes and a copy, about 2 µs with AVX-512 and 4 µs without. The main job
adds timers, flushes and small batches, which leaves the two cores saturated at about 80,000 writes/s. A
saturated core serves its threads in slices of milliseconds, so the p99 target needs a lower rate.

On 32 cores the controller's shard loops saturate first, in TCP sends. A write costs 18 to 20 µs there even
without polling, because each hop moves the data to another core's cache and wakes an idle virtual CPU.

## A real disk

Three copies on one virtual disk share its 82,000 small writes/s. Filling holes gives 2.5 blocks for each
write on one shard, so the bound is 68,000 writes/s; the cores are 75% idle. The probe appends, and is bound
by bandwidth instead. Compaction that reads whole segments would move about 4.4 blocks for each write, which
at 545,000 blocks/s and three copies is 41,000 writes/s. Only more spare space would lengthen the runs.

## Not tried

- **Shared memory between nodes of one host.** It would speed up this benchmark and no real cluster.
- **One connection for all shards of a volume on a server.** Task migration removed its main benefit.
- **Sending from the page cache with `splice`.** It would save one copy, but only without TLS.

On two cores, commit bbebc52 looked about 10% slower than 7776b0a in seven alternating trials with a cluster each:
103k against 113k at depth 64, and 144k against 164k at depth 256. I suspected the short time slice. Switching it
within one cluster, 14 times each, gave 112k against 110k and 132k against 139k, with ranges of 75k to 173k. That is
within the noise, and the difference between the builds is unexplained.
