# A removed node became the only member

**Found by.** A model that tested the fleet commands and did not write the code.

**Symptom.** One of two members froze. A second later, `node remove` of the other, running node succeeded. The controller
evicted the frozen member, and acknowledged flushes from the removed node alone. Erasing that host lost them.

**Cause.** The controller counted a lost member as a survivor, and the manager accepted any healthy set of placed replicas.
The removal's guard also took any usable disk for a remaining copy, even one without the store.

**Fix.** Controllers count copies with one function, `count_copies`, in which a lost replica is none. The manager refuses a
change of the healthy set that leaves only lost members, because the controller may not know of the removal yet. The guard
needs a member that reports its store, on a working disk, and on which the controller has found no loss.

**Tests.** `removed_node_never_becomes_the_only_member` (simulator), `commit_that_leaves_only_a_removed_member_is_refused`
and `member_without_a_store_is_no_remaining_copy` (manager). Each failed before the fix.

**Cost.** Writes wait for the frozen member.

**What remains.** The open links of a revoked node are not closed at the revocation. A removed replica's links end with its
eviction, and a removed controller's with the next takeover.
