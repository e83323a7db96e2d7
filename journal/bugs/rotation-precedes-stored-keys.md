# `key rotate` succeeded while the old master key was still needed

**Found by.** A model that reviewed encryption and did not write the code.

**How it showed.** The command said that the other master keys could be removed, in two cases where that was false.

1. A volume's controller node was down. Only the metadata got the new wrapped key, and all three replicas kept the old
   one. A recovery from the replicas would then have needed the discarded master key.
2. The standbys had been restarted with the new key, and the leader had not. The leader "rotated" to the old key, and
   reported success.

**Cause.** The outcome was computed from the manager's records alone. The comparison with the standbys ran only if a
record changed, and accepted the leader's first key at any index of their lists.

**Fix.** A record keeps the description version of its rotation. The command waits until every reachable member, and at
least one, reports a record copy of that version, and fails for an unavailable volume. Comparing with the current version
would need no field, but snapshots raise that all the time, so 6,000 volumes might never agree at once. A rotation also
needs the same first key on every manager.

**Tests.** `rotation_succeeds_only_once_a_recovery_needs_no_earlier_master_key` and
`rotation_is_refused_while_the_managers_differ_in_their_first_master_key`. On the old code, both rotations succeeded.

**Cost and limits.** A store reports a copy when it accepts it, which can be before its next sync. A replica that is
offline keeps the old wrapped key until it is rebuilt.
