# The test of a saturated shard's channels needs an idle core

**Found by** one failure of `channels::saturating_client_gets_channels_until_it_stops` at a load average above 150. Its log was not kept.

**Symptom.** Six copies of the test at nice 19 on two busy cores reproduce a failure: 11 of 12 runs waited 90 s for the channels, and the link kept its one connection.

```
for index in 1 2 3 4 5 6; do taskset -c 0,1 nice -n 19 target/debug/deps/end_to_end-HASH saturating_client & done
```

**Cause.** A shard offloads when its turns take 75% of its time. There the client, the controller and three replicas share a third of a core at most, so the shard mostly waits for the others.
The policy is right not to offload, because further threads would have no core either. The test therefore depends on the machine's speed.

**Fix.** No input makes a starved shard busy, so the replacement supplies the policy's decisions and their times itself: `controller/replica_link/tests.rs` runs both ends of a link over TLS in one process. It checks that
an offloading link opens two channels, that every write arrives in order, and that the channels close and return their descriptors. `saturated_task_offloads_until_it_is_idle` covers the policy on a real event loop.
Only the call that passes the decision from a shard's task to its links has no test of its own now. The promise check reports whether its episodes had channels.
