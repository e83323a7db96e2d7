# A fleet of real processes on one machine

## Question

The manager's rules hold at 1,000 simulated servers. Do real daemons, with HTTP, TLS handshakes and etcd,
hold at 400, and how does the manager's cost grow?

## Method

`scripts/fleet-test --etcd --duration 10s` on a 32-core VM, once at each size: three managers, three etcd
members, one controller and one replica process for each server, and tmpfs. To fit, volumes have one
shard, daemons have one event loop, and the replacement grace period is 5 s instead of 60 s. The load is
Zipf over the volumes, and every read is checked.

## Results

| Servers, volumes | 40, 600 | 400, 6,000 | 1,000, 20,000 |
|---|---|---|---|
| Create and attach all volumes | 1.4 s | 15 s | 72 s |
| Three managers in steady state, share of one core | 3.8% | 58% | failed |
| Their resident memory | 81 MiB | 241 MiB | 341 MiB after creation |
| etcd traffic in steady state, received and sent | 1.6 and 2.7 kB/s | 372 and 719 kB/s | failed |
| `volume list` | 0.03 s | 0.27 s | |
| Largest replica process, resident | 15 MiB | 16 MiB | |
| One node killed: longest write, time to three copies | | 62 ms, 5.5 s | |
| A rack killed: volumes, longest write, time to three copies | 172, 52 ms, 6.1 s | 1,779, 1.41 s, 11.2 s | |
| Cold start | 2.2 s | 12.5 s | |

The 400-server interval included the 30 s watermark commits of busy volumes and the 40-server one did
not, so the two overstate the growth.

At 400 servers, killing the leading manager stopped the API for 4.8 s, and killing an etcd member stopped
it for 2.0 s. Neither those nor an outage of the whole control plane caused an I/O error, and the longest
request took 69 ms. About 1.2 million requests had no error and no wrong read.

Commit 9422ddd repeated the 400-server run without an error. Writes paused for up to 55 ms after one kill and 1.8 s
after a rack's, and a cold start took 10.6 s. A first attempt, on a VM with the remains of an interrupted benchmark,
made no visible progress for 160 s after attaching the volumes. Its logs were not kept, so the cause is unknown.
The script prints nothing while it connects to the volumes and fills them, and allows 120 s for each of those steps, so that run need not have been stuck.
At 2ec9230, three starts of 30 servers had no stall. The 400-server start was not repeated.

## The failure at 1,000 servers

All 20,000 volumes were attached and served without an error. Then the load average passed 1,000, the
managers lost their leadership, listen queues overflowed 1.1 million times, and `volume list` failed. The
400-server fleet already keeps 14 of the 32 cores busy, so the first guess was that 2,000 daemons merely
exceed the machine. That guess missed a real defect.

To separate the two, the managers and etcd got 6 cores of their own, the load was cut to a tenth, and a
new phase keeps etcd down for about 40 s. By then every written volume has a watermark to commit:

```
scripts/fleet-test --etcd --nodes 1000 --volumes 20000 --rate 2000 --volume-data 8K --control-cores 6
```

The old build was stable under that load, and **did not recover from the outage** in the 150 s until
the run ended. Volumes kept serving, but the API timed out. The code had these feedback loops:

| Cause | Change |
|---|---|
| Each volume retried its commit every 500 ms on a connection of its own, against each manager. A timeout closed the connection, so the retry opened another. | A node has one backoff with jitter, and at most 4 commits in flight. |
| Each accepted connection scanned up to 4,096 unauthenticated ones. | A queue of the newest connections, with constant work. |
| That accept loop shared a task with the renewal of the lease. | It has its own task. |
| Each node's assignments took a pass over all nodes, for the revoked credentials. | The rules keep an index. |
| A heartbeat waited for every queued commit. It timed out, the node was marked down, and its registration queued more writes. | Only a heartbeat with events waits. |

One run of each build; the changes were not measured one by one.

| 1,000 servers, etcd outage | Before | With the first four changes |
|---|---|---|
| Managers during the outage, share of one core | 468% | 235% |
| Their resident memory | 1,515 MiB | 1,048 MiB |
| Most descriptors of one manager | 15,083 | 4,928 |
| Running nodes marked down | 7,646 times | never |
| From etcd's restart until every volume is reported healthy | not within 150 s | 17.6 s |
| I/O errors and wrong reads | 0 | 0 |

