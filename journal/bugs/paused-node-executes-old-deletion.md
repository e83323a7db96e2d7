# A paused node executed a withdrawn deletion order

**Found by** a model that tested [the permit for deletions](old-deletion-order.md) and did not write it.

**Symptom.** A node was paused with a deletion order in its socket, and both members were lost meanwhile. It resumed,
and deleted the last copy.

**Cause.** The order's timeout started when the node read the order, not when the manager sent it.

**Fix.** After it has written its marker, the node asks the leader whether the order still stands. It starts the deletion
within 5 s of sending that request, by its own clock, so no shared clock is needed. The leader answers only after a
transaction, which a deposed one cannot complete.

**Tests.** `order_that_the_manager_has_withdrawn_since_its_delivery_deletes_nothing` fails without the request.
`order_is_confirmed_only_while_the_volume_has_its_members` covers the manager's answer.

**Limit.** A loss that the manager has not detected yet, or that follows its answer, does not stop the deletion. Nor can
anything stop a node that is paused between its last test of the clock and the unlink.

**Cost.** One request and one metadata transaction for each deleted replica of a live volume. Without a manager, none is deleted.
