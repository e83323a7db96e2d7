# A takeover still asked for a salvage after its damaged stores were repaired

**Found by** a model that tested the [partial reconciliation](damaged-store-blocks-takeover.md) on real processes, and did not write it.

**Symptom.** Each of two members had a store that did not open, and one had a bad block, so the takeover rightly waited. After both stores were repaired,
the volume stayed unavailable until its controller restarted. Its reason still advised a salvage.

**Cause.** A takeover opened damaged stores again only while it could select no members. Here it had selected them, and repeated only the reads of the other stores.

**Fix.** This wait opens them again every 10 s too. In both waits, only the damaged stores are opened again, instead of the whole replica.

**Rejected.** Opening the whole replica again would discard the reads of its other stores. On a large volume they take longer than 10 s, so they would never end.

**Tests.** `takeover_serves_once_the_damaged_store_of_either_member_opens_again` in the simulator, and
`waiting_takeover_serves_once_the_damaged_stores_are_repaired` on real processes. Both fail without the fix.

**Cost.** None.
