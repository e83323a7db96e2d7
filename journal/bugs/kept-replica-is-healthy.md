# A volume with a kept replica was `healthy`

**Found by** a model that tested the erasure guard and did not write it.

**Symptom.** A volume read `EIO` in a block for which it kept a replica. It was `healthy`, and `pipevol status` did not list it.

**Cause.** The state counted only the members, and only `volume show` printed the reason.

**Fix.** A volume is `degraded` for as long as it reports a kept replica. Placement, drains and deletions do not use that state.

**Test.** `volume_is_degraded_while_it_keeps_a_replica_for_an_unreadable_block` fails without that.

A model that tested this saw the reason promise that the kept replica's rebuild "starts by itself". It no longer does, which
`second_salvage_returns_the_writes_that_the_first_has_given_up` asserts.

**Cost.** The alert for degraded volumes fires until an operator decides.
