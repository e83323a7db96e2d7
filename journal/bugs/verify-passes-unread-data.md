# Verify passed data that it had not read

**Found by.** A model that tested the fleet commands and did not write the code.

**Symptom.** `volume verify` printed `identical` and exited 0 after it had lost two of three members, and for a block that
was marked as lost on every member. Members on missing disks also showed as healthy.

**Cause.** It checked only for mismatches, and equal lost marks are none.

**Fix.** The report has the lost blocks, and the nodes of the initial members that some range was not compared on. Either
fails the command. [The count of copies](copies-on-one-host.md) covers the missing disks.

**Tests.** `verify_fails_for_a_block_that_is_marked_as_lost_on_every_member` (real processes) and
`verification_names_a_member_that_it_could_not_read` (simulator). Both failed without the fix.

**Cost.** A verification that overlaps an eviction fails, and must be repeated.
