# Every deletion order expired on a slow disk

**Found by** a model that tested the erasure guard and did not write it.

**Symptom.** With 1.5 s for each cache flush, a drain had not ended after 170 s. Release 0.4.0 took 13 s.

**Cause.** A regression of [the order's timeout](old-deletion-order.md): each attempt spent it on writing the departure marker.

**Fix.** At first, a repeated attempt wrote its marker after the deletion, about 10 s later. Now the timeout starts after the
marker is written, with [the manager's confirmation](paused-node-executes-old-deletion.md).

**Test.** `slow_write_of_the_marker_does_not_expire_a_confirmed_order` fails if the timeout starts before the marker.

**Cost.** None.
