# Fencing abandoned writes

## Problem

A client closed a connection with writes outstanding, reconnected, wrote and flushed. An old write then left a
queue or a socket buffer and replaced the new one. NBD has no sessions, and multi-conn clients write through
several connections at once, so the server cannot close the others at each handshake.

## Options

| Option | Result |
|---|---|
| A new connection waits until the closed ones have drained | Misses a second connection that was already open, and a TCP close that is still in the network. |
| Check the connection before every write | On TCP, that is a round trip for each write. |
| Check it only if another connection has written the same bytes since the last proof | Chosen. |

The check is at admission in the shard, because only there is the order final. Each shard keeps its last 4,096
writes in a ring and scans back to the time of the proof. I first planned a hash table in front of the ring. The
scan covers only the writes in flight, and a single connection skips it, so the table was not needed.

Two connections that keep writing one block would each outdate the other's proof for ever. A write that waits
for its proof therefore delays later overlapping writes, for at most 250 ms in case its connection is dead.

A closed connection's writes still take effect where they overlap nothing. That makes an orderly disconnect and
an abrupt close one case, which matters because the hang-up is visible before the disconnect request is read.
