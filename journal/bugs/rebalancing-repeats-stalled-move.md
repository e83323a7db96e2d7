# Rebalancing repeats the move of a volume with an unreadable block

**Found by** the simulator, in seed 525453180159 of commit f90d4597. It was not shown on real processes, and has no directed test.

**Symptom.** A volume with one replica has a block without an intact copy, and its node is overloaded. The rebalancer moves it every 45 s without end. Each target joins, and is retired at once. No data is lost.

**Cause.** The rebuild retries that block for 32 s. The manager takes that time for a rebuild without progress, marks the target's disk as slow, and gives the move up after about 13 s. The rebuild still finishes, so
the target is a surplus member. Nothing remembers the failed move, and the rebalancer chooses the same volume again.

That the default grace period of 60 s outlasts the retries, and so avoids this, is an inference from the rule. The seed's own grace period was not read.

**Open.** It was found after the last change of the rules. Retries of an unreadable block should count as progress, or a volume whose move was given up should wait longer each time.
