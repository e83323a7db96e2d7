# What a tenant waits for beside a rebuild

## Problem

A rebuild on tmpfs beside 2,000 writes/s did 700 to 819 MiB/s at a p99 near 4 ms. The targets are 1,785 MiB/s, half of a loopback hop, and 2 ms. Both were missed, so [the budget](copy-budget.md) was not trading one for the other.

`experiments/copy-tail-switches.patch` has the switches and a trace of every event-loop turn, with its CPU time and page faults, and of every write's round trip. Its first lines give the base commit and the commands. It no longer has the switches for the size of copies and for the pings.

## The kernel's run queues

On an idle 32-core VM, with two shards. Cells list three alternating runs.

| Variant | MiB/s | Tenant's p99, ms |
|---|---|---|
| Unchanged | 770, 879, 868 | 4.5, 4.8, 5.2 |
| Source reads in slices of the store's task | 814, 962, 787 | 5.5, 4.6, 3.7 |
| Also no subtasks | 1,996, 2,098, 1,670 | 6.4, 6.0, 4.8 |
| Also scans of 512 versions | 303, 1,782, 1,534 | 6.9, 5.2, 6.1 |
| Also a shard's replies before its copies, with the trace | 1,658, 1,535, 1,784 | 5.5, 4.6, 5.9 |
| That, with copies of 128 KiB | 1,819, 1,622, 1,852 | 6.6, 5.9, 6.2 |
| That, with pings capped at twice their median | 1,683, 1,750, 1,580 | 6.9, 6.4, 5.6 |
| That, with twice the target delay | 2,251, 1,932, 1,728 | 6.1, 6.4, 7.1 |
| **That, at real-time priority** | **1,916, 1,750, 1,919** | **1.6, 1.8, 1.4** |

Nothing that shortened a turn moved the p99, and the last row met both targets with the same binary. In the fifth row, 99% of the turns took under 0.43 ms, yet 1% of the writes needed 2.3 to 3.0 ms to reach a member. The few long turns
had lost 2 to 3 ms each without using CPU time. The host was not the cause, since the VM's cores waited for it for at most 1.6 s of 350.

So the guest's kernel runs two busy event loops on one core, although most of the 32 are idle. The likely reason is that a send on loopback wakes its receiver on the sender's core. The loop that loses then waits for the next tick, at
250 Hz. Subtasks added threads, and so more such waits. The pings took them for a queue, and the window shrank.

## Below that

With the cluster at real-time priority on a busy 32-core VM, three alternating runs with two shards:

| Change, by itself | MiB/s | p90, ms | p99, ms | Verdict |
|---|---|---|---|---|
| None | 1,625, 1,641, 2,268 | 1.31, 1.17, 1.09 | 2.6, 2.8, 2.3 | |
| Scans of 512 versions instead of 2,048, and eight chunks | 1,634, 1,956, 2,090 | 1.14, 1.08, 1.07 | 2.1, 2.1, 1.7 | Kept, while the shard has an active client |
| Source reads in slices of the store's task | 1,567, 1,988, 1,743 | 1.30, 1.17, 1.20 | 3.5, 3.1, 5.4 | No gain |
| A shard's replies leave before it advances its copies | 1,803, 1,893, 1,697 | 1.50, 1.07, 1.13 | 15.4, 2.3, 3.7 | No gain |
| All three | 1,439, 1,798, 2,176 | 1.98, 1.00, 1.01 | 25.6, 1.8, 1.4 | |

A scan of 2,048 versions took 0.5 to 0.7 ms in one turn of the store, and its comparison as long in the shard.

## Yielding the core

A loop that yields after 200 µs, or after each turn, should let the other one run. The patch has that as `YIELD=1` and `YIELD=3`. **It has not been timed on an idle VM, and is not in the product.** On a busy one, in two rounds, the p99 was 8.0 and 9.7 ms without it, 7.5 and 7.2 ms with
the first, and 6.3 and 7.0 ms with the second. With two shards it went from 15.5 and 7.8 to 10.0 and 8.5 ms. Time this first: `experiments/copy_call.sh` of the patch has the variants.

**Superseded:** a loop of one volume now [yields every 200 µs](slow-writes.md#overflow-yields-and-the-batch-size). That was timed under writes, and not beside a rebuild.

## Wrong guesses

- **Large frames ahead of the tenant's on one connection, hashing, and the first touch of tmpfs pages.** The window keeps the first under 0.5 ms, hashing is 4% of the shard's thread, and no tenant waits for the target.
- **That a copy should never get subtasks.** I announced that after the first table. At real-time priority they cost no rate, and with TLS and one shard they doubled it, from 381 to 815 MiB/s in single runs.

## What stands in the way

A volume now has [one shard](one-shard.md) by default, which halves the rate: 800 to 960 MiB/s at a p99 of 1.5 to 1.9 ms at real-time priority, and 1,115 MiB/s with four times the target delay. At 800 MiB/s the shard's task is 77% busy, the
target's 64% and each source's 53%, and their profiles are flat. Twice that rate needs the blocks to bypass those three tasks, for example if the target fetched them from the sources and the controller sent only their checksums.

**Superseded:** [direct copies](direct-copies.md) do that.
