# An interrupted snapshot appeared after its volume served again

**Open.** No cause was confirmed, and no fix was tried.

**Found by** `scripts/test-disk-faults power-loss` on commit 8ed28fd, on a heavily loaded 32-core VM.

**Symptom.** Round 29 of the mixed load on ext4 lost power during `snapshot create`. The check after round 30 listed a snapshot that its model did not
have, and failed. Presumably that snapshot was not yet listed after round 29, and was completed later. No block was wrong in the 29 rounds before.
The load of small commits passed on ext4. The xfs loads were stopped for lack of time.

**To try.** The test assumes that a takeover settles an interrupted snapshot before `volume attach` returns. Find out whether `snapshot list` can precede
the manager's record of the completion, whether the cut can include later writes, and whether 0.4.0 does the same.

**Test.** None that is expected to fail: it showed once.
