# A late handshake displaced the current connection

A model that tested the frontends, and did not write the code, delayed one connection's `NBD_OPT_GO` and a pipelined write in a
proxy. The client reconnected, rewrote the block and flushed. The old bytes then closed the new connection and replaced the block,
although the export had `--single-connection`.

**Cause.** Connections were ordered by the ends of their handshakes.

**Fix.** They are ordered by their accepts. The export remembers the latest one that completed a handshake, also after it has
closed, and closes any earlier one without reading its requests.

**Test.** `late_handshake_on_a_single_connection_export_loses_to_a_later_connection`, which fails on release 0.4.0.

**Cost.** Of two clients that connect at the same time, the later accept wins, not the later handshake.

**Limit.** A proxy could delay the connect itself. The client then has no greeting, before which the protocol lets it send nothing.
