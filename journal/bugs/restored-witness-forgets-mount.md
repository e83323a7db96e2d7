# A restored witness forgot its mount instance

**Found by** a model that tested the witness fixes and did not write them.

**Symptom.** `witness_dir` was deleted under a running node, and its device later lost its write cache and was mounted
again. A waiting flush succeeded, and 64 of 64 blocks read `EIO`.

**Cause.** The new file got the id and the positions only, and an unknown mount instance is trusted.

**Fix.** `WitnessFile::copy_record` copies the mount instance too, before the positions.

**Test.** `restored_witness_keeps_its_mount_instance` failed without that line. The tester's script now passes (one run).

**Cost.** No format or default changes.
