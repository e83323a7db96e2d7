# Latency by stage

## Problem

The main job had stalls of 20 to 180 ms that the model lacks, and nothing showed where. `volume stats` had each replica's round trip
in four buckets, with the bounds 1, 10 and 100 ms. That cannot tell 1.5 ms from 9, nor a slow disk from a slow network.

## Options

| Option | Decision |
|---|---|
| Timestamps in each request and reply | It splits one request's time exactly, but changes the replica protocol and adds work to every request. Not built. |
| Cumulative histograms in the reports, as for client requests | A resolution of 6% from 10 µs to 1 s is 270 buckets, for 17 stages of each volume, in every heartbeat. A difference of two also has no exact maximum. Not built. |
| The kernel's TCP round trip time for the link | A delayed ACK rides on the reply, so a slow disk would lengthen it. Not built. |
| Each node summarizes its own samples | Chosen. A report has four numbers for each stage, and the manager only stores the latest. |

The link is timed by the pings that already exist. A replica answers them without disk I/O, but they queue behind writes, so they also
show a saturated link. One timer, at both ends of a link, gives the round trip and the replica's part of it.

The window is 10 s. A heartbeat takes slightly more than a second, so a window of 1 s would sometimes be skipped, with its stall.
An idle node still has pings and timers. Reporting those would put a full report into each of its heartbeats, so it reports no stage.

## Cost

A sample takes one lock, which only a disk's stores share, and at most two clock reads. There is at most one sample of a stage for each
batch or turn, and a loop's samples reuse its own clock reads. At depth 1 a batch is one request. I have not measured the cost by itself.

## Limits

- Quantiles of two nodes or stages cannot be added.
- A link times one write at a time, so its p99 is over samples and not over requests. The client's own histogram has the latter.
- The wait in a shard, between the batch's arrival and its send, is no stage. Backpressure and the write fence show only as a client
  latency above the sum of the stages.
- The shard still keeps its coarse cumulative round trips, because the alerts and `top` use them.
