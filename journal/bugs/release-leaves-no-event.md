# A release acknowledged lost writes without its event

**Found by** the promise check, in the first run of `release_after_power_loss`, before any release had this feature.

**Symptom.** A controller's host and every replica lose power, and an orchestrator releases the volume and attaches it on another host. The flushed data is intact, as promised, but there is no `data_lost` event.

**Cause.** The manager recorded the event when it forgot a client whose export had failed, or whose loss was still undecided. The client of a Unix socket ends with its host, so a takeover on another host fails no export. It clears
the possible loss and the writer in the commit that also proves the fence, and the manager then saw neither.

The simulator's test of this passed, because every simulated host started with the same boot id. So no seed had ever had a takeover that knew a local client to be on another host, unless one of the two had rebooted.

**Fix.** The manager records the event in the commit with which a takeover serves despite a possible loss of a released export, also if the next attach has preceded it. Each simulated host now has its own boot ids.

**Tests.** With those ids, `release_of_a_dead_node_acknowledges_unflushed_writes_once_a_takeover_has_fenced_it` fails without the fix, as does the new `release_leaves_an_event_for_a_loss_that_is_found_after_the_next_attach`.
`forced_attach_before_the_takeover_fails_if_writes_may_be_lost` had required a Unix socket's failure to pass to another host, against the guarantees. It now requires that of a TCP export, and the opposite of a Unix socket.
