# QEMU waited without a bound after the controller's host crashed

**Found by** a model that tested the clients and did not write the code.

**Symptom.** TCP had acknowledged a write on a TLS export when the controller's host crashed. The export returned, but the
write neither completed nor failed in 60 s (3 of 3 runs, QEMU 7.2 and 10.0).

**Cause.** A crashed host sends no reset, and a client with nothing to send never draws one. Only the server enabled TCP
keepalive. A restarted server does not know the connection, so it cannot end it.

**Fix.** None is possible in the server. The manual's QEMU options now include `server.keep-alive=on` and a short `tcp_keepalive_time`. With
those, the finder's write completed in 11 s (2 of 2 runs).

**Test.** `scripts/known_bugs/qemu_hangs_without_keepalive.py` shows the hang of a client without those options, and is expected to fail.
