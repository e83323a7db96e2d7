# A controller that would drop to one copy

## Problem

In [the fleet test](fleet-repair.md#other-faults), one server's packets reached only the manager. One of its volumes evicted both remote members after 5 s, and served from its local copy. When the network
returned, another volume evicted good replicas down to one copy. An eviction needed one survivor, and nothing asked whether the controller itself was at fault.

## Options

| Option | Verdict |
|---|---|
| Always wait before the last but one member is evicted | Two real failures would stall the volume for 15 s, where a killed process costs milliseconds. |
| A flag in the assignments for each replica that others reach | It would change for 45 volumes whenever a node comes or goes, and arrive after the decision. |
| The manager times the wait | A new leader would start it again, and the manager does not know how long requests have waited. |
| **The request names its unreachable members, and the manager may defer it** | Chosen. The evidence is current at the commit, and the controller keeps the deadline. |

A deferred commit is settled like one whose outcome is unknown, so no safety argument changes. It is sent again every 0.5 s at most, and [judged again](../docs/eviction.md#committing-an-eviction) before each retry. A takeover
withdraws it once a member has opened. A controller of release 0.5.0 names no member, so it never sees the new outcome.

## Details

- **The evidence is another controller's working member on that disk, and the heartbeats of its node.** Reports alone lag: an idle controller notices a power loss after 7 s, and would delay the others' evictions.
  A controller on the member's own host is no witness. One that waits itself reports its volume as unavailable, so two cut-off controllers do not hold each other.
- **Only link failures count.** A hung disk answers pings, and idle controllers would vouch for it.
- **The 5 s of detection count toward the half.** Otherwise an I/O timeout of 8 s would expire beside a working member.
- **One wait covers all attempts within an I/O timeout of each other,** unless the failing shards have synced further writes. A link that opens and hangs again, as with a wrong MTU, would otherwise restart
  the wait every 10 s. The first version lacked the exception, and the promise check found that an uplink which failed twice within 30 s left one copy after 7 s.

## Results

In the simulator, with the default I/O timeout of 30 s (`partitioned_controllers.rs`):

| Fault | Before | Now |
|---|---|---|
| The controller loses two members for 12 s | One copy from 5 s on | Requests wait for 12 s, and two members stay |
| The same for good | One copy from 5 s on | One copy from 15 s on, and no error |
| It starts during such a partition of 10 s | One copy | No eviction |
| Two members are killed; lose power | Under 1 s; under 6 s | The same |

The price is the longer stall. A cluster with one controller node has no witness, and behaves as before.
