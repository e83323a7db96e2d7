# A takeover restarted without end on a member that opened and then stalled

**Found by.** A model that tested replication and did not write the code.

**How it showed.** The path to one member dropped packets above 1,400 bytes, and the controller restarted. Every write
failed at its timeout, and nobody was evicted.

**Cause.** A failed reconciliation excluded a member only for a full disk. Any other opened again, and was selected
again.

**Fix.** After two failed reconciliations, the selection is repeated with that member as unreached. It is left out only
if that selection succeeds, so the rules for an absent member still protect its writes.

**Test.** `takeover_evicts_a_member_that_opens_and_then_stalls` failed without the fix: the read timed out.

**Cost and limits.** Each of the two attempts waits for the 5 s timeout. If the other members have all rebooted, the
takeover still needs the stalled one, and repeats.
