# A backup of 0.1.0 revived a revoked TLS credential

**Found by** a model that tested the operator's tools and did not write the code.

**Symptom.** Under 0.1.0, a volume was detached after the backup, and attached for another client. The upgrade restored that backup. The plan listed no loss, and
the revoked credential read and overwrote the second client's data (3 of 3 runs).

**Cause.** The stores of that release have no copy of the record, so the recovery kept the backup's export, whose id is all that a credential names.

**Fix.** If such a volume has a TLS export, the plan lists its exports as a loss, and the recovery removes them. The next attach gets an id above any earlier one.

**Test.** `backup_of_the_first_release_revives_no_tls_credential` (manager) failed without the fix.

**Cost.** `--skip-losses` skips that volume, and its clients need new credentials, even if none was revoked. An export without TLS still returns as the backup has it.
