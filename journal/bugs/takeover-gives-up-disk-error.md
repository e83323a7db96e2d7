# A takeover gave up a member for a brief disk error

**Found by** a model that tested the documented caveats and did not write the code.

**Symptom.** The only member with the latest writes had a 4 s disk error during a takeover. It was evicted and overwritten.
Beside two old disk images, that lost flushed data without an error.

**Cause.** A member with a disk error counted as damaged if two others looked current, even unproven ones.

**Fix.** That rule and the simulator's allowance for it are gone. The volume's reason names the `disk remove` that ends the wait.

**Test.** `takeover_waits_for_a_member_with_a_disk_error_until_it_opens_or_is_removed`, which fails when such a member counts as damaged.

**Cost.** A disk that dies in a site's power loss needs an operator's command.
