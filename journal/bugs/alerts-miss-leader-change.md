# `PipevolDataLost` missed an event after a change of leader

**Found by** a model that tested the documented caveats and did not write the code.

**Symptom.** After a site's restart, the former standby recorded `data_lost` before its first scrape. Its counter read 1, 1, 1, and the alert never fired.

**Cause.** Only the leader exports counters, so each leader starts a new series, and `increase` sees no step.

**Fix.** The gauge `last_event_timestamp_seconds` comes from the stored events, so it is the same under every leader.
`PipevolDataLost` and `PipevolDiskErrors` compare it with the time. The finder had tried `C > 0 unless C offset 1h`, which
still misses a counter that restarts from 1 to 1.

`PipevolChecksumErrors` and `PipevolRequestErrors` had the same mistake. Their counters belong to the controllers, so they now also compare
with the earlier value under any leader. `PipevolRepeatedEvictions` is unchanged: it can count too few by the evictions between two scrapes.

**Tests.** `metrics_have_the_time_of_an_event_of_an_earlier_term`, and "errors that occur before the first scrape of a new leader" in
`monitoring/alerts.test.yml`. With the old rules, none of its three alerts fired.

**Cost.** Two alerts now need the clocks of Prometheus and the managers to agree within minutes.
