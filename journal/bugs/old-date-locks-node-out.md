# One start with an old date locked a node out

**Found by** a model that replayed other systems' public failures, and did not write the code.

**Symptom.** A manager and a controller started with a clock that was a year behind, as after the loss of a host's clock battery. Once the clock
was right, the controller's certificate had expired, and only a new `node join` brought it back.

**Cause.** A node renews at each start, and stored any certificate that was valid by its own clock.

| Option | Result |
|---|---|
| Keep whichever certificate expires later | Not built. A lowered `certificate_lifetime_ms` would stop all renewals, and with them the change of keys, for up to 90 days. |
| Let the manager never shorten an expiry | Not built. It has the same delay, and would carry a date that was years ahead into every later key. |
| Compare the modification time of the file | Not built. A copy or a restore changes it. |
| Put the time of issue into the certificate | Chosen. `not_before` cannot serve, because it is the year 2000 so that a slow clock accepts the certificate. |

**Fix.** A node refuses a renewal that was issued earlier and also expires earlier. The time is a further URI among the alternative names, which 0.5.0
ignores. A certificate of 0.5.0 has none, so only a later expiry replaces it. The systemd unit also starts after `time-sync.target`.

**Test.** `node_that_started_with_an_old_date_returns_and_accepts_a_lower_certificate_lifetime` runs real processes under a preloaded
`clock_gettime`. Without the fix, the stored expiry moved back by a year.

**Cost.** After a date that was ahead, a node keeps its certificate and key until the clock has caught up with that date.
