# A request during a close discarded the last replies

**Found by** a model that tested the frontends and did not write them, by reading.

**Symptom.** A detach closed a TCP connection whose last reply was still in the kernel's send queue. The client sent one more request,
the socket was reset, and the reply was cut short.

**Cause.** A closing connection waited for its client only if it had unread input at that moment.

**Fix.** It also waits if the client has not acknowledged every reply.

**Test.** `request_that_arrives_during_a_close_discards_no_reply` (real processes), which fails without the fix.

**Cost.** A detach or a stop waits up to 3 s for such a client to close.
