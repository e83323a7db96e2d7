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

The trials alternated, with 200 clones of 32 MiB, on a 32-core VM that other work kept at a load average of 80 to 105. So the counts of loops decided, and the rates only guide.
A loop counts as busy if it was on a core or in a run queue for over 80% of the time.

| Unit | The controller's busy loops | All clones, MiB/s | One volume in the next trial, MiB/s |
|---|---|---|---|
| Thousandths | 1, 1 | 379, 178 | 3,864, 1,258 |
| Millionths | 6, 8 | 704, 1,293 | 1,305, 2,015 |
