# Second reading of the last test changes

This continues [the earlier reading](test-replacements.md). A model that wrote none of the changes read the other edits to tests,
simulator checkers and the promise check since a050da4. Every verdict comes from reading, unless it names a run.

## Looser

| Change | Verdict |
|---|---|
| a486901 accepts a timeout for 13 s after a member's power loss, while a member is unconfirmed | Stricter than a050da4, which accepted any timeout, but wider than needed. Seeds showed only a 5 s redial. It also applies where the member should be evicted sooner, and where the unconfirmed member is another one. It could hide a slow eviction, and is [narrowed now](bugs/simulator-accepts-any-timeout.md). |
| a486901 extends a slow disk's fault until its last request is due | Right. Only requests that start during the fault count, as for delayed messages. |
| a486901 judges timeouts by the assigned `min_replica_count` | Right, as writes below that count must time out. It trusts the manager's value. The acknowledgement checker still uses the requested one. |
| cd88443 lets members differ in [an unwritten block of zeros](bugs/checker-reappearing-zeros.md) | Right, as damage may remain until a verification. It covers only that block, and not the comparison after the verification. |
| ef00145 requires the injected latency of FUA writes instead of plain ones | The old assertion was wrong, as plain writes are acknowledged from the staging ring. The new one bounds the median, which is stricter than the p99. |
| b9ab734 and fb9d4b8 change the model's invariants | [See below](#the-models-invariants). |

## As strict, or stricter

| Change | Verdict |
|---|---|
| 83f033d detaches again after a salvage during an attach | As strict. Each repetition needs a new salvage. Any other revocation is now a violation at once, and other errors keep their 10 retries. |
| 0d49109 gives a clone its source's `min_replica_count` in the checkers | Stricter for the acknowledgement checker, which had assumed 1. |
| The model's ignored test became `--large-suite` | Neither runs by default. The small bounds remain a test. |
| The staging test gains a case without `detects_cache_loss` | The four old cases keep their results. |
| The simulator and the promise check treat four journal files as markers | This follows the format. |
| Extracted helper functions, new fields and wider visibility | No expected value changed. |

## A further reading

A model that wrote the first timeout rule, and none of these changes, read their hunks in the simulator. It ran nothing.

| Change | Verdict |
|---|---|
| 5d3d24d runs `disk add` only under replaced metadata | Stricter. |
| e29e42c and 6c058ab add fields | As strict. The inspector opens stores without accepting a loss. |
| 4effe6d extends a network fault until its last delayed message is due | Looser, but right. Only messages sent during the fault count. |
| A timeout under 1 s passes while other requests of the volume succeed | Wider than needed, and [narrowed now](bugs/simulator-accepts-any-timeout.md). It did not check that the request was queued, so it could hide a dropped request in a busy volume with a 200 ms timeout. |

## The model's invariants

A model that wrote neither read b9ab734 and fb9d4b8 in full. It then undid each relaxation, and ran
`--replicas 2 --shards 2 --writes 2 --proposals 1 --takeovers 1 --faults 1`.

| Relaxation | Without it | Verdict |
|---|---|---|
| An image below its witness holds no unflushed write | A takeover refuses that image, and serves without its write | Right |
| Nor does a member that is rolled back in another shard | A takeover adopts a stale replica for that shard, and then cannot reach the member | Right |
| During a takeover, a member below any watermark owes no flushed write | A replica that is selected for one shard lacks a write of the other | **Too wide, and tightened.** It now owes the writes of each shard whose watermark it reaches. `member_below_one_watermark_still_owes_the_flushed_writes_of_other_shards` has both cases. |

The first two excuse no flushed write, and no loss in an export that continues: a new invariant of b9ab734 forbids that. The invariant on revocations was only
renamed, and every weakened rule must still have a counterexample. The watermarks of a takeover from itself follow the product.

No bounds of the suite had both two shards and a fault, so none needed the last two relaxations. `--large-suite` now has these. With the tighter invariant they had no violation in
1,157,022 states. Without proposals, a second fault (1,620,441 states) or a second takeover (1,264,201) had none either.

## A test that depended on its host

`root_must_be_private_and_volatile` took its build directory for a disk, and failed where that is on tmpfs. It now expects the same refusal for `/proc/self/fd`, which is private and never on tmpfs.

## The last changes

A model that wrote none of them read these.

| Change | Verdict |
|---|---|
| cce44c8 turns an expected failure into a test of its fix | It compares bytes and adds a spare node, but replaced truncated manifests with flipped bits. The first scenario passes too, and is a test again. |
| e39413c stalls every replica for 20 ms in the test of a pending clone, instead of the target for 2 ms | As strict. The old timing no longer reached the adoption. With the original bug put back, the test fails with an unavailable clone. |
| 339632b counts the blocks of unfinished journal frames as unwritten | Looser, but right. It excuses only data that no write has ever brought to that image, so it does not matter which store wrote the frame. |
| 64a5031 requires evidence for a silent link and for a queue | Stricter, except that a damaged member's silent link now counts too. That link delays requests like any other. |
| 1140ab6 tightens the model's invariant for each shard | Stricter. With the old rule its test fails, in the case that must not be excused. |
| a7bea6a breaks both proofs in a mutation | Stricter, as the old mutation remains with its test. |
| d064070 expects the refusal of a witness directory for `/proc/self/fd` | As strict. The product accepts only tmpfs and ramfs, so procfs takes the same branch as a disk. |
| 6c9526f keeps an unproven open after its disk is replaced | Looser, but right. The controller has seen that open, so its revocation is justified. |
| a5f86d9 and beee790 permit a possible loss if an awaited replica outside the healthy set is unproven | **Too wide, and tightened.** It also excused a revocation for an unfinished rebuild target, which cannot have joined, and for a stale replica that proves its continuity. `awaited_non_member_excuses_a_possible_loss_only_if_it_is_complete_and_unproven` fails with the old rule. The new one reported nothing in 24,000 fresh seeds. |
| Expected failures in `diverged_targets.rs`, `kept_replicas.rs`, `lost_marks.rs` and `overload.rs` became tests of their fixes | Each keeps its scenario and its assertion. |

Another model that wrote none of them read these, and ran nothing.

| Change | Verdict |
|---|---|
| e6e5b04 tells a simulated shard of a close again, after a request that arrives later | Right, and no checker changed. A real connection sends its requests and then its removal through the shard's one mailbox. |
| 0480e93 lowers a test's limit for an eviction from 27 s to 6 s | Stricter. |
| 9840a87 permits a possible loss for an incomplete store whose host has rebooted since its rebuild began | Looser, but it follows the safer rule, and excuses only a failed export. It trusts the replica's own flag, so only `export_survives_a_recovery_during_a_rebuild_or_its_join` would notice one that is never set. |
| ce35206 turns two tests of diverged stores into expected failures, and replaces or trims three | It follows the [removal of that fix](bugs/vote-erases-intact-member.md). The reopened bug is a known issue, and the new tests require that an intact copy survives. |
