# A salvage trusted the boot id of a writer from old metadata

**Found by** the simulator, with seed 854935734890 on commit e1a65b4.

**Symptom.** A client of a Unix socket read zeros where it had written, and its export had not failed.

**Cause.** The controller's host had rebooted, and a new client had written. Then every replica got an old disk image, and the
metadata was restored, so no record named that client. The salvage saw a writer from the earlier boot, and took its client for
ended. A [lossy recovery](recovery-trusts-old-boot-id.md) had the same mistake, but this recovery saw no loss: only the
takeover found the stores below their witnesses.

**Fix.** A salvage ignores the boot id. The stores that it gives up may be the only ones that know of a later writer.

**Rejected.** Clearing the boot id in each recovery would fail exports after a recovery that loses nothing, and would miss
old metadata that nobody detects.

**Test.** `salvage_distrusts_the_boot_id_of_a_writer_from_old_metadata` failed without the fix: the flush succeeded. The case was
not run on real processes.

**Cost.** After a salvage, a Unix-socket export needs a detach and an attach even if its host has rebooted.
