# A returning disk was erased with a block's only intact copy

**Found by** a model that tested the fleet commands and did not write the code.

**Symptom.** A disk was unmounted, and the rebuild marked a bad block of the other member as lost. When the disk returned,
its store was deleted within seconds.

**Cause.** The replica on a lost disk became a tombstone without a comparison, and a healthy volume sufficed for the order.

**Fix.** A store without a [permit](old-deletion-order.md) is placed again as a surplus replica. If the members lack a
block, it joins and repairs them before it is retired. `node delete-orphans` takes the same path for a live volume.

**Test.** `returning_lost_disk_restores_a_block_before_its_store_is_deleted`, which fails without the permit.

**Cost.** A node that returns after its replicas were replaced causes one read of each of those volumes, and keeps its
space until then.
