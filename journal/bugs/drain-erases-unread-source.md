# A drain erased a source that it had not read

**Found by** a model that tested the replica store and did not write the code.

**Symptom.** The only copy had read errors for 55 s. `node drain` exited 0 after 41 s and erased it. All 1,024 blocks read `EIO`.

**Cause.** The erasure guard took three failed checks for proof that the blocks were gone. A scan did not tell a device's
read error from a failed checksum.

**Fix.** A check reports the blocks that no member returned, and the members whose device failed to read them. Such a
member stays, however often the check fails. The drain and `volume show` give the count and the first offsets, and
`volume accept-loss` gives those blocks up. Rebalancing and a lower replica count use the same guard.

**Test.** `drain_keeps_a_source_with_read_errors_until_it_is_read`, which fails when a read error counts as a failed
checksum, and `operator_gives_up_unread_blocks_only_by_their_count`.

**Cost.** A drain off a disk with a permanently unreadable sector in a block's last copy needs an operator.
