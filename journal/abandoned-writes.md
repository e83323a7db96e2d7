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
| Also acknowledge, without applying it, a write that a concurrent one covers | Not built. It needs no proof, but fails for partial overlaps, and acknowledges data that no replica held. |

The check is at admission in the shard, because only there is the order final. Each shard keeps its last 4,096
writes in a ring and scans back to the time of the proof. I first planned a hash table in front of the ring. The
scan covers only the writes in flight, and a single connection skips it, so the table was not needed.

## One proof for each write

The first version assumed that proofs are free. On TCP they take time and are limited in number. Reading it
with that in mind showed four ways to ask for proofs without end:

| Cause | Change |
|---|---|
| More than 4,096 other writes, anywhere in the shard, passed during the round trip. | A held write records whether an overlapping one has passed it, and no longer depends on the ring. |
| Conflicts were dated by admission, so releasing one connection outdated the proofs of all others. | They are dated by receipt. All connections prove in parallel. |
| Released writes went to the front of the queue, the last proof first. | Overlapping writes leave in order of arrival. |
| A proven partial write lost the read of its block to the next whole write. | It keeps its priority until it is sequenced. |

The priority lasts at most 250 ms, in case the connection is dead.

## The proof on TCP

Linux answers new data on a closed socket with a reset (`tcp_rcv_state_process`), and acknowledges it after a
half-close. The stream notes the time and offset of each send, in ciphertext under TLS, and compares them with
`SIOCOUTQ`. Ordinary replies therefore give proofs for one system call per batch. The first proof is the
acknowledgement of the greeting: a client can send its handshake and writes without reading anything.

Without a reply to send, the controller sends the start of the next one. All simple replies share 7 bytes. With
structured replies a read needs a chunk, so the prefix is that of a final chunk, 6 bytes, and the next reply is a
chunk whatever its command. Extended headers are not offered.

| Probe, in a loopback request and reply exchange | Median time to its acknowledgement, of 50 |
|---|---|
| One segment of 1 byte | 44 ms |
| Two segments of 1 byte | 0.025 ms |

The second segment makes the client's next read send the acknowledgement (`ICSK_ACK_PUSHED2`). The first two probes
use two bytes. The rest use one, after 10 ms, 250 ms and 2 s, so that each covers more held writes. After that a
write waits for the next reply, or for its timeout.

A build that probes whenever a request is outstanding passed `scripts/test-workloads guest`, which includes the
NBD driver of Linux 6.1 with and without TLS, and the tests with `qemu-io` and fio.

## Orderly disconnects

A closed connection's writes still take effect where they overlap nothing. That makes an orderly disconnect and
an abrupt close one case, which matters because the hang-up is visible before the disconnect request is read.
Four things would still have dropped such writes:

- The first reply that failed with `EPIPE` stopped the reading. Release 0.1.0 applied 512 of 3,000 writes.
- B writes a block and gets its reply, then A overwrites it and closes at once. A's last proof is too old. So one
  `poll` covers all Unix sockets of an export before any of them gets a reply.
- A closes, B connects, writes and closes, and A's write is read first. Each accept now notes which connections
  have ended, and dates their writes before the new one's first proof.
- A write that had left the ring conflicted with every block. It now conflicts with its 1 MiB region, modulo 256.

The second case has no solution on TCP, where that write looks exactly like a late retransmission. It is dropped:
it was never acknowledged, and the alternative replaces flushed data.

## Cost

`poll` and `ioctl` calls per 1,000 random writes, from one `strace -c` run each at depth 64 per connection:

| Connections | Unix | TCP | vhost-user |
|---|---|---|---|
| 1 | 0.3 | 1.5 | 36 |
| 4 | 64 | 22 | 27 |

Thousands of writes per second, from three alternating 2 s runs of `pipevol bench URI --connections N
--queue-depth D --distribution X`. The 2-core VM had a load average of 7 to 10 from other work, so only large
differences mean anything. "After" also has the retained writes of the same release.

| Socket | Blocks | N | D | Release 0.1.0 | After |
|---|---|---|---|---|---|
| Unix | uniform | 1 | 64 | 26, 14, 18 | 21, 21, 26 |
| TCP | uniform | 1 | 64 | 17, 17, 25 | 19, 17, 17 |
| vhost-user | uniform | 1 | 64 | 42, 57, 39 | 34, 37, 48 |
| Unix | uniform | 4 | 256 | 28, 29, 29 | 27, 28, 31 |
| TCP | uniform | 4 | 256 | 44, 27, 30 | 26, 29, 33 |
| Unix | hot block | 4 | 256 | 40, 44, 30 | 40, 38, 35 |
| Unix | hot block | 4 | 4 | 4.6, 3.6, 2.5 | 8.2, 2.2, 3.3 |
| TCP | hot block | 4 | 256 | 41, 41, 54 | 26, 22, 41 |
| TCP | hot block | 4 | 4 | 4.3, 4.2, 4.4 | 2.5, 2.6, 3.3 |
| TLS | hot block | 4 | 256 | 30, 32, 38 | 22, 23, 27 |
| vhost-user | hot block | 4 | 256 | 35, 35, 35 | 28, 28, 46 |

Several TCP connections on one block lose about a third of their rate to the extra round trip.

## Testing a lost segment without root

A proxy acknowledges the data itself, so it cannot stand in for packet loss. The tests set `TCP_MD5SIG` on the
client's socket alone. Both ends then discard each other's segments until the key is removed.

## One connection for a writable export with TLS

Both proofs assume that the peer's socket closes when the client gives up. `nbd-client` runs TLS in a proxy process, which
keeps its TCP connection open and acknowledges bytes after the kernel has abandoned that connection. `--single-connection`
covered this, but nothing told a user of TLS that there was a proxy.

The server cannot tell `nbd-client` from QEMU, so every writable TLS export now has the limit, and `--multi-connection` lifts
it. Snapshots have no writes to fence. The manager decides at the attach, and stored exports keep their setting: applying the
limit at an upgrade would make the connections of a running multi-conn client displace each other.
