# A lossy recovery trusted the boot id of an old writer

**Found by.** A model that tested backup, recovery and upgrades and did not write the code.

**How it showed.** After `metadata recover --prefer-node`, a local client read the other history's block without an
error.

**Cause.** The chosen membership named a writer from the host's previous boot, so the takeover concluded that the client
had ended. The running client had started since.

**Fix.** The rewrite that gives up writes fails the export, whatever its writer is.

**Test.** `lossy_recovery_distrusts_the_boot_id_of_an_old_writer` failed on the old code: the flush succeeded. It gets
the old writer from a backup instead of a preferred history.

**Cost and limits.** After a lossy recovery, a local export on a rebooted host needs a detach too.
