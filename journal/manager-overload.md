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
| The manager has at most 8 threads. | |
| `cluster restart` restarts at most 8 nodes of a rack at once. | 40 nodes caused 3,700 commits within seconds. |
| A node's periodic timers share their ticks. | A controller node's 15 volumes woke it about 75 times a second, and a wake-up costs 85 µs on that VM. |
