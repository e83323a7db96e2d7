# Live migration

## The problem

QEMU's migration needs both hosts to have the disk open, and gives storage no signal at the switch. A volume had one export, and `attach --force` ended it.

## Options

| Question | Choice | The alternative, and why not |
|---|---|---|
| How the second host gets I/O | It forwards to the owner | A takeover at its first request. The destination's QEMU may read before the switch, and the switch would need a manager. |
| What is forwarded | Whole operations, from the client's `Pipeline` | Messages to the shards. They carry the sender's `Instant`s as deadlines and proofs. NBD over TLS was the third option, but it has no message for the proof below. |
| Links | One for each client connection or queue | One for each volume. The write fence tells connections apart, so the link would have to multiplex them and their backpressure. |
| Who starts the move | The source reports that it has only forwarded clients, and the manager commits | The destination cannot know whether the source still has a client. |
| When the record moves | With the commit of the source's synced stop | At once, as a forced attach. That saves one commit, but gives up the source's copies of unsynced writes, and executes requests twice in every move. |

The `Pipeline` got one branch: a request goes to its `Forwarder` or to its router. When the node becomes the owner, the unanswered requests go to the router
with their original times. So both frontends, the handover and the simulator needed almost no code of their own.

## The proof through a proxy

An open link says nothing about the client behind it. The owner therefore gives a link no proof at first. When the fence holds a write, the owner sends
a probe, and the destination answers only after it has polled the client's socket. Two consequences were not obvious:

- **The owner must read a link whose pipeline is full.** The answer can follow thousands of requests, and the held writes are what fills the pipeline.
  The destination's own limits bound that backlog.
- **The destination must close a link on which a write has timed out.** The client is still connected, so it would otherwise prove a write that has
  already failed, which could then replace a later one. It sends the other requests again on a new link.

A planned move sends nothing twice: the source answers what it has taken, and closes the link in order. After a failure, a request that is sent again may
already have run. That could at first replace an overlapping write, and has [its own entry](repeated-writes.md).

## A migrated client survives its first host

`may_have_unsynced_client` took any other boot id for a reboot of the client's host. The specification now has `migrated_export`, and no boot id
counts for a writer up to that export. It is set from the start of the migration, because the guest may switch while the source still owns the volume. It stays
after an abort, which can only fail an export that a reboot would have excused.

## Wrong guesses

- **A handover of the source moved the volume.** Its last step takes the local connections away while the forwarded ones remain, which looked like a client
  that had left. The end-to-end test found it at once, and the simulator did not, because its process ended before the next heartbeat.
- **A crash of the source would have done the same,** since the destination redials within 20 ms and QEMU after a second or more. A source that starts
  during a migration now waits 30 s for its client.
- **A running queue is not the test for a vhost-user client.** Setting up the dirty log stops and starts every queue. A local client now counts while it is connected.
- **A frame holds 8 MiB, and a request 32.** The limit now belongs to the message type.

## A silent stale replica

A takeover waited 500 ms for it, because it may know of a later history than the metadata. It cannot if the predecessor has just committed with the same
members, and none of them has restarted. A takeover after a handover or a synced move therefore waits only for the members.

## Dirty pages

With `VHOST_F_LOG_ALL`, a queue marks the pages of its output buffers, its status bytes and its used ring. The used ring includes the event index, from which
the destination's queue resumes. A change of the log or the feature stops and starts the queues, as a change of memory does, so a running queue takes no lock for it.

## Results

These are from a 32-core VM with a load average of 50 to 100 from other work. The guest is emulated, and verifies its writes with fio on both frontends at once.

| `scripts/test-handover` | Longest request on NBD; on vhost-user (ms) |
|---|---|
| `migration --rounds 20`, which is 40 migrations | 92; 93 |
| `migration --control`, where only QEMU migrates | 93; 115 |
| `migration --degraded --rounds 5` | 176; 164 |
| `move`, with fio on the host | 31, and 27 in the median move |

No run had an error. The degraded run has no control of its own. In the simulator, its move takes under 40 ms. `migration --kill-qemu` passes too.
`virsh migrate --live` ran there and back once by hand, with Debian 12's libvirt and QEMU 7.2. Both hosts were one machine in every run.

These runs followed the [fix for repeated writes](repeated-writes.md). None had an error.

| `scripts/test-handover` | Machine | NBD; vhost-user (ms) | Control |
|---|---|---|---|
| `migration --rounds 20` | Load average 50 to 160 | 260; 243 | 282; 212 |
| `migration --rounds 5` | Idle | 99; 63 | 62; 53 |
| `migration --rounds 5 --degraded` | Idle | 63; 58 | The same |
| `move --degraded`, with fio on the host | Idle | 11 | |
| `libvirt --rounds 1`, which runs `virsh migrate --live` there and back | Busy | 105; 40 | |
| `migration --kill-qemu --rounds 1` | Busy | 212; 175 | |

## What remains

- Two real hosts, and KVM.
