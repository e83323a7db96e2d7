# Identity, grants and TLS

## The problem

Links were authenticated by one HMAC secret that every node held, and nothing was encrypted. So a cluster
could not leave one host, a removed node could still open links, and any node could open any volume.
Encryption lands on the hot path: each write is encrypted three times and decrypted three times.

## The record layer

The counts are from reading rustls 0.23. No alternative was built or timed.

| Option | Copies of a sent byte | Copies of a received byte | Allocations |
|---|---|---|---|
| rustls, buffered API | 1 | 2 | One for each record, each way |
| rustls, unbuffered API | 2 | 2 | One for each record, each way |
| Kernel TLS | 0 | 0 | None, but it needs a kernel module, and so a second path |
| **rustls's keys, with our record layer on ring** | 1 | 0, but for a record split between reads | None in steady state |

The first guess was the unbuffered API. Its name misleads: it still seals each record into a fresh
vector and copies that out, and it copies received plaintext into another. rustls does support handing
the traffic keys to another record layer, for kernel TLS, while it keeps the key schedule. With one cipher
suite and no tickets, that layer is one file. It gathers up to 512 KiB into full records for one `send`.
It receives straight into the pooled buffer, where `open_within` decrypts each record and closes the gap
of its header and tag in the same pass.

The price is cryptographic framing of our own. So its tests run against two other implementations: rustls
(messages of every size, key updates, single-byte arrival, modified and replayed records) and GnuTLS, through
libnbd and QEMU.

A batch counts as sent only when all of its ciphertext is in the socket. That kept TLS out of the send
queue, the backpressure and the close logic. A plaintext stream pays one branch for each system call.

Loopback links also run the TLS handshake, and then both sides agree to drop the encryption. A separate
handshake for loopback would have been a second identity system to keep correct.

## Who may open a volume

| Option | Why not |
|---|---|
| The replica checks its own assignments | They must be on disk to survive a restart without managers. A new volume's controller can arrive before them, and a replica that is cut off from the managers blocks a takeover. |
| A signed grant with an expiry time | A manager outage longer than the lifetime stops reconnects, and it brings wall clocks to the data path. |
| **A signed grant for one epoch** | Chosen. It returns with the commit that every takeover makes anyway, and the fence that replicas already store revokes it. |

Reviewing that design found two ways around it. A controller could commit a high epoch, keep the grant and
commit a low one, so the manager now refuses a decreasing epoch. And a link whose first `Open` was fenced
could pipeline a second with a higher epoch, so a replica now closes a link that sends a second.

## Smaller decisions

- Nodes verify each other by role and name, in a URI of the certificate. Addresses are claimed by the node
  that joins, so checking them would let any node pose as a manager.
- Managers generate the keys of nodes. They hold the CA's key anyway, and it saves a parser of signing
  requests.
- A node renews at each start and then on a monotonic timer, and validity starts in 2000. A clock step
  therefore matters only if it exceeds the remaining 81 days.
- An export's credential names the id of the attachment. `detach` is its revocation, with no list to keep.
- A TLS export takes one of its 64 connection permits only after the handshake. Taken at `accept`, as on a
  Unix socket, 64 idle sockets from anywhere would lock the tenant out.
