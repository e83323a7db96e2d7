# A takeover after a recovery reported a possible loss although every member was proven

**Found by** the simulator: seeds 475174256885, 475174345037 and 475174373024 on commit 8ed28fd, and 854935726271 and
854935729995 on e1a65b4.

**Symptom.** A takeover after a metadata recovery restarted, because one member was full or had blocks that a lost mark would
replace. It then committed `may_lack_writes`, which fails the export of a client with unsynced writes.

**Cause.** After a recovery, every member must prove its continuity, since one that lost power may have forgotten an eviction.
The check counted only the selected members, so one that was left out failed it regardless of its proof.

**Fix.** That check reads each member's proof, selected or not. A selected member must still have every write.

**Test.** `member_on_a_full_disk_proves_its_continuity_after_a_recovery` failed without the fix.

**Cost.** None.

## A mistake of the checker

Seed 475174301829 on 8ed28fd had the same message. A member sent its proof, and its disk was wiped 0.1 ms later. The controller
rightly set the flag, since the proof need not even arrive, but the checker kept it. The checker now forgets the proofs of a
wiped disk. No scenario covers that.
