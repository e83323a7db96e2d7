# A dead connection held the volume's limit on requests in flight

A model that tested the managers, and did not write the code, dropped the packets to one TCP connection under `--max-inflight 4`.
Another connection's write to an unrelated block took 9.5 s, with an I/O timeout of 10 s.

**Cause.** Writes that waited for a proof of an open connection kept their slots.

**Fix.** While a connection has owed a proof for 250 ms, its requests count only against that connection.

**Test.** `writes_of_a_dead_connection_do_not_hold_the_inflight_limit`, which fails on release 0.4.0.

**Cost.** Each such connection can have the limit's number of requests in addition to those of the others.
