# The load generator checks every read without regenerating data

## Problem

On two cores the client competes with the servers. fio's NBD engine takes about 8 µs per request, as
much as the target for the whole server. An unchecked client is cheap, but would time wrong answers.

## Options for the data

None of the rejected options was built.

| Option | Verdict |
|---|---|
| The history checker | Needs one order of events, so one lock for all connections, and generates every byte. |
| Stamp sectors in a send buffer of old random bytes | No copy, but a read could check only the stamps, 3% of the bytes. |
| Stamp, then copy a window of a 16 KiB pool that the stamp selects | Chosen. A write is one copy from the cache, and a read one comparison. |

For staleness, giving each connection its own blocks would need no sharing, but would turn one hot
block into one for each connection. A shared table has four counters for each request-sized range.

Each turn makes one `send` for all new requests, one `ppoll` and one `recv`. A blocking client saves the
`ppoll`, but cannot keep an open-loop schedule, and deadlocks when large replies fill the socket while
it is sending.

The generator's own CPU time in a release build has not been measured yet. Each run reports it as
`client_cpu_us_per_request`.

## TLS

pipevol's own exports require TLS off loopback, so `bench` could not measure them from another host.

| Option | Result |
|---|---|
| The data path's record layer (`io`) | Rejected without a trial. It needs Tokio and an event loop, implements only AES-128-GCM, and requires a peer that sends no session tickets. |
| The verifier of the links | Rejected: it checks pipevol's own subjects instead of host names. |
| A buffered rustls client, with the configuration that etcd already used | Chosen. It also ran against nbdkit and qemu-nbd, with RSA certificates from OpenSSL. |

Records pass through two more byte queues, so a turn still makes one `recv`, and one `send` for each
64 KiB. A plaintext connection makes the same copies and system calls as before.
