# The manual's `qemu-nbd` proxy resent a closed connection's write

**Found by** a model that tested the clients and did not write the code.

**Symptom.** While the controller hung, a client closed its connection to the proxy with four unanswered writes, reconnected,
and rewrote those blocks. After the controller's restart, its flush succeeded, and the blocks had the old writes. That showed in 7 of 7
runs with QEMU 7.2 and 10.0, also with `--single-connection`.

**Cause.** With `--persistent`, `qemu-nbd` accepts the next client while requests of the previous one are pending. `reconnect-delay`
then resends both clients' requests on one new connection, in another order. The controller cannot tell them from one client's concurrent writes.
This is inferred from the results, not from QEMU's source.

**Fix.** The documented command serves one client. Removing `--persistent` is not enough on paper: the old proxy could still
reconnect after a new one has written. `flock` makes the new one wait.

**Test.** `proxy_does_not_resend_a_write_of_its_previous_client` runs the command that docs/clients.md prints. It failed in 5 of 5
runs with the old command, and in 0 of 5 with the new one.

**Cost.** The proxy must be started again for each connection. A proxy that still runs with the old command keeps the bug.
