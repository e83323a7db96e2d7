# Rebalancing repeats the move of a volume with an unreadable block

**Found by** the simulator, in seed 525453180159 of commit f90d4597. Seed 525453365901 had the same cause. It was not shown on real processes.

**Symptom.** A volume with one replica has a block without an intact copy, and its node is overloaded. The rebalancer moves it every 45 s without end. Each target joins, and is retired at once. No data is lost.

**Cause.** The rebuild retries that block for 32 s. The manager takes that time for a rebuild without progress, marks the target's disk as slow, and gives the move up after about 13 s. The rebuild still finishes, so
the target is a surplus member. Nothing remembers the failed move, and the rebalancer chooses the same volume again.

That the default grace period of 60 s outlasts the retries, and so avoids this, is an inference from the rule. The seed's own grace period was not read.

**Fix.** A volume whose move has stalled gets no optional move for 5 minutes, and for twice as long after each further stall, up to a day (`repair/move_backoff.rs`). Its other replicas' disks
are balanced with other volumes meanwhile. A finished move ends the delay, and a new leader starts without any. Repairs and drains are never delayed.

Counting the retries of an unreadable block as progress was the alternative. It covers only this cause, and a source that fails every read would then hold its target for ever.

**Test.** `stalled_move_is_repeated_after_ever_longer_delays` sees 16 moves of four volumes in 44 minutes, and 203 without the fix. Both seeds pass. Their replays have the same stalled moves, without the repetitions.
Its first version failed without the fix for another reason: with no other volume on the target, the manager marked that disk as slow, which stops moves to it for an hour.
