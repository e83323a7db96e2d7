# Behind a proxy, an abandoned write replaces a flushed one

A model that tested data integrity, and did not write the code, held one write in a proxy that forwards bytes. The client closed,
reconnected, rewrote the block and flushed. The proxy then delivered the old write, and it took effect. `nbd-client` runs TLS in such a
proxy, and its exports from before release 0.3.0 had kept their several connections.

## Old exports with TLS: fixed

A volume record without `creation_order` was written by 0.1.0 or 0.2.0, which had no `--multi-connection`. The manager now limits
its writable TLS export to one connection, whether it reads the record from its store, a backup or a replica.
`tls_export_is_limited_to_one_connection_only_if_its_record_predates_that_default` fails without that.

The connections of a multi-conn client on such an export now displace each other until it is attached with `--multi-connection`.
A record that 0.3.0 or 0.4.0 has rewritten equals one whose operator passed that flag, so it keeps its setting.

## Exports with several connections: no fix exists

Take connections A and B through a proxy, a write O on A and a write N on B, of the same block.

| | Client | The controller receives |
|---|---|---|
| Run 1 | Sends O and closes A. Opens B, writes N, flushes, and later reads. | B's handshake, N, the flush, O, the read |
| Run 2 | Opens B, writes N and flushes. Then sends O, waits for its reply, and reads on B. | The same |

In run 1 the proxy delays O, accepts whatever the controller sends on A, and delays the close until after the read. It can give
every byte and every TCP acknowledgement the same time in both runs. The read must return N in run 1, and O in run 2, which is
ordinary use of multi-conn. A server with the same input in both gives the same answer, so it is wrong in one.

Only a message from the client itself could separate the runs, and NBD's transmission phase has no request from the server to the
client. Holding O until the client's next request on A does not help either: in run 2 the client waits for O's reply, and sends none.

| Option, none built | Why not |
|---|---|
| Treat a half-close without `NBD_CMD_DISC` as a close | It passes the original case only if the close follows the write at once, and drops the writes of clients that half-close. |
| Refuse a write over that of a newer connection | Fails run 2. |
| Fence the older connections at a connection's first write, instead of at its handshake | It spares `nbdinfo`, but fails run 2. |
| Ask for a TLS key update as the proof | It does not exist in plaintext, the answer is due only before the client's next data, and the proxy of `nbd-client` would give it. |
| One connection by default | `nbdinfo` would disconnect a mounted device, and multi-conn clients would fail. |

The operator has to say that there is a proxy, with `--single-connection`. The case stays a known issue.

`scripts/known_bugs/proxy_delivers_abandoned_write.py` shows the open case, and is expected to fail.
