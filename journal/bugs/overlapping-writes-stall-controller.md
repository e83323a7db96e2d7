# Deep queues of overlapping writes stalled the controller's event loop

**Found by** a model that tested the clients and did not write the code.

**Symptom.** 32 connections wrote sectors of the same 16 KiB, each at depth 2,048. Over 60,000 requests failed on a healthy volume,
and another volume on the same event loop waited up to 100 s.

**Cause.** The write fence holds such writes, and passed over all of them twice for each one: for the proof that its router sent
again, and after each partial write that it released. Each new write also walked over the held sectors just before its range.

**Fix.** A router sends one proof for each batch of requests. The fence examines only the oldest answered write at each offset, and examines it again
when the write or merge that blocked it ends. It skips held writes that do not overlap in one step for each offset. The rules of admission are unchanged.

**Failed attempts.** With only the router's change, 61,838 requests still failed. We then started a pass only after a partial write that had delayed a change.
Another model found that a mix of sectors and whole blocks still needed one for nearly every write: 60 connections had 95,432 errors, and the other volume waited 88 s.

**Tests.** `one_proof_answers_each_batch_of_requests`, `merge_without_a_waiter_starts_no_pass_over_the_held_changes` and
`deep_queue_of_sectors_and_blocks_is_released_in_order_without_quadratic_work`, which each failed without their change.
The script with mixed sizes had no error, in one run each with one event loop on a busy 32-core VM:

| Connections | Writes per second | Longest write | Longest write of the other volume |
|---|---|---|---|
| 32 | 19,320 | 6.7 s | 1.4 s |
| 60 | 18,310 | 11.6 s | 3.4 s |

**Limit.** Each proof and each periodic check still reads all held writes once, and a write walks over the overlapping ones of a connection whose proof is overdue.
Such a load still delays the other volumes of its event loop by seconds.
