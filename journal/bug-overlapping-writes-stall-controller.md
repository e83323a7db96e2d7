# Deep queues of overlapping writes stalled the controller's event loop

**Found by** a model that tested the clients and did not write the code.

**Symptom.** 32 connections wrote sectors of the same 16 KiB, each at depth 2,048. Over 60,000 requests failed on a healthy volume,
and another volume on the same event loop waited up to 100 s.

**Cause.** The write fence holds such writes, and passed over all of them twice for each one: for the proof that its router sent
again, and after each partial write that it released.

**Fix.** A router sends one proof for each batch of requests. The end of a partial write starts a pass only if a change waits for it.

**Failed attempt.** With only the router's change, 61,838 requests still failed.

**Tests.** `one_proof_answers_each_batch_of_requests` and `merge_without_a_waiter_starts_no_pass_over_the_held_changes`, which each fail without
their change. The script that first showed the bug passes, in one run each on a busy 32-core VM:

| Connections | Writes per second | Longest write | Longest write of the other volume |
|---|---|---|---|
| 16, and one event loop | 16,762 | 3.8 s | 0.96 s |
| 32, and the default event loops | 20,571 | 6.3 s | 0.07 s |

**Limit.** Each proof still takes one pass, so such a load delays the other volumes of its event loop.
