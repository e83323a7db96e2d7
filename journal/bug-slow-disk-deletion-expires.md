# Every deletion order expired on a slow disk

**Found by** a model that tested the erasure guard and did not write it.

**Symptom.** With 1.5 s for each cache flush, a drain had not ended after 170 s. Release 0.4.0 took 13 s.

**Cause.** A regression of [the order's timeout](bug-old-deletion-order.md): each attempt spent it on writing the departure marker.

**Fix.** A repeated attempt writes its marker after the deletion.

**Test.** Only the finder's script, which needs root. There is no regression test.

**Cost.** Such a disk deletes a store about 10 s later.
