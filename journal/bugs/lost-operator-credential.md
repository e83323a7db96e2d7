# The runbook's files did not suffice for a recovery

**Found by.** A model that tested backup and recovery and did not write the code.

**Symptom.** With only a backup and `manager.toml`, the restore worked, but no command could reach the API to end recovery
mode.

**Cause.** The operator's certificate was issued only together with a new `manager.toml`.

**Fix.** In a directory with `manager.toml` and no `client.toml`, `cluster init` writes the operator's files from the
existing keys. The runbook has that step.

**Tests.** `operator_files_are_written_again_from_the_manager_config` (real processes), which failed before the fix.

**Cost.** None. Whoever can read `manager.toml` already has the CA's key.
