# A recovery that gave up nothing failed a cleanly stopped export

**Found by.** A model that tested backup, recovery and upgrades and did not write the code.

**How it showed.** After a planned shutdown and a restore, `metadata recover` ran while one unrelated node was down, and
the export failed. So it did after a restore during an upgrade from 0.1.0.

**Cause.** Any unreported node made the rewrite clear the membership's history, which the takeover took for a sign of
lost writes. For 0.1.0, the rewrite added a writer for which no clean stop could exist.

**Fix.** A lossy rewrite fails the export itself, so the takeover no longer reads the history. The rewrite distrusts a
clean stop only if a store knows a later epoch than the last one that is known to have served. Otherwise it adds no
writer to a volume of 0.1.0.

**Test.** `cleanly_stopped_export_survives_a_recovery_without_an_unrelated_node` failed on the old code. The case of
0.1.0 was checked only on real processes.

**Cost and limits.** A [restore during an upgrade from 0.2.0](restore-after-upgrade-fails-export.md) still fails the export if
every member has also rebooted.
