# Deleting a clone did not free what its source had trimmed

## Symptom

A model that tested the store, and did not write the code, trimmed 100 MiB that a clone shared, and deleted the clone 12 s later.
The disk stayed full, and writes still got `ENOSPC` after 100 s.

## Cause

A store learns that a file is no longer shared only in a space check. An idle store runs none, and a full one gets no write that
would start one.

## Fix

The disk's budget counts the deletions of replicas and of shared segments, and each store checks its space when that count changes.
That costs one directory listing for each idle store of the disk. A periodic check would wake every clone for good.

## Test

`deletion_of_a_clone_frees_what_its_idle_source_has_trimmed` in the simulator's scenarios. Without the fix, the space stayed in use.
