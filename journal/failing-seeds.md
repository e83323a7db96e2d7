# Failing seeds

A run of fresh seeds from 475174242804 on a 32-core VM ended after 135,719 of the planned 200,000, with 11
violations. Another run found 586119783742. **All 12 replay on commit 8ed28fd**, with
`pipevol-simulator replay SEED`. A later commit may give a seed another schedule.

A model that did not write the code read the replays and the source. **Nothing here is fixed or has a test.** No fix was
tried, and no case was repeated on real processes. Origins come from the history of the code, not from a bisection. No
violation is a wrong read, but a replay ends at its first violation, so none reached the end of its checks.

| Group | Seeds | Verdict | Data | Origin |
|---|---|---|---|---|

Paths are relative to `crates/`. Times are those of the replay.

## The run on commit e1a65b4

200,000 fresh seeds from 854935717085 had 8 violations. They replay on that commit. They came from a
[hidden loss](bug-salvage-trusts-old-boot-id.md), a [blocked takeover](bug-protected-members-block-takeover.md), a
[false report](bug-blocked-member-counts-as-unproven.md) and a [stale order](bug-stale-deletion-order-blocks-rebuild.md), which are fixed.
