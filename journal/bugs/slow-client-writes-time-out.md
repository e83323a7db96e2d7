# The writes of a TCP client that paused its reading timed out

**Found by** a model that tested resource limits and did not write the code.

**Symptom.** One connection read no reply for 10 s, with an I/O timeout of 8 s, while another wrote the same block. 99 of its 481 writes failed.

**Cause.** Each write waited for a [proof that its connection was open](../abandoned-writes.md). The probe was behind the unread replies, so the
client's kernel did not acknowledge it.

**Fix.** While a probe is unacknowledged, the timeout of a write that waits for a proof starts again. An error reply would be behind
that probe too, so the client sees no later answer than before. The router moves its deadline first, and then names those requests to the
shards. In the other order, a write could take effect after it had failed.

**Rejected on paper.** To stop reading the connection would still fail the writes that it had admitted.

**Test.** `write_does_not_time_out_while_its_client_receives_no_reply` (real processes), which got `EIO` without the fix.
In the original case, all 487 writes succeeded.

**What the first fix got wrong.** A model that tested it, and did not write it, found these regressions. The first test fails only if
the second fix is reverted too. The others fail without their own.

- A connection that had used all its proof bytes recorded a probe that it had not sent. In an outage its writes then never timed out, and had
  no reply afterwards either (`writes_time_out_after_their_connection_has_used_every_probe`).
- Writes that already had their proof were extended too, and by any probe in flight. Now the write must lack its proof, and the probe must be a
  quarter of the timeout old (`only_an_unproven_write_of_a_blocked_connection_outlives_its_timeout`).
- The extended writes kept their memory, for which other connections' large requests waited without end. Such a connection now counts as
  stalled (`connection_whose_write_awaits_an_acknowledgement_counts_as_stalled`).

**Cost.** A dead connection keeps such writes, at most 16 MiB and one request, until TCP gives up on it or another connection needs the memory.
