# The command line kept a manager's old address

**Found by** a model; the record does not say which.

**Symptom.** After every host got a new address under its old name, commands still went to the old one.

**Cause.** `cluster init` and a manager's `node join` resolved the host's name once, and wrote only the address to `client.toml`.

**Fix.** They list the name first, if it resolves to that address, and then the address, which still works without DNS. An existing
file is not changed; the runbook says to correct it.

**Test.** `client_config_reaches_a_manager_by_name_when_its_address_is_outdated`. Without the fix, no manager was available.

**Cost.** With one stopped manager, a command waits as long as it does for a failover before it fails.
