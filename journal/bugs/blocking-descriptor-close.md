# A descriptor from a vhost-user client could block the controller

The model that wrote the frontend had noted this in [vhost-user-blk.md](../vhost-user-blk.md). A TCP socket with `SO_LINGER` and unsent
data reproduces it: after a client passed one, the controller answered no other control connection.

**Cause.** Passed descriptors were closed on the process's one Tokio thread, and those of a queue on an event loop.

**Fix.** Each control connection has its own thread, and keeps its place among the export's 64 until its descriptors are closed. A
queue accepts only eventfds. A refused connection is closed on a thread too, one at a time for each export. Moving only the `close`
calls would not do, because the kernel also closes descriptors within `recvmsg`, and within the `close` of a socket that holds unread ones.

**Test.** `descriptor_whose_close_blocks_delays_no_other_connection`, which fails on release 0.4.0.

**Cost.** One idle thread for each guest disk.

**What that missed.** A detach closed the listener on the Tokio thread, and with it any connection that was not accepted yet. A Unix
listener now closes on its own thread. `descriptor_of_an_unaccepted_connection_delays_no_detach` fails without that.
