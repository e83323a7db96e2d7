# The test of a saturated shard's channels needs an idle core

**Found by** one failure of `channels::saturating_client_gets_channels_until_it_stops` at a load average above 150. Its log was not kept.

**Symptom.** Six copies of the test at nice 19 on two busy cores reproduce a failure: 11 of 12 runs waited 90 s for the channels, and the link kept its one connection.

```
for index in 1 2 3 4 5 6; do taskset -c 0,1 nice -n 19 target/debug/deps/end_to_end-HASH saturating_client & done
```

**Cause.** A shard offloads when its turns take 75% of its time. There the client, the controller and three replicas share a third of a core at most, so the shard mostly waits for the others.
The policy is right not to offload, because further threads would have no core either. The test therefore depends on the machine's speed.

**Not fixed.** No input makes a starved shard busy, so a replacement must supply the policy's decision itself, and needs a `ReplicaLink` against a real replica node in one process. The policies of offloading and
of channels each have tests on virtual time, and this test is the only one that connects them. It is unchanged.
