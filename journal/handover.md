# The controller's handover

## The problem

A controller's restart closed every connection. That ends fio and a kernel NBD device, and pauses QEMU for 1 to 3 s. The target is a pause under 200 ms with
15 volumes, one of which runs the main job.

## Options

None of the alternatives was built.

| Question | Choice | The alternative, and why not |
|---|---|---|
| What passes | Sockets and unparsed bytes, after a drain | Requests in flight, with their kept writes. Every later release would have to read that state. |
| The epoch | An ordinary takeover | The successor continues the epoch. That needs no manager and no sync in the pause, but it is a second way to become the owner. |
| The process | `execve`, with the same id | A child that takes one volume at a time. It keeps the exit and the start out of the pause, and survives a successor that fails late. But two processes would share one node's session and locks, and the service manager would have to follow a new id. |
| A vhost-user device | Its descriptors and settings, as JSON | A replay of its messages. Those cannot express ring addresses whose memory is being replaced. QEMU's own reconnect takes a second. |
| `systemctl reload` | A request on an abstract socket | SIGHUP. It has no answer, and kills a process of 0.5.0, which still runs when the new unit file is installed. |

A handover is thus a crash at a moment when no request is in flight and every write is synced. That is why it needed no new safety rule. The fence already holds
each write of a connection that predates the takeover until that is proven open, so an inherited connection needs no history.

The stop commits nothing. The successor gets the synced epoch in the inherited state, and a crash in between loses only that evidence.

## Steps

`Sync` drains the backlog, which can be 2 GiB for each shard. `Commit` syncs again and commits each volume's watermarks. That is the test for a manager: a heartbeat
would not show that the store has a quorum, or that the volume is not in recovery mode. Only `Pause` and `Stop` hold the clients.

If `execve` fails, the old process reads its own inheritance and starts the volumes again, so that path is the successor's path.

My first `Commit` also waited for the assignment with the new revision, so that the successor would find its cache current. Every handover then timed out,
because the manager sends no assignment for a commit that changes no member.

## The pipeline in the simulator

`Pipeline` moved to `crates/supervision`, with its output as a type parameter, so the daemon still moves each request once. The simulator's clients now run its
batching, its limits and its circuit breaker. Two scripted tests had put 4,096 and 20,000 reads on one connection, which a real one never admits. They now use
several connections, and the shards get the same load as before.

## Where the pause goes

All figures are from a 32-core VM with a load average of 25 or more from other work, and with the data on tmpfs. There is none from an idle machine.

```sh
scripts/test-handover server --command 'node restart controller-1' --rounds 5
```

That has 15 volumes of two shards, and so 90 links with TLS. fio verifies on 14 of them, and `pipevol bench` offers the main job to the other. In these runs the VM could not sustain its
80,000 writes/s. Each row is one run of five handovers. `experiments/handover-switches.patch` has the switches, for the commit "Drop P-384 from the key
exchanges of the cluster's TLS".

| Variant | From `Pause` until the last volume serves (ms) | fio's longest request (ms) |
|---|---|---|
| As first landed, at 20,000 to 30,000 writes/s | About 250 | 238 to 305 in several runs |
| Without P-384 | 146 to 204 | 217 |
| And 4 Tokio workers | 166 to 199 | 220 |
| Without P-384, and 16 commits in flight (**chosen**) | 118 to 165 | 181 |
| And 4 Tokio workers | 102 to 136 | 155 |

The drain takes about 7 ms, the stop and `execve` 35 ms, and the registration 10 ms. The rest is the takeovers.

- **P-384.** The handshakes took 206 ms of CPU time on Tokio's one worker, and 69 ms without it. Putting X25519 first changed nothing, because rustls ranks the groups itself.
- **Commits.** A node has 4 in flight, which [protects the managers](fleet.md) after an outage. Only a successor has 16, for its first second, because a manager has just answered.
- **Workers.** Not adopted. The volumes' tasks have never run in parallel, and one's removal of a socket file could race with another's `bind`.

## Results

