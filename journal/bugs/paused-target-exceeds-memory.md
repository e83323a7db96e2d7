# A paused rebuild target took the controller past its memory budget

A model that tested replication, and did not write the code, paused a rebuild's target under writes to 8 shards. The controller
grew by 484 MiB, against a bound of 84 MiB.

**Cause.** The target's send queue kept up to 64 MiB for each shard, and no account was charged for it.

**Fix.** A shard is charged the larger of its own mutations and the target's lag, and admits no write at its limit. A target that is
at the limit is dropped once a write has waited 400 ms for it. Dropping it at once was rejected on paper: under a small budget,
every burst of writes would interrupt the rebuild.

**Test.** `paused_rebuild_target_stays_within_the_memory_budget`. Without the fix the controller grew by 197 MiB, against 75 MiB.

**Cost.** While a shard has less than 64 MiB, a paused target delays writes for about 400 ms, as a paused member does.
