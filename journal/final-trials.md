# The last trials of 0.6.0

## Problem

In [the series against release 0.5.0](../docs/performance.md#the-main-job), the p99 at 80,000 writes/s was 5.0 to 8.7 ms, where 0.5.0 had 1.2 and 1.4 ms in its undisturbed trials. The host withheld CPU time during most of that series, but not in the trial with 5.46 ms.
Three [changes for the CPU time](cpu-time.md) had landed without a verdict on their p99, so one of them could have been the cause.

## Method

Four builds took turns three times on a VM whose host withheld at most 0.02 cores. Each turn started a new cluster, and ran two trials of 4 s. Two of the builds revert commits of 3b06deb.

```sh
experiments/measure_event_loops.py EXECUTABLE --client target/release/pipevol --size-mib 1024 --duration 4 --cases "80k 80k"
```

## Results

| Build | Write p99, ms | Cores |
|---|---|---|
| f9d8bb5, before those changes and the polling of busy volumes | 1.46, 1.51, 1.45, 1.25, 1.46, 1.54 | 3.92–4.00 |
| 3b06deb without the journal in the store's turn (1a67d53) | 1.43, 1.38, 1.45, 1.59, 1.74, 1.69 | 3.44–4.09 |
| 3b06deb without the yield before a turn (cab0410) and the higher stop load (b9a6d04) | 1.29, 1.42, 1.41, 1.50, 1.92, 2.49 | 3.49–4.16 |
| 3b06deb | 1.52, 1.21, 1.78, 1.37, 2.16, 2.48 | 3.64–4.20 |

**The 5 ms did not recur, and neither revert removes the spread,** so the changes stay. The three later builds all had their worst trials in the last minute, after the oldest had had its turn. A small loss is therefore not excluded:
the medians are 1.46 ms before and 1.65 ms after. Nor do these trials show a gain in cores at this rate.

## What stands in the way

- **Of a p99 that holds on any VM.** The host decides it. At 256,000 writes/s the same code had 0.73 to 0.88 ms in four trials without stolen time, 263 ms when the host withheld one core, and 2.2 s when it withheld 2.6.
  Each write passes through several busy threads in turn, and needs all three replicas, so a pause of any one of them stops the volume.
- **Of the zipf trials.** Two of four trials without stolen time exceeded 2 ms, at 2.24 and 5.05 ms. They were not traced.
- **Of a fair comparison on a noisy host.** Versions that alternate by the minute meet different noise. Shorter turns on two running clusters would share more of it.
