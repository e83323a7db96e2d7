# A takeover restarted without end on a member that opened and then stalled

**Found by.** A model that tested replication and did not write the code.

**How it showed.** The path to one member dropped packets above 1,400 bytes, and the controller restarted. Every write
failed at its timeout, and nobody was evicted.

**Cause.** A failed reconciliation excluded a member only for a full disk. Any other opened again, and was selected
again.

**Fix.** After two failed reconciliations, the selection is repeated with that member as unreached. It is left out only
if that selection succeeds, so the rules for an absent member still protect its writes.

**Test.** `takeover_evicts_a_member_that_opens_and_then_stalls` failed without the fix: the read timed out.

**A second fix.** If the other members had all rebooted, they could not stand in for an unreached one, and the takeover still
repeated. But the stalled member has opened, so its positions are known. It is now evicted if the others have reached them. Its
proof of continuity then holds for them too, so the export continues.
`takeover_evicts_a_stalled_member_whose_writes_the_rebooted_members_have` failed without that.

**Cost and limits.** Each of the two attempts waits for the 5 s timeout. The takeover still waits for a stalled member that alone
has a write, since that write may be acknowledged (`takeover_waits_for_a_stalled_member_that_alone_has_a_write`).

The transferred proof is only in the controller's memory. If the takeover restarts after that eviction, no member is proven, and
the export fails as after a power loss. A model that tested the fix saw such a failure in 1 of 154 takeovers; that cause is a guess.
