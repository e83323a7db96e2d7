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

## Not tried yet

- **Longer runs of free slots.** They are the limit on a real disk, and a sixth of the time on tmpfs.
- **Writing tmpfs through a mapping** would save up to 3.5 µs. It helps no real disk, and turns a
  truncated file into SIGBUS.
- **One connection for all shards of a volume on a server,** so that a light load does not pay for
  four sets of wake-ups.
- **io_uring for sockets,** and a faster allocator (about 3% of the profile).
- **The open-loop tail on two cores.** At 70,000 writes/s the cores are saturated, and p99 is 6 to 20 ms
  in every variant. Only less CPU for each write can fix that.
