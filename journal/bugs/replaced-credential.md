# A replaced host kept a valid certificate

**Found by.** A model that tested the fleet commands and did not write the code.

**Symptom.** A new host joined with a `--node` token. When the old host booted, it displaced the new one, whose volume
returned `EIO`.

**Cause.** The join issued the old serial again.

**Fix.** It issues a higher serial, and stores it in the node's record. When that credential registers, the lower serials are
revoked on every node. Until then the old one works, so a failed join locks nobody out.

**Tests.** `replaced_credential_is_revoked_once_its_successor_registers` (manager), which failed before the fix.

**Cost.** After joining again, a replica node serves its disks only once a manager has answered.

**Two joins.** A model that read the fix noticed that only the latest join's credential caused the revocation. Now any higher serial does.
`replaced_credential_is_revoked_by_the_first_of_two_successors` failed before that.
