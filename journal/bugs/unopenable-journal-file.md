# One journal file that did not open stopped its disk

**Found by** a model that read the code.

**Symptom.** The journal's recovery failed, so the node refused the disk, even if no store needed the file.

**Cause.** The scan returned the first error of any file.

**Fix.** The scan skips the file, and never reuses or removes it. A store that lacks flushed data then fails to open with an error
that names the file. It is not marked as rolled back, because the file may open after a repair. The disk is still refused if a
marker file and any other file do not open, since nothing then tells which stores are complete.

**Test.** `file_that_does_not_open_stops_only_a_store_that_needs_it_and_loses_nothing` fails when the scan returns the error.
I did not run the case on real processes.

**Cost.** None known.
