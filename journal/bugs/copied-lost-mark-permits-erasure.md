# A copy of lost marks counted as a clean check

**Found by** a model that tested the fleet commands and did not write the code.

**Symptom.** The members had lost a block that an absent replica had. After a controller restart and another replacement,
that replica was dropped, and deleted when it returned.

**Cause.** Only the controller's memory knew of the loss, and a full copy counted as a check.

**Fix.** Only a check permits an erasure, and it counts every kind of lost mark. We considered a flag in the membership.
The marks are already durable on the members, and a new controller erases nothing before it has read them.

**Test.** `full_copy_of_a_lost_mark_permits_no_erasure_after_a_controller_restart`, which fails when a join counts as a check and a deletion needs no
[permit](old-deletion-order.md). With only the first of those changes it passed.

**Cost.** As for [the read-back](drain-to-unreadable-disk.md).
