# `nbd-client -connections 2` failed for good during an outage

**Found by** a model that tested the clients and did not write the code.

**Symptom.** With `--io-timeout 10m` and all replicas paused for 75 s, `fsync` got `EIO` after 32 s and 61 s in two runs, and the device
stayed failed. With one connection it only waited.

**Cause.** Without `-timeout`, the kernel times a request out after 30 s. With several connections, it then marks each one dead in
turn. The manual asked only that a `-timeout`, if given, exceed the I/O timeout.

**Fix.** A server cannot extend that timeout, so the manual now requires `-timeout` with `-connections`. With `-timeout 700`, the
finder's case passed (1 run).

**Test.** None in the suites, since it needs a guest with the kernel's NBD driver.
