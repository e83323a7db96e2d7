# The history checker is online and compares pairs of versions

## Problem

A 30-minute soak has tens of millions of operations, 256 at a time, many of them on the same few
blocks. The simulator needs the same verdicts, deterministically, for thousands of short histories.

## Options

| Option | Verdict |
|---|---|
| Record everything, then search for an order (Wing and Gong) | Not built. It is exponential in the concurrency on one block, an unanswered write stays concurrent forever, and memory grows with the run. |
| Keep a set of allowed values for each block | Too weak. It accepts new, then old, during one write, and two finished concurrent writes that alternate. The second is what diverged replicas look like. |
| Zone test (Gibbons and Korach), evaluated at each reply | Chosen. With unique values it is exact, and needs two times for each version. |

A version is dropped once it is older than the oldest outstanding read and a durable version follows
it. Versions are split into live and obsolete lists, so that one stalled read retains memory but does
not make the other operations scan it.

Zeros are not unique. A read of zeros is attributed only when one source remains; otherwise it only
proves that the older non-zero versions are gone. A block is one register until a request covers part
of it, and then eight. Seeing a write in one sector marks it effective in the others.

Power loss is an interval, because an acknowledgement can be in transit when its write is lost. Reads
that overlap the interval are owed only durable data. At its end each version that is not durable
becomes indeterminate, so the first read fixes the outcome and a later change is a violation.

## How it was tested

- Soundness: random histories from a correct reference disk, with abandoned writes, power loss and
  snapshots. 20,000 seeds pass, and the tests keep 2,000.
- Completeness: on 10,000 random nine-operation histories, the verdict equals exhaustive search.

Seed 429 of the first test found a false alarm. To ignore reads after a snapshot's start, I had clamped
a version's "last seen" time to that start. That claimed the version was current at an instant when
nobody had read it. It now falls back to the write's invocation.

## The soak

Rounds that each end healthy were chosen over a continuous random schedule. In a round the allowed
errors are known exactly, so a single failed request is a violation, and a failure names its scenario.
Fault durations are log-uniform from 20 ms to 7 s, to end on both sides of each timeout.

- The first version ended each round by starting every node that was not running, which would have
  hidden a crash. The check that replaced it at once showed that one scenario forgot to restart a node.
- Clients of a cut-off controller soon have only stalled writes outstanding, and so send no read that
  could be stale. The takeover scenario has separate read-only clients.
- The load never pauses, so the soak did not find an evict-and-rejoin loop of idle volumes that a
  manual test found.
