# The slowest writes at high rates

## Problem

The target is 256,000 writes/s at a p99 under 2 ms. Commit f90d459 had 3 to 4 ms there, and 4 to 5 ms at 200,000, with a p50 near 1 ms. A miss with such a median consists of
distinct events, and [earlier trials](one-shard.md) could only guess at them.

## The tracer

`experiments/write-tracer.patch` makes the client and the daemons record events in shared memory: every turn of a task, the thread's CPU time, run-queue delay and page faults after each wait,
each move of a task, and ten instants of every sixteenth write. `experiments/trace_slow_writes.py` runs the trials, and follows each of those writes through the replica that answered last.

```
git apply experiments/write-tracer.patch && cargo build --release
experiments/trace_slow_writes.py target/release/pipevol --cases "256k 200k/1 256k/1:p=1"
```

A pause delays one write at once, and its backlog delays many later ones. The tracer therefore finds the sudden rises of the latency, and charges each write of the slowest 1% to the rises since the
latency was last normal. It prints four lines for a trial:

1. The median and the mean of the slowest 1% for each stage, in units of 10 µs. The stages end when the client queues the write (*client*), the frontend parses it (*nbd*), the shard gives it a sequence (*shard*),
   a link encodes it (*link*), the replica decodes it (*socket*), the store takes it (*store*) and reports it (*held*), the shard commits it (*commit*), the frontend answers (*reply*), and the client sees that (*done*).
2. Each thread's share of time in turns, by the first two letters of its tasks.
3. The share of the slow writes for each stage, task and cause, with the largest rise in ms.
4. The count of each rare event, and the share of the slow writes whose rise followed one within 5 ms.

| Cause | The thread |
|---|---|
| `cpu`, `faults` | Ran one long turn, with few or many page faults. The time that the VM's host spends on a fault counts as `cpu`. |
| `blocked`, `stolen` | Left its core within a turn, by itself or because the host withheld the core |
| `queued-loop`, `queued-other` | Waited for a core, behind a traced thread or another one |
| `asleep` | Did not wake, although the write was waiting for it |
| `between` | Ran, but outside any turn |
| `busy` | Had no single pause |
