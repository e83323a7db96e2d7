# A node kept an executed deletion order, and refused the next replica

**Found by** the simulator, with seed 475174256147 on commit 8ed28fd. A model that did not write the code read the replay.
Seed 854935746218 on commit e1a65b4 ends in the same state.

**Symptom.** A node deleted a store and reported that, but got no new assignments. When the volume was placed there again,
the node closed every connection, and the volume stayed degraded.

**Cause.** A change of the members had ended the permit just before the report. The manager's list of orders was thus empty
before and after the report, so it saw no change to send.

**Fix.** The removal of a tombstone that was ordered notifies its node. Every new placement removes the tombstone first.

**Test.** `node_loses_an_order_whose_permit_ended_just_before_it_reported_the_deletion` fails without the notification.

**Cost.** One more update of a node's assignments for each deleted store.
