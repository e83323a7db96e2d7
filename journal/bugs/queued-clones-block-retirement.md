# Queued clones kept a member from retiring

**Found by** a model that tested the fix for [a clone during a retirement](clone-during-retirement.md) and did not write it. No release had it.

**Symptom.** Twelve clients cloned one snapshot in a loop, and one of its nodes was drained. The replacement joined, but the old member had not retired after 40 s, in 3 of 3 runs.
No data was wrong or lost.

**Cause.** A retirement waited until no clone was pending, and the manager assigns the next queued clone as soon as one completes.

**Fix.** A retirement waits only for the running clone, and no clone starts while a retirement may be in its commit. That drain now takes 1.2 s, in 3 of 3 runs on real processes.

**Test.** `member_retires_between_queued_clones` queues 12 clones, and then lowers the replica count. The member retires after 5 of them, and after all 12 without the fix.
Two earlier scenarios showed no difference. The likely reason is the simulator's admin client, which sends a request only once the previous one has completed, so that
the manager never has a queue. This test calls the manager directly.

**Cost.** A queued clone waits for the retirement's commit.
