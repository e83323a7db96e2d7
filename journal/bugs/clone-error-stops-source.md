# A lasting error in a clone's directory stopped its source

**Found by** a model that read the code and did not write it. It was shown in the simulator, not on real processes.

**Symptom.** The disks refused every hard link. Each member failed in the clone, and all but one were evicted. The last one opened, got the clone again and failed again, without end.

**Cause.** A store treats an error in the clone's directory like one in its own, and the controller repeats a clone until it succeeds.

**Fix.** Once the last member has failed during a clone for 5 s, a takeover abandons it and commits it as failed, with its cause. An error reply from the store would spare the
evictions, but one member's brief error would then fail the clone.

**Test.** `clone_whose_files_cannot_be_created_fails_and_its_source_serves_again`. Without the fix, the clone stayed pending.

**Cost.** The source is still unavailable for those 5 s, and its evicted members are rebuilt. A clone also fails if its last member has any other I/O errors for that long.
