# A member whose host lacks CPU time

## Problem

On [60 VMs](fleet-second-run.md#other-cases) without an injected fault, about 50 of 900 volumes had two copies at any time. Release 0.5.0 had 128 evictions in 27 minutes on such VMs, and this run had 251 in 68 s.

That run's logs have 926 slow evictions in 260 s outside the large faults. The longest request of the volume within a second of each shows which limit it exceeded:

| Longest request, ms | Evictions | Seconds until each had joined, summed | Probable limit |
|---|---|---|---|
| Under 70 | 278 | 4,441 | Late pings for 600 ms |
| 70 to 400 | 604 | 12,499 | A silence of 70 ms |
| Over 400 | 44 | 606 | Those of release 0.5.0 |

So the new limits caused 95% of them. The median learner joined after 2 to 12 s, but a tenth needed a minute, because each further pause extended its probation.

## Which signal predicts them

Each host had sampled `/proc/stat` every second. The table has the share of all host-seconds that a signal flags, and the share of the evictions whose replica it had flagged in the second before, or at the latest in the two seconds after.

| Signal | Host-seconds | Evictions, before | Before or just after |
|---|---|---|---|
| Over 5% of the time stolen | 29% | 89% | 100% |
| Over 15% stolen | 12% | 72% | 91% |
| The same, within the last 10 s | 31% | 88% | 96% |
| Over 30% stolen | 5% | 52% | 77% |
| Under 10% idle | 4% | 22% | 43% |
| Under 20% idle | 13% | 74% | 94% |

## Options

| Option | Verdict |
|---|---|
| The controller's own late timers, which already raise the limit | They describe the wrong host. That rule was in force in this run. |
| Idle time | A server at peak traffic has little, and that is when a paused member must cost only 100 ms. |
| Raise the limit for late pings by a multiple of the host's timer delay | The queue can be in another process, such as these VMs' network tunnel, so the node's own delay is no bound. |
| Let the manager raise the limits of a node whose evictions were needless | It needs evictions to learn from, and the shortages move from host to host within a minute. |
| **The replica node reports stolen time, or late timers** | Chosen. It costs one message on each link when the state changes. |

The threshold is a fifth of the time that the machine demanded, which is about 15% of all time on those VMs. A share of all time would miss four starved cores on a large VM.
Late timers cover the oversubscription of a machine without a hypervisor. Each delay counts as at most 4 ms, so that one pause of the process is no shortage.

A report has two lifetimes. Late pings are excused only during the shortage, so that a real delay on a noisy host is found once that ends. A silence is tolerated for 30 s, because a pause always precedes its own report.
A controller also pings such a member at the usual interval. It had pinged each late member every 20 ms, which on a server with 45 replicas is three times as many messages as its tenants' writes.

The price is latency: these volumes' requests wait for the starved member, as they did in release 0.5.0. Unlike then, the manager marks a node whose shortage lasts, and moves its replicas after the grace period.

## On 60 VMs

Beside release 0.5.0 on [the same VMs](fleet-third-run.md#without-a-fault), that first version still had 1,267 volume-seconds below three copies, against 257. I had expected the old limit of 400 ms to cost the same in both.

| Probable limit | Evictions | Volume-seconds | Why release 0.5.0 had fewer |
|---|---|---|---|
| A sync of 1 s, on hosts that lost half of their time | 97 | 670 | It waits 5 s for a sync. |
| A stall of 400 ms, or nearly | 298 | 519 | Its timer runs only while another member's wait is under 100 ms. |
| Shorter ones, probably before the report | 82 | 79 | |

It also never evicted two of three members with 20 ms of added delay, whose hosts reported a shortage. And on a busy machine, an end-to-end test found a disk with 2 s of latency reported as a lack of CPU time. So these changed together:

- During a shortage, a stall has a limit of 1 s, and a sync one of 4 s.
- Late pings are excused only if the host is also under 20% idle. With more, its queues drain, so some ping is prompt.
- The manager marks a shortage after 20 s instead of 5 s, and a slow device takes precedence in its diagnosis.

The next window had 276 volume-seconds, against 908 for release 0.5.0.

## What remains

The higher limits apply during any shortage, and on those VMs a host that was 55% idle reported one, probably for its late timers. Its capped disk then delayed flushes by 4 s and more, where the target is 1.2 s.
Nearly every burst of evictions in the table above was on a host that was under 13% idle, so the higher limits are probably needed only there. `experiments/saturated-host-limits.patch` makes that change, on the commit that adds it.
It passes `cargo test -p pipevol-simulator --test simulation slow_members`. It has not run on the VMs, where the comparison with release 0.5.0 must be repeated.

A real delay on a saturated host is still taken for the shortage. Its node is marked and emptied only if no more than 5% of the nodes are being emptied already.
