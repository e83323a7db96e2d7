# On a TLS export, a disconnect request discarded the earlier replies

**Found by** a model that tested the clients and did not write the code.

**Symptom.** libnbd queued nine requests and called `nbd_shutdown()`. On 58 and 59 of 60 connections some of them failed with `ENOTCONN`.
No data was wrong, and without TLS no reply was lost.

**Cause.** After `NBD_CMD_DISC` the controller closed the socket once its replies were in the kernel's send queue. The client's
`close_notify` then reset the connection. An [earlier fix](close-discards-replies.md) covered only a detach or a stop.

**Fix.** Every closing TCP connection with undelivered replies waits for the end of its input, for at most 10 s.

**Test.** `input_after_a_disconnect_request_discards_no_reply` (real processes), which fails without the fix.
With libnbd and the controller on one CPU, which provokes the race, 59 of 60 connections lost replies before the fix, and none after it.

**Cost.** A client that does not close its end can occupy one of the export's 64 connections for those 10 s.
