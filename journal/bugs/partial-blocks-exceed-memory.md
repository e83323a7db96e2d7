# Requests for parts of blocks exceeded the memory budget

## Symptom

Two models that tested the frontends and replication, and did not write the code, found this separately. Two connections sent
256-byte reads across a block boundary and read no reply. The controller grew by 967 MiB, against a bound of 136 MiB. Two-byte
writes took it to 455 MiB, against 226 MiB.

## Cause

A request was charged its own length, but held whole blocks. A reply was a slice of the blocks that a replica had sent. A partial
write counted toward no limit of its shard while it waited for the read of its block, and then became a whole block.

## Fix

- A request is charged the blocks that it touches, and an unaligned trim its two ends.
- A reply's buffer is copied if the cut leaves more than a sixteenth of it unused.
- A write that waits for its merge counts as one mutation and one block. A merge whose writes have expired cancels its read.

## Tests

`small_requests.rs` of the end-to-end tests. Without the fix, the writes made the controller grow by 265 MiB, against 114 MiB,
and the reads by 139 MiB, against 71 MiB. In one run each, the two original cases now grow it by 53 and 94 MiB.

## Cost

One more copy for a read of part of a block.
