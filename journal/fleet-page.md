# The fleet page, and the forecast of full disks

On-call had `pipevol status` and Grafana. The first gives no history, and the second needs a Prometheus and cannot say why a volume is slow.

## Decisions

- **Static files that call the public API.** Pages rendered on the server would need a cookie, and so a second way to authenticate. With a bearer token in `sessionStorage`, the page has exactly its token's rights,
  and the test of every route covers it. There is no build step and no library.
- **Text stays text by construction.** The scripts only create text nodes, and the content security policy requires trusted types, so the browser refuses any assignment of markup.
- **One route for the first screen.** Listing 6,000 volumes every 5 s would cost the manager more than the fleet does. `/v1/overview` describes only the unhealthy ones. Its list of problems is the function that `pipevol status` uses.
- **Only volumes are cut from that list.** The first version cut the whole list at 200, so the degraded volumes of a lost rack hid every problem that is listed after them.
- **The history is in the leader's memory,** one sample for each minute with requests. Storing it would add 100 writes a second to etcd, for data that Prometheus keeps better.
- **The cause of a volume's latency is computed on the server,** from the rules in monitoring.md, so that scripts get it too. A disk that adds 20 ms to syncs is not marked as slow, and no other view shows it.

## The forecast

One rate over a window raises an alarm for each import and rebuild. The forecast takes the lower rate of the window's two halves, so a single step counts as nothing, and a disk that has stopped
growing is cleared after half a window. The cluster's rate sums the halves before it takes the lower, so a move cancels out. The price is that growth that has just begun shows only after three hours.

## Trials

`scripts/fleet-test --chromium PATH` signs in, slows one disk, kills a rack and opens each view. With 12 nodes and a debug build, each view showed its answer within 0.25 s.

The first run with 400 servers shared its 32 cores with several compilers, at a lower priority and without `--control-cores`. The load reached 1,400, the manager missed even its own heartbeats, and most nodes counted as down.
The page drew that state, but the run gives no times, and it was stopped after the cluster had not recovered for three minutes.

On an idle 32-core VM, commit f9d8bb5 ran 400 servers and 6,000 volumes at the default rate, with `--control-cores 6` and only the phases `page` and `read-back`. No request failed.

| View | Seconds until it showed its answer |
|---|---|
| The healthy fleet | 0.28 |
| A slow volume | 0.08 |
| A slow node | 0.06 |
| A lost rack, with 1,812 degraded volumes | 0.34 |

The screenshots showed two faults that the test's assertions had passed.

- **The page blamed a disk on noise.** It named a replica whose syncs took 31.7 ms against 18.4 ms, before the injected 50 ms could have shown. Replicas within a factor of two now count as equally slow,
  and the test waits for a delay of at least the injected one.
- A slow disk's row said `healthy`, below the warning that it was slow.

The manual's screenshot is from a later run of the whole test with its default options, in which the manager shares its cores with the other 800 daemons. The four views took 0.23, 0.06, 0.11 and 0.85 s, and the slow replica had
102 ms against 5.4 ms. Two nodes of another rack show as down in it. One's log has a heartbeat that timed out while the manager handled the lost rack, and it was up again after 0.9 s.
