# An old deletion order erased the last copy

**Found by** a model that tested the fleet commands and did not write the code.

**Symptom.** A faulty disk's replica was replaced, and the members were lost later. When the disk recovered, its node
deleted the store, and a salvage found nothing.

**Cause.** The manager never judged an order again, and the node retried it every 5 s.

**Fix.** The order for a live volume needs a permit from a check. The permit ends with a disk fault, a lost session, a
change of the members or of the leader, an unhealthy volume, or after two minutes. The node makes one attempt for each
assignment. The manager repeats a valid order.

This left [a paused node](paused-node-executes-old-deletion.md), which is fixed too.

A tester suspected that a refused commit could block the repetition for good on an idle volume. By reading, it cannot: the block
lasts for one revision, and the controller answers a refusal with another commit.

**Test.** `store_on_a_recovered_disk_is_kept_until_its_volume_is_healthy`, which fails without the permit.

**Cost.** A deletion after a disk's return waits for a read of the members.
