# A heartbeat carries what has changed

## Problem

With 400 servers, `scripts/fleet-test` showed the manager at 96% of a core in its steady state. I had been told that this was a fleet at rest, but that phase has one request for each volume each second.
A profile with 100 servers was mostly JSON parsing and its allocations. The system calls of the manager showed why:

| Report | Size | Of which | Changed since the previous one |
|---|---|---|---|
| Controller node, 15 volumes | 51 kB | 33 kB of volumes, 19 kB of latency by stage | 3 volumes, mostly only their counters; a fifth of the stages |
| Replica node, 45 replicas | 22 kB | 12 kB of evidence, 8 kB of stages | 8 stores; half of the stages |

A heartbeat omitted its report only if nothing in it had changed, and every client request changes a counter. Each watermark commit also causes a heartbeat, and there are 200 a second.
So the manager parsed about 40 MB of JSON a second, and applied its rules to every volume in it. The 179 transactions a second are those watermarks, one for each written volume in 30 s, and take under a tenth of the time.

## Options

| Option | Verdict |
|---|---|
| Report statistics every 5 s | `volume stats` and the diagnosis of slow nodes need the last second. |
| Let the manager ask for the stages | Every scrape of the metrics needs all of them. |
| Send statistics alone, and the whole report at any other change | Watermark commits would leave about half of the reports whole. |
| Send differences, and rebuild the whole report in the manager | The rules would stay as they are, and so would their cost for each volume. |
| **Send the entries that have changed, and pack the statistics** | Chosen. |

A `PartialReport` has all the small fields of a report, so the rules for the node and its disks run as before. Its volumes and stores are only those that have changed. A volume whose counters alone have changed
is in one string of Postcard, with the stages, and the manager only copies those numbers. A report is whole again whenever the node has applied new assignments, has gained or lost an entry, or is asked for
copies of records. The rules already could not rely on a repetition, because an idle node sent none.

The partial report has its own field of the heartbeat. A manager of release 0.5.0 ignores it, whereas it would take a report without some stores for the loss of those stores. Postcard is positional, so the assignments name the
one version that the manager reads, and a node of any other sends whole reports. The simulator and the manager's tests use the same encoder.

## Results

Each figure is one run, as a share of one core. The runs with 100 servers were on a busy VM.

| Servers | Before | After |
|---|---|---|
| 100, steady state | 25% | 14% |
| 400, steady state | 96% | 66%, on another VM and without link-time optimization |
| 400, no requests (the new phase `idle`) | Not measured | 24%, with no transaction |

**That is not "almost nothing".** The profile is now flat. With 100 servers, the rules for heartbeats take 16% of the manager's time, JSON 10%, the commits 9% (half of it their signatures), and the store 7%.
Waking and parking threads takes about a quarter, and most of the rest is HTTP and TCP. An idle fleet of 400 servers still sends 800 requests a second, which cost 300 µs each on that VM.
The next steps would be fewer threads than one for each core, and a longer interval for a node that has nothing to report, which would delay the detection of its loss. Neither was tried.
