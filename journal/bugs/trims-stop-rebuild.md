# Repeated trims kept a rebuild from finishing

**Found by** a model that tested replication and did not write the code.

**Symptom.** A client kept zeroing one block that a snapshot held, on disks with 50 ms of latency. The volume stayed
`degraded` until the client stopped, and its rebuild kept one of the node's admissions.

**Cause.** A store may discard a `Zero` version that hides nothing. A live trim therefore cancelled the pending copy of the
older versions of its blocks, for the next round to copy them with the `Zero`. With a trim in every round, none did.

**Fix.** The trim adds its `Zero` to the pending copy, so both arrive in one repair. A later write removes that `Zero`
again. A batch now covers every generation of its last block. Scrubs and read repairs use the same code.

A snapshot command still cancels every pending copy of a round, so one in every round would have the same effect. That was not tested.

**Test.** `rebuild_finishes_beside_repeated_trims_of_a_block_in_a_snapshot`, which fails without the fix. On real
processes, the original case now finishes in 2.3 s, as it does with plain writes.

**Cost.** None was measured. No client request waits.
