# A bandwidth limit made a guest's stop last five I/O timeouts

A model that tested the frontends, and did not write the code, stopped a device with 16 queues under `--max-bandwidth 1M`. That took
15.5 s with an I/O timeout of 3 s.

**Cause.** Each queue had taken one request that the limiter deferred without a deadline, and the stop waited for it.

**Fix.** A stopping queue returns that request to its available ring. Admitting it at once was rejected on paper, because a guest could
then evade its limits by resetting the device. Only a request that was recovered after a reconnect, and so is no longer in the ring,
is admitted at once and charged afterwards.

**Test.** `queue_stop_leaves_a_throttled_request_in_the_ring`, which fails on release 0.4.0.
