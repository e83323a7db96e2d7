# Command times at ten times the size

## Method

`scripts/time-commands` on a 32-core VM with tmpfs and the embedded store: 43 commands and API calls, in
six dimensions. Each figure is the median of three runs, except that a drain, a restore and a restart run
once. `cluster init`, `node join` and `volume salvage` are not timed.

| Dimension | Largest gap | Usual | Ten times | Next largest, at ten times |
|---|---|---|---|---|
| 60 and 600 volumes on one controller node | `node drain` | 0.87 s | 13.8 s | All healthy after `up`: 3.0 s |
| 400 and 4,000 MiB of data | `node drain` | 0.82 s | 6.7 s | `volume verify`: 0.62 s |
| 40 and 400 servers, with 15 volumes each | `up`, which starts 801 processes | 0.27 s | 4.1 s | `down`: 0.49 s |
| 1,000 and 10,000 events | `metadata restore` | 33 ms | 167 ms | `up`: 166 ms |
| 10 and 100 snapshots | `volume verify` | 33 ms | 167 ms | `snapshot list`: 34 ms |
| 50 and 500 GB | None above the resolution | | | |

## The drain of many volumes

The worst gap grew 16 times for 10 times the volumes, although they were empty. A node takes part in at
most 4 rebuilds, so the 450 moves ran in rounds of 4. The controller's log showed one round every 100 ms,
of which the rebuilds took 7 ms. Two things filled the rest:

- The manager admitted rebuilds only every 50 ms, and a round missed the first such pass. The interval is
  now 10 µs for each waiting rebuild, from 5 to 50 ms, because a pass visits every one of them.
- Each new version of a node's assignments woke all 600 volume tasks, after a linear search for each. Now
  only the changed volumes get an update.

| Three alternating runs | Before | With both changes |
|---|---|---|
| 60 volumes | 0.82-0.87 s | 0.82-0.87 s |
| 600 volumes | 13.2-14.9 s | 6.6-7.0 s |

The changes were not timed separately, and the later build has unrelated changes too.

What remains is the JSON of complete assignments and reports, which grows with the volumes of one node.
Sending only differences would remove it, but a lost or repeated message would no longer be harmless, and
a server is meant to have 20 volumes, not 600.
