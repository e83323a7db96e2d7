# A recovery reversed a detach

**Found by.** A model that tested backup and recovery and did not write the code.

**Symptom.** A volume was detached after a restore, before its replicas had reported. `metadata recover` attached it again,
and its old credential worked.

**Cause.** The detach changed only the old record, and the stores' newer description replaced that.

**Fix.** A detach is refused in recovery mode. It was allowed only so that a volume without any data could be deleted, so
that deletion now needs no detach, unless the volume still serves.

**Tests.** `detach_is_refused_while_a_recovery_could_reverse_it` (manager), which failed with the detach allowed.

**Cost.** The runbook's step for such a volume changes.
