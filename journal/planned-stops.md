# Planned stops

## `node check-stop`

The runbook told the operator to wait until every volume is healthy. In a fleet that is rarely true, and it is too weak for a volume with two replicas.
The verdict uses the manager's one count of confirmed copies. A member that the manager cannot confirm counts on the unsafe side both ways: it is no
remaining copy, and stopping it counts as a loss. The verdict reserves nothing. A lock would need an owner and an expiry, and belongs to `cluster restart`.

## A replica leaves first

At SIGTERM a replica closed its links. Every request of its volumes then waited for a ping of the survivors and for a commit, or for the replica's return.

| Option | Result |
|---|---|
| The node tells the manager, which gives the controllers a directive | Not built. It adds two trips through the manager, and an old controller would refuse the directive. |
| The replica announces the stop on its link, and serves until the controller closes that | Chosen. The eviction is the ordinary one. Requests need both sets until it is committed, and the replica still answers. |

The rules of a disconnect apply, and not those of a slow member: the replica stops whatever the controller decides, so a refusal would keep no copy. The
controller closes the link at once where waiting gains nothing, which is for an idle shard, a target and the last member. An idle volume thus still
keeps a member that restarts within a second. Without a manager, the replica stops after 2 s.

In the simulator (`planned_stops.rs`), a commit takes 200 ms and the node starts again at once:

| Link | Longest request |
|---|---|
| Protocol 5, which has no announcement | 25.4 ms, until the next dial |
| Protocol 6 | 0.9 ms |

The cost is that a member of an active volume is now evicted and rebuilt even if it could have returned before the commit. A request that arrives at an idle
volume during the stop still waits for the eviction.

## `node restart` and `cluster restart`

| Question | Choice | Reason |
|---|---|---|
| Exit and let systemd start it, or `exec` | `exec` | A local cluster has no service manager, and a later handover can pass descriptors through it. |
| Which executable | The path of the original `execve` | `/proc/self/exe` names the replaced file, and resolves a symbolic link that an installation may have moved. |
| Where the order is kept | In the node's record | The leader may be that node, and the command continues under its successor. The record needs feature level 6. |
| When it ends | At the next process's registration, or after 50 s | A node that was cut off must not restart much later, while others are down. |
| Who rolls the cluster | The command, over the API | A roll in the manager would be stored state that outlives the operator's attention. `--from` resumes it instead. |

`--check` only loads the config file. An executable that passes it and then fails leaves the node down, as after `systemctl restart`, and the roll stops there.

fio verified random writes through a reconnecting `qemu-nbd` during 10 restarts of a five-node local cluster with TLS, on ext4, with a debug build on an overloaded 32-core VM.
It saw no error in 124,928 writes, and its longest write took 1,025 ms. A roll took 7.7 to 14.7 s. In a separate run, no daemon had opened a descriptor that would survive `exec`.
That run predates the [handover](handover.md), which keeps the connections. The process keeps its state as an I/O flusher but not the capability, so it logs at each restart that it lacks `CAP_SYS_RESOURCE`.

## The takeover's decision

Live migration adds cases to the takeover, whose decision was interleaved with its effects in one method. `decide_takeover` in `volume/verdict.rs` now maps
evidence to a verdict, and `takeover.rs` executes that. The inspection of damaged stores and the last commit, which fails an export, are still steps of `takeover.rs`.

Both versions ran seeds 77,000,000,000 to 77,000,003,999, with 12,415 takeovers and 96 salvages. Their summaries were identical: 90,753,129 events, 1,331,725
successful requests and the counts of 114 rare paths. No seed refuted a recorded loss, so only scripted tests cover that verdict.
