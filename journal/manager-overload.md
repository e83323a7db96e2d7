# The manager in a burst

## Problem

With its defaults on an idle 32-core VM, `scripts/fleet-test` passed every phase at 400 servers but `restart`. After the manager's own restart, four running nodes timed out, and `cluster restart` stopped at one of them.
A second run got further. In its first 35 s, running nodes timed out 245 times, 379 volumes could not commit, and each rack took 8 s. In the first run, writes paused for up to 3.1 s after the kill of a rack.

The manager used only 0.6 to 1.6 cores meanwhile, and its profile was flat. Every request took one lock, on one of 32 threads:

1. That lock is unfair and blocks its thread. In a burst, all threads waited for it, so some heartbeats waited for 5 s while later ones passed.
2. A commit, for which a client's writes wait, competed with hundreds of heartbeats and polls. So did the task that stores the commits.
3. The sweep deducts its own delay from each node's silence, but it got the lock long before the heartbeats did. It then marked their nodes as down, and each of those registered again and sent a whole report. That is the loop that keeps an overload going.
4. Every assignment of a replica node listed all controller nodes twice, and formatted and hashed each entry under the lock.

## Changes

| Change | Why |
|---|---|
| Heartbeats, polls, operators' requests and the timer wait in one fair queue, from which three at a time may take the lock. | No thread blocks for long, and the sweep is as late as the heartbeats, so its deduction is right. |
| Commits and the store bypass that queue. | They wait for at most three other calls. |
| The list of standbys, which every response carries, has a copy outside the lock. | It had doubled the number of acquisitions. |
| Assignments omit the controller nodes if the node has them. | A node already merges that list into the one that it stores. |
| The manager has at most 8 threads. | The rules use one at a time. |
| `cluster restart` restarts at most four replica nodes or two controllers at once. | 40 replica nodes caused 3,700 commits within seconds. Eight controllers at once paused their clients for up to 247 ms. |
| A node's periodic timers share their ticks. | A controller node's 15 volumes woke it about 75 times a second, and a wake-up costs 85 µs on that VM. |

## Results

Each column is one run of `scripts/fleet-test` with its defaults on an idle 32-core VM. The changes to the manager were not timed one by one, and the later builds also differ in the data path.
Between the first two, the test gave its controllers the racks of their servers, so that they restart together, and gained the two phases of starvation.

| | Before | Eight nodes at once, without link-time optimization | Final, on 1a8ced18 |
|---|---|---|---|
| `cluster restart`: time; longest request | Failed | 80 s; 245 ms | **69 s; 88 ms** |
| The same in a second run, with 16 KiB in each volume | Stopped after 35 s | 72 s; 247 ms | **64 s; 87 ms** |
| A controller's pause in its log: median; longest, ms | | 189; 274 | 65; 106 |
| A rack's kill: median and longest write, s | 1.75; 3.1 | 1.11; 1.6 | 0.77; 1.1 |
| Then until three copies, with 5 s of grace | 17.3 s | 13.2 s | 12.3 s |
| Cold start | 49 s, with 387 nodes timed out | 22 s | 18 s |
| The manager under load; idle, share of one core | 63%; 22% | 68%; 23% | 63%; 23% |
| All daemons under load, cores; p99 | 16.7; 3.7 ms | 18.2; 2.0 ms | 15.8; 1.8 ms |
| The manager runs for a twentieth of 15 s: nodes timed out; evictions | | 0; 0 | 0; 0 |
| All daemons on 8 cores for 15 s: the same; then until healthy | | 124; 493; 4.8 s | 31; 739; 3.6 s |
| I/O errors and wrong reads | 0 | 0 | 0 |

With 100 servers on two cores, that last phase timed out 164 nodes before the queue and none with it, and recovery took 3.1 and 0.8 s. The cluster that had once [not recovered after three minutes](fleet-page.md) was not reproduced, so this loop is only its likely cause.

**1,000 servers recover from a rack's loss.** The 6,003 affected volumes had three copies after 37 s, with no error or wrong read, and writes paused for up to 5.0 s, against 11.3 s before. One node timed out in the whole run. Its other phases of faults were skipped:

```
scripts/fleet-test --nodes 1000 --volumes 20000 --rate 2000 --volume-data 8K --control-cores 6 --duration 5s \
  --set replica.staging_bytes=8388608 --set replica.journal=false --skip idle --skip restart --skip starve-manager \
  --skip starve-machine --skip kill-node --skip kill-control-plane --skip cold-start
```

## What lightly loaded daemons spend

I had expected a new cost since release 0.5.0, such as polling. There is none: nearly all of it is wake-ups, each of which costs 80 to 150 µs on this VM. The table has 100 servers and 1,500 requests a second on a busy VM, once each, as cores and thousands of wake-ups a second. Only the counts are comparable.

| Threads | 0.5.0 | Before | With shared ticks |
|---|---|---|---|
| Replica nodes' event loops | 1.39; 13.4 | 1.78; 16.1 | 2.07; 15.5 |
| Controllers' event loops | 0.89; 10.8 | 1.08; 11.4 | 1.22; 11.0 |
| Controllers' timers and reports | 0.63; 7.6 | 0.68; 7.7 | 0.43; 2.7 |
| Replica nodes' timers and reports | 0.31; 3.4 | 0.32; 3.5 | 0.37; 3.0 |
| The manager | 0.13; 0.7 | 0.07; 0.5 | 0.08; 0.5 |

The earlier runs that needed a tenth of the load were on a busy or starved VM.

## What stands in the way

- **The manager's steady cost has not fallen.** An idle fleet sends 800 heartbeats a second, at about 290 µs each. A longer interval would delay the detection of a lost node, and was not tried.
- **A rack's kill still pauses writes for about 1 s,** because 1,800 evictions share one manager. In the second column's profile, the lock was held for up to 82% of that time.
  During the controllers' restarts, heartbeats took half of the lock's time, mostly to compare each volume's evidence with its record, and commits a ninth. Making heartbeats wait for every commit, or a larger partial report, would be next.
- **When all daemons are starved, requests wait for up to 15 s,** and some nodes still time out. Whether their heartbeats were late at the node or at the manager was not traced.
