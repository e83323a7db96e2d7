# A restore during an upgrade from 0.2.0 fails a cleanly stopped export

**Found by** a model that tested the operator's tools and did not write the code. [An earlier fix](lossless-recovery-fails-export.md)
had predicted it.

**Symptom.** The cluster stops in order, every replica host reboots, and the new release starts from a backup. The recovery gives up
nothing, yet each export answers `EIO` until a detach (2 of 2 runs). No data is lost. Releases 0.1.0, 0.3.0 and 0.4.0 pass.

**Cause.** Release 0.2.0 records neither a writer nor a clean stop. A recovery must assume a writer for an attached volume that has
none, because the commit that named it may have been lost, together with its first writes.

**Open.** The membership does not show which release wrote it. Exempting every volume that 0.2.0 created would also keep the export
after such a lost commit, and after a power loss under 0.2.0. We rejected that, since it exchanges a needless failure for an
unreported loss. `export_without_a_recorded_writer_survives_a_clean_stop_and_a_restore` shows the case, and is expected to fail.
