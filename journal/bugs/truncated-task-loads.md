# A saturated event loop with hundreds of tasks shed none

**Symptom.** In `scripts/time-clones reads`, 200 clones with one reader each gave 805 MiB/s, and one volume at the same total depth 4,142.
Any node with a few hundred equally busy volumes was affected, for writes too.

**Cause.** The balancer took a loop's load as the sum of its tasks' loads, and each was truncated to thousandths. Each of 600 tasks on a saturated loop has 1.67 thousandths,
which counted as 1. The loop then seemed 60% busy, below the 85% at which it sheds, and even attracted tasks. With over 1,000 tasks it seemed idle.
The [smoothing of a shared loop's loads](../light-volumes.md#each-change-by-itself) truncates a second time, which is probably why an earlier commit had 5,284 MiB/s. That was not bisected.

**Wrong guess.** The rules that keep light volumes together were suspected. They are unchanged.

**Fix.** Loads are in millionths. The limits keep their values.

**Test.** `saturated_loop_sheds_tasks_however_many_it_has` (io) fails with the old unit.

## Measurements

```
experiments/measure_clone_reads.py OLD_EXECUTABLE NEW_EXECUTABLE
```

The trials alternated, with 200 clones of 32 MiB, on a 32-core VM that other work kept busy. So the counts of loops decided, and the rates only guide. The case of 2 GiB was not repeated for this entry.
The new executable is 57c6e66a with the fix. A loop counts as busy if it was on a core or in a run queue for over 80% of the time.

| Load average | Unit | The controller's busy loops | All clones, MiB/s | One volume in the next trial, MiB/s |
|---|---|---|---|---|
| 80 to 105 | Thousandths | 1, 1 | 379, 178 | 3,864, 1,258 |
| 80 to 105 | Millionths | 6, 8 | 704, 1,293 | 1,305, 2,015 |
| About 50 | Thousandths | 1, 1, 3 | 323, 431, 1,172 | 3,369, 4,374, 3,111 |
| About 50 | Millionths | 8, 14, 10 | 1,700, 4,674, 2,098 | 2,378, 2,867, 2,199 |

- **One volume seemed slower after the fix,** in four of these five pairs and in one of an aborted series (1,670 against 2,878). Eight further pairs of it alone, beside the idle clones and in changing order, gave 561 to 1,391 MiB/s before (mean 1,057)
  and 679 to 2,159 after (mean 1,199). Those had 25 readers and a load average of 130 to 165, so they could hide a small loss.
- **The aborted series** ended when the old executable closed the connection of one of 50 readers. Its log was not kept. That happened again at the end of a later trial, where each reader connects once more to read back
  its writes. An export has at most 64 connections, and the closed ones count for a moment, so that is the probable cause. `pipevol bench` no longer reconnects if it has written nothing.
- **The rows `15x2000`, `80k` and `tenants`** of `experiments/measure_event_loops.py` could not be judged. At those load averages, the medians of either version ranged from 4 ms to nearly 1 s.
  By calculation, a loop with ten tasks now counts at most about two points more load than before.
- **A turn still counts for at most 2 ms,** on purpose. That is probably why loops that wait long for a core leave some others idle in the table.

## At full size

`scripts/time-clones reads reads reads` ran on commit 2fed9ee5, with 200 clones of 2 GiB on 12 disks, on a 32-core VM without other work. Each trial reads for 8 s from one volume, and then from all. The readers and the nodes saturate the VM.

| Trial | One volume, MiB/s | 200 clones, MiB/s | Ratio | CPU time that the host withheld, s |
|---|---|---|---|---|
| 1 | 4,497 | 4,449 | 0.99 | 26 |
| 2 | 2,348 | 2,502 | 1.07 | 42 |
| 3 | 2,301 | 2,965 | 1.29 | 39 |

The host withheld 5 to 8% of the time, so these show that the two are about equal, and not which is faster.