Each node still asks every manager two to four times a second during an outage. A longer backoff would cut
that cost, but it would also delay evictions after every election. HTTP/2 would need one connection for
each node; it was not tried, because it does not reduce the number of retries.

## Growth of the manager's cost

The same command at each size, with the first four changes, one request for every ten volumes each second,
and a 30 s interval, which covers one round of watermark commits. One run each.

| Servers, volumes | 40, 600 | 400, 6,000 | 1,000, 20,000 |
|---|---|---|---|
| Three managers, share of one core | 6.3% | 45% | 106% |
| Their resident memory; that of the largest | 83; 44 MiB | 255; 203 MiB | 566; 471 MiB |
| Most descriptors of one manager | 259 | 2,272 | 8,050 |
| etcd transactions each second | 14 | 119 | 124 |
| etcd traffic, received and sent | 34 and 64 kB/s | 319 and 597 kB/s | 486 and 1,130 kB/s |
| Create and attach all volumes | 1.5 s | 13.5 s | 57 s |
| `volume list` | 0.02 s | 0.17 s | 0.47 s |
| One scrape of `/metrics` | 0.03 s | 0.33 s | 2.0 s |
| All daemons, busy cores | 0.8 | 6.8 | 17.7 |
| Tenant p99, evictions | 1.5 ms, 0 | 1.5 ms, 0 | 228 ms, 105 |

The managers' CPU and memory grow at most linearly with the servers. At 1,000 servers the data plane does
exceed its 26 cores in bursts: 105 replicas were evicted as slow within 10 s (1 in the old build's run),
so that column says nothing about latency on real servers.

With all five changes, the default run (400 servers, full load, `--duration 5s`) passed every phase with
no I/O error or wrong read. It recovered from the etcd outage in 6.0 s. The longest write took 101 ms after
a node was killed and 1.97 s after a rack, against 62 ms and 1.41 s in the first table. These are single
runs of builds that also differ in the data path, so it is open whether the limit of 4 commits costs that
time. The fifth change was not run at 1,000 servers.

## The restart at 400 servers

Does `cluster restart` finish at 400 servers, and do 1,000 servers recover from a rack's loss? The shared machine cannot hold either run, so they need one 32-core VM of their own.

The restart had one step for each controller node, because each has a rack of its own in this test, and every step listed all volumes. So its time grew with the square of the fleet.
A step now polls the status, and lists the volumes only if some are not healthy after a second. Controllers without a rack also restart a tenth at a time, which this test does not exercise.
With 100 servers on a busy VM, the phase took 74 s before and 28 s after, in one run each.

| Run, once each | Result |
|---|---|
| 400 servers, `--skip idle --duration 2s --rate 600 --volume-data 8K --control-cores 3`, staging rings of 8 MiB | **Every phase passed.** The restart took 179 s, with no error and a longest request of 652 ms. Three copies returned 6.2 s after a node's kill and 18.4 s after a rack's. A cold start took 23 s. |
| 1,000 servers and 20,000 volumes, `--rate 2000 --volume-data 8K --control-cores 6`, one manager, rings of 8 MiB and no disk journal | **It recovered from the loss of a rack:** 5,962 volumes had three copies after 38.5 s, with no error or wrong read. The cores were saturated, and writes paused for up to 11.3 s. Of the faults, only that one ran. |
| 400 servers at the default rate, on another VM | The steady state kept 18 cores busy. **The restart had not ended after about 150 s,** at that run's time limit. |
| The same, on the VM of the first two rows | Stopped before the restart. The VM lost 44% of its time to its host, and nodes timed out 2,790 times while the volumes were filled. |
| 1,000 servers with the default rings, after the third row | The phase `start` had not ended at a limit of 200 s. |

In the first row, the ten racks of replica nodes took 12 s. The 400 controller steps took 0.2 s each at first, and about 0.9 s once the VM lost 64% of its time to its host.
Giving the controllers the racks of their servers would make those ten steps. **So the test had not passed with its default options.** It has since, after [changes to the manager](manager-overload.md).
