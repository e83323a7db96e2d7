# A forced attach with unchanged options kept the old credential valid

**Found by.** A model that tested the fleet commands and did not write the code.

**How it showed.** `attach --force --tls-dir NEW` on the same node and address wrote a new key, and the old directory
still opened the export.

**Cause.** Equal options made the attach idempotent, and a credential names the export's id.

**Fix.** A forced attach that asks for a credential always creates a new export.

**Test.** `forced_attach_with_tls_revokes_the_earlier_credential` failed with the fix reverted.

**Cost and limits.** Repeating that command disconnects the clients. Without `--force` it stays idempotent.