| Test | Result |
|---|---|
| `scripts/test-handover server --rate 20000`, with five of `node restart` | The longest request took 175 ms for fio, and 164 ms for the main job. |
| The same with two of `cluster restart`, in two runs | 253 and 209 ms for fio, and 268 and 215 ms for the main job. **This misses the target.** |
| `scripts/test-handover server` at the full 80,000 writes/s and a load average of 25 to 50, with five of `node restart` | 120 ms for fio, and 131 ms for the main job |
| The same with two of `cluster restart` | 152 ms for fio, and **247 ms** for the main job. Its time counts from the scheduled send, and so includes its backlog. |
| `scripts/test-handover guest`, with three of `cluster restart` | 122 ms on vhost-user-blk, 88 ms on QEMU's NBD client and 147 ms on kernel NBD, with no error |
| `scripts/fleet-test --nodes 20 --rate 300`, with 300 volumes | The phase `restart` took 20 s, with no error. The longest request took 92 ms. |
| `scripts/fleet-test --nodes 100 --workers 4`, with 1,500 volumes | 80 s, with no error. The longest request took 333 ms. |
| `scripts/fleet-test` with 400 servers | **Not completed.** Nodes were already timing out on the shared VM. The restart raised its load average to 900, and the run was stopped. [A later run](repair-budget.md#the-fleet-test-on-one-machine) on an idle VM was stopped after 587 of 801 restarts. |
| `scripts/test-handover systemd`, with systemd 252 in an emulated guest | `systemctl reload` of each role and `cluster restart` keep a kernel NBD device. A refused reload leaves the old process. |
| 3,000 fresh seeds, of which 403 passed connections to a successor | No violation |

## A shorter pause

A profile of one pause of 180 ms on a busy VM had two large parts. The one Tokio worker computed for 85 ms, mostly TLS handshakes. `execve` took 25 ms to free the old address space, which grows with the
controller's buffers and with the guest memory that it has touched.

- **Handshakes and commits have their own four threads** (`handshake_runtime.rs`). The volumes' tasks stay on one worker, so the race that ruled out more workers cannot occur.
- **A child holds the old address space for one second** (`io/src/address_space.rs`), and the guests' memory stays mapped until `execve`. Trimming the heap before the pause was not built, because the buffers
  are in use until then.

These ran alternately on an idle 32-core VM, with 15 volumes and 80,000 writes/s. Each figure is the longest request of one run of `scripts/test-handover server --command 'node restart controller-1'`.
`experiments/restart-and-clone-switches.patch` has the switches, for the commit "Wait for the destination's new size in the resize test".

| Variant | fio (ms) | Main job, from the scheduled send (ms) |
|---|---|---|
| Neither | 119, 120, 115 | 185, 95, 137 |
| Four threads | 75, 72, 77 | 119, 82, 76 |
| The child | 114, 99, 116 | 125, 97, 223 |
| Both (**chosen**) | 66, 72, 67 | 64, 68, 68 |

| Other runs with both | Longest request (ms) |
|---|---|
| `server`, two runs of one `cluster restart`, on that VM | 60 and 70 for fio; 60 and 47 for the main job |
| `guest`, three of `cluster restart`, on that VM | 30 on vhost-user-blk, 30 on QEMU's NBD client, 32 on kernel NBD. A control without restarts had 42. |
| `server` with two of `cluster restart`, at a load average of 45 | 114 for fio, and **1,469** for the main job. It had no control, so a backlog from the load is not excluded. |
| `guest` at a load average of 90 | **209, 301** and 189 |
| `systemd`, whose daemons are emulated too | 2,523, with no error |

The end-to-end test `clients_of_every_frontend_continue_and_only_those_with_tls_reconnect` failed once after these changes, and its message was not kept. It then passed 36 times, 21 more at a load average of about 65, and 13 more with four copies on two cores at nice 19, where each run took six times as long. The cause is unknown.

## What remains

- The pause on disks. One early run on a busy disk had 354 ms, and the assignment cache is synced during the pause.
- The phase `restart` with 400 servers, on a machine of its own.
- The pause grows with the links and the commits. More than 15 volumes on one node are unmeasured.
- The pause with a large vhost-user guest is unmeasured.
- NBD connections with TLS are closed, because their session state cannot pass to the new process.
