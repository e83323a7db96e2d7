# Failing seeds

A run of fresh seeds from 475174242804 on a 32-core VM ended after 135,719 of the planned 200,000, with 11
violations. Another run found 586119783742. **All 12 replay on commit 8ed28fd**, with
`pipevol-simulator replay SEED`. A later commit may give a seed another schedule.

A model that did not write the code read the replays and the source. **Nothing here is fixed or has a test.** No fix was
tried, and no case was repeated on real processes. Origins come from the history of the code, not from a bisection. No
violation is a wrong read, but a replay ends at its first violation, so none reached the end of its checks.

| Group | Seeds | Verdict | Data | Origin |
|---|---|---|---|---|
| Recreated segment | 586119783742 | Product bug | **Lost** | Code of 0.4.0 |
| Truncated log on a full disk | 475174283798 | Product bug | Volume unavailable | A gap that 7cce7cd left |
| Abandoned metadata read | 475174342661 | Product bug | Needless eviction | Code of 0.4.0 |

Paths are relative to `crates/`. Times are those of the replay.

## Recreated segment

**Replay.** A fault deletes segment 0 of shard 1 on replica-0 at 10.109 s. An `Allocate` creates it again at 10.511 s. The store
writes and syncs blocks in it, and syncs its directory no more. The replica count falls from 4 to 1, the check before the
erasure passes, and only replica-0 remains. It loses power at 11.819 s. At 12.002 s replica-4 gets the order to delete
the retired copy, with a version of block 0 that the member no longer has.

**Cause.** `Directory::sync_files` (`store/src/directory.rs`) skips the directory sync for a name in `durable_names`. Only the
store's own removal takes a name from that set.

**Fix to try.** Let a write or an allocation create a file only if the store takes it for new. Forgetting the name after a
`NotFound` read would cover this seed, but not a deletion that no read has met.

**Not established.** That the power loss dropped the file follows from the requests; the disk image was not inspected. The real
daemon needs two more conditions. The descriptor must have left the file cache, or `check_linked` (`io/src/disk/file.rs`) fails
the sync. And the file system must not persist a new name with `fdatasync`, which was not tested on ext4 or XFS.

## Truncated log on a full disk

**Replay.** A fault truncates one copy of a log on replica-0 at 0.162 s. The store notices and makes a checkpoint. It later reuses that
file, and never allocates its space again. The disk fills at 4.365 s, when replica-0 is the only member, and the controller restarts. A write
to that copy gets `ENOSPC`, and still does at 40 s, after the store was opened again. Reads time out.

**Cause.** `has_log_reserve` (`store/src/log/reserve.rs`) trusts the recorded allocation. `find_unreserved_copy` compares only totals, so it misses a hole:
the file has 28,672 bytes allocated, and a write at offset 7,108 fails.

**Fix to try.** Forget the recorded allocation of a bad copy in `store/src/metadata_check.rs`. During an open, make a copy optional when it alone gets `ENOSPC`.

**Not established.** That free space ends the outage, and how 0.4.0 behaves.

## Abandoned metadata read

**Replay.** Maintenance removes the old manifest files at 4.399 s, during a check of the metadata. Both reads return `NotFound`. The store fails with
"write batch: file not found", is evicted, and joins again 65 ms later.

**Cause.** `has_intact_copies` (`store/src/metadata_check.rs`) starts two reads, and returns after the first bad one. `deliver_result`
(`store/src/store.rs`) takes the error of the abandoned read for that of a write.

**Fix to try.** Await both reads before judging either.

**Not established.** Whether other callers abandon reads, and the effect on a volume with one replica.

## The run on commit e1a65b4

200,000 fresh seeds from 854935717085 had 8 violations. They replay on that commit. They came from a
[hidden loss](bug-salvage-trusts-old-boot-id.md), a [blocked takeover](bug-protected-members-block-takeover.md), a
[false report](bug-blocked-member-counts-as-unproven.md) and a [stale order](bug-stale-deletion-order-blocks-rebuild.md), which are fixed.
