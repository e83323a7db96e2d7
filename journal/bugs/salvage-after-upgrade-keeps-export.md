# A salvage at the first start after an upgrade kept the export

**Found by.** A model that tested backup, recovery and upgrades and did not write the code.

**How it showed.** After an upgrade from 0.1.0 or 0.2.0 and a salvage, a paused client read a block from before its
flush, without an error.

**Cause.** Those releases record no writer, and the salvage took that for no client.

**Fix.** A salvage fails the export of an attached volume, whether or not a writer is recorded.

**Test.** `salvage_fails_an_export_whose_writer_is_unknown` failed on the old code: the flush succeeded.

**Cost and limits.** An export that was attached during the outage, and never served, fails too. A takeover without a
salvage had [the same mistake](upgrade-after-power-loss-keeps-export.md).
