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

## The failure at 1,000 servers

All 20,000 volumes were attached and served without an error. Then the load average passed 1,000, the
managers lost their leadership, listen queues overflowed 1.1 million times, and `volume list` failed. The
400-server fleet already keeps 14 of the 32 cores busy, so 2,000 daemons with 60,000 links probably
exceed the machine. The run cannot exclude a second cause: that nodes reconnect too eagerly after a change
of leader. That needs a run with the managers on cores of their own.
