# Failing a backlog within one timeout

## Problem

A connection has at most 16 MiB outstanding, and a request's timeout starts at its admission. With no replica,
256 reads of 1 MiB failed in 16 groups, the last after 16 timeouts.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Parse ahead, and start each timeout at once | Works for reads. A write's header is behind the payloads before it, often still in the client. |
| Start the timeout when the connection stops being read | Fails requests on a healthy volume with a rate limit, or with a client that reads slowly. |
| Give the backlog a short timeout | It adds up over 256 writes of 32 MiB, and a slow volume never meets it, so the failures do not end. |
| A circuit breaker for each connection | Chosen. The last of the 256 reads fails after 2.0 s, with a timeout of 2 s. So do reads of 16 MiB. |

The breaker opens when a request times out while the connection is not being read, and nothing has succeeded
for half of that request's wait. The following requests fail without reaching a shard or the limiter, so they take
no memory and can never take effect.

The controller cannot tell an old request from one that the client has just issued, so the hard part is closing the
breaker. It submits a read and a flush of its own, and closes when they complete, which is as soon as the volume
serves again. A flush alone is not enough: it needs no disk if nothing is unsynced, and does nothing on a snapshot.
A pause of 100 ms in the input also closes it, so a later request gets its whole timeout.

The price is that a client that resubmits at once gets immediate errors, for up to one more timeout of an outage
that has already lasted one.

The breaker is not shared. Under a small `--max-inflight`, a connection that holds no slot first waits for one, and
then for its own timeout.
