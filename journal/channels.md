# One sequence, many channels

A shard was the only way to use more cores, and each shard multiplies the messages, log records and syncs of a volume. One
shard saturated at 155,000 writes/s, and four cost 10 cores at 80,000. Two designs could separate the cores from the shards:

- **(a) One shard, with its work on bytes in other tasks:** a task for each link, further connections (*channels*) for a busy
  link, and channels that also verify and stage the data.
- **(b) Several shards that share one link** while the volume is light.

**Result.** (a) wins. Its first stages need no protocol change, and are in the product as [subtasks](#subtasks). [Channels](#design-of-channels) followed.
[channel-rules.md](channel-rules.md) has their rules as built, and [one-shard.md](one-shard.md) their measurements, and why the default stays at two shards.

## Method

All figures are from an idle 32-core Zen 3 VM, with the client and all nodes on it. The job is the main job on an aged volume of
2 GiB: three copies on tmpfs with 100 µs of latency, TLS, 500 flushes/s, a flush stall of 50 ms each second, one NBD connection
and up to 1,024 requests in flight. The client reads back and checks a sample of 4,096 blocks after each load. Variants ran
alternately, for 2 or 3 s after 1 s of warm-up, and a cell lists every run. Such short runs rank designs, and prove no target.

`experiments/channel-prototypes.patch` applies to commit 36a77b4. Its variables select the stages:

```
experiments/measure_write_variants.py --loads max,256,80,2 --costs max,256 \
    links:1:PV_CONTROLLER_TASK=1,PV_REPLICA_TASK=1,PV_WRITE_TASK=1 \
    channels:1:PV_CHANNELS=2,PV_WRITE_TASK=1,PV_VERIFY=1,PV_STAGE=1 \
    shared:4:PV_CONTROLLER_TASK=1,PV_REPLICA_TASK=1,PV_SHARED_LINK=1
```

The prototypes run in the real daemons, and survive no fault: `PV_STAGE` leaves data where recovery does not look.

## The prototypes

Each row of (a) adds one stage to the row above. All rows have the [faster cipher](record-cipher.md).

| Design | Peak, thousands/s | 256,000/s: p99, ms | Cores | 80,000/s: p99, ms | Cores | 2,000/s: p99, ms |
|---|---|---|---|---|---|---|
| Two shards | 210, 273, 238 | 286, 17, 471 | 8.3–8.8 | 14, 1.05, 1.32 | 4.4, 5.6, 5.9 | 5.5, 0.71, 0.74 |
| One shard | 164, 157, 148 | | | 1.72, 1.46, 2.41 | 3.5, 3.6, 3.6 | 1.36, 0.67, 0.77 |
| (a) Link tasks on the controller | 171, 201, 183 | | | | | |
| A link task on the replica | 226, 217, 211 | | | | | |
| A task for tmpfs writes | 271, 281, 267 | 10, 46, 5.4 | 10.6–11.8 | 1.51, 1.36, 1.60 | 5.5, 5.6, 5.9 | 0.78, 0.80, 0.66 |
| The link task verifies and stages | 293, 339, 327 | 17, 3.3, 5.1 | 10.4–10.9 | 1.37, 1.43, 1.42 | 5.4, 5.6, 5.4 | |
| Two channels beside the first connection | 390, 340, 359 | 3.7, 3.5, 6.7 | 10.4–12.0 | 1.21, 1.65, 1.64 | 4.5, 4.9, 5.1 | |
| Four shards | 389, 362, 392 | 4.1, 2.7, 1.8 | 13.1–13.5 | 1.08, 1.12, 1.25 | 9.8, 10.1, 10.0 | 0.95, 0.87, 0.86 |
| (b) Four shards on one link | As four shards | | | 1.38, 1.72, 3.19 | 7.6, 8.4, 8.2 | 1.01, 1.75, 1.12 |

The host withheld CPU time during the first run of the first five rows. At 2,000 writes/s every design took 1.5 to 2.3 cores,
probably because the event loops of that commit polled for a steady client.

(b) leaves its shared link under load, so its peak is that of four shards. Its prototype keeps a task for each shard beside
the shared link's, and the balancer keeps those on one loop only while they are light. It saves a fifth of four shards' CPU time at
80,000 writes/s, and still needs more than twice that of one shard. Each store still seals its own record, syncs and
answers, and no shared link changes that. **It is rejected.**

A second series gave each task its own event loop (`PV_PIN=1`), to exclude the balancer:

| Design | Peak, thousands/s | 256,000/s: p50, ms | p99, ms | Cores |
|---|---|---|---|---|
| Link tasks and the write task | 291, 321, 337 | 1.72, 1.40, 1.45 | 11, 3.3, 6.0 | 10.1–11.2 |
| Two channels that verify and stage | 360, 346, 368 | 1.11, 1.11, 1.11 | 5.5, 2.1, 2.0 | 10.5–10.8 |
| Three channels, four NBD connections, mimalloc, copies without `rep movsb` | 434, 471, 443 | 1.40, 1.20, 1.19 | 4.1, 2.1, 2.0 | 12.3–12.7 |

## The serial cost of a write

The patch sums the time in each task's turns. These are µs for each write, at the peak rate of one shard.

| Node | Task | µs | Can it be divided? |
|---|---|---|---|
| Controller | The shard with its three links | 6.0–6.7 | |
| | NBD: receive, hash, route and reply | 1.9–2.2 | By connection |
| | **The shard alone** | **0.7–1.1** | No |
| | The shard, with the first connections of its links | 1.1–1.5 | No |
| | One link: encode, encrypt and send | 2.4–3.2 | By channel |
| Replica | The store with its link and its writes | 4.6–5.3 | |
| | Receive, decrypt and decode | 2.1–2.5 | By channel |
| | `pwritev` to tmpfs | 1.9–2.6 | Yes; a device does not need it |
| | The store, which also verifies and stages | 3.0 | |
| | **The store alone** | **1.9–2.5** | No |

- **The guess of 1 µs holds for the controller, and is wrong for the replica.** The store's task also runs the checkpoints, and
  tracks one disk request for about every two blocks. One shard therefore ends near 470,000 writes/s on this CPU.
- **The store sets the p99.** At 256,000 writes/s its task is 70% busy on average, and more than 90% busy in 12 to 29% of all
  windows of 2 ms. With two channels, no other task was saturated in more than 1% of them. The likely cause is the checkpoint, which gets a slice of
  80 µs after every 128 blocks; the prototype counted the windows, and did not attribute them.
- **Work costs half as much again on several cores.** A link takes 1.8 µs in the shard's task and 2.9 in its own, and the replica's
  5 µs become 7.3. Permanent link tasks therefore cost two more cores at 80,000 writes/s.
- **No design passed 392,000 writes/s on one NBD connection.** With four connections and three channels at 256,000 writes/s, the
  controller's shard task took 3.7 µs a write, since its batches were small and each woke several loops. It must batch across connections.

Wrong guesses: that link tasks on the controller alone would help much (the replica saturates next); that the balancer caused the
tail (pinned tasks have it too); and that the allocator did. One variant had mimalloc, copies without `rep movsb`, half as many
checkpoint slices and two frames for each turn of the store. It removed the turns of over 500 µs, and did not lower the p99.

## Subtasks

A shard's task serves its links itself, as before, until its turns take 75% of a window of 16 ms and an event loop is idle
(`io/src/event_loop/offload_policy.rs`). It then moves each link that carries data to a subtask (`io/src/network/offloadable_link.rs`),
and on tmpfs also its segment writes (`io/src/disk/write_task.rs`). It takes them back once all of them together need less than 0.9
cores for 200 ms. That time doubles whenever the task saturates again at once. A light or idle volume has no further task.

The connection stays the same, so the state machines, the simulator and peers of protocol 5 see no difference. Three rules keep it so:

- **Order.** The subtask holds the link's lock for each whole turn. Whoever takes the link back therefore finds every frame in a
  queue, and an error follows the frames that preceded it. A subtask that panics closes the link.
- **No eviction for the controller's own delay.** If a subtask gets no turn for a window, its owner takes the link back. If its thread
  stops within a turn, the owner waits for the lock, and its overdue checks count against no member.
- **Bounds.** A subtask stops reading 1 MiB ahead of its owner. A replica stops executing requests while 16 MiB wait for its peer.

A volume that takes more than 1.5 cores on a node now leaves a loop at 65 to 70% of load, instead of 88 to 95%, because its
requests wait in the queue of every loop of its pipeline.

A first version, which started at 85% and stopped at 1.1 cores, ran on the event loops of [wake-ups.md](wake-ups.md):

| Design | Peak, thousands/s | 256,000/s: p99, ms | Cores | 80,000/s: p99, ms | Cores |
|---|---|---|---|---|---|
| Two shards, no subtasks | 302, 289, 286 | 35, 7.8, 9.9 | 8.6–8.9 | | |
| Two shards, subtasks, a heavy volume's lower limits | 292, 316, 319 | 1.93, 2.28, 1.99 | 14.5–14.6 | 1.80, 1.75, 1.88 | 4.0, 4.1, 3.8 |
| One shard, subtasks | 177, 326, 167 | 124, 12, 85 | 10.2–13.6 | 8.6, 3.1, 3.0 | 3.4, 3.0, 3.2 |

**One shard is worse in two rows, so the default stays at two.** In two of its runs the peak and the cores were those of a
replica without subtasks. A task of a saturated volume also waits for the others, and can stay below 85%, so the limit is now 75%.

The limits of 75% and 0.9 cores were then measured on commit 5ed98e6, against the same binary without subtasks or a heavy volume's
limits (`PV_INLINE=1`). Runs took 2 s, and the host withheld some CPU time in the first. Volumes have two shards unless stated.

| Load | Without subtasks | With them | With limits of 60% and 0.75 cores |
|---|---|---|---|
| 256,000/s: p99, ms | 201, 8.1, 17 | 140, 5.2, 1.91 | 2.07, 1.79, 2.56 |
| The same with zipf addresses | | 105, 1.91, 1.99 | 1.86, 1.82, 2.12 |
| 256,000/s: cores | 9.5, 8.3, 8.9 | 18.9, 14.9, 14.2 | 14.5, 14.4, 14.3 |
| 80,000/s: p99, ms; cores | 1.63, 2.94, 2.08; 3.8–4.7 | 1.78, 1.87, 1.52; 3.7–4.6 | |
| Depth 1,024: thousands of writes/s | 268, 299, 277 | 229, 310, 311 | 324, 309, 330 |
| The same with four shards | 294, 415, 407 | **251, 265, 269** | |
| Depth 1,024: thousands of reads/s | 401, 630, 567 | **437, 510, 532** | |
| Depth 64: thousands of writes/s | 148, 182, 164 | **98, 102, 127** | |

**Subtasks slowed clients that keep their queue full.** Their rate follows their latency, which each further task raises. A shard
therefore has no subtasks while a client's queue is full. **That rule is not timed yet,** and the heavy volume's limits may explain a part of the
loss. It also denies a single shard its higher peak, and a steady client that falls far behind runs without subtasks until it has caught up.
A better rule would compare the rates with and without them. The lower limits look better, but were not run at 80,000 writes/s.

### Where the time goes

The main job at 256,000 writes/s with two shards and subtasks, in the third run above:

| | |
|---|---|
| Cores, and the counted limit of 18 µs a write | 14.2, and 4.6 |
| The typical write, and the slowest 1% | 1.16 ms, and 1.91 ms |
| Share of the time in turns, on the controller | NBD 72%; each shard 33%; each of six links 49% |
| On a replica, for each of two shards | Link 41%; store 49%; tmpfs writes 23% |
| Why the last were last | The client's send is 0.23 ms late at its p99, and the NBD task is the busiest. The rest is inferred to be queues and about twelve wake-ups in series. |

### Checks

`experiments/subtask-switches.patch` applies to commit 25e610e. With its `PV_RANDOM=1`, every shard moves its links and writes at random
in each window, whatever its load. In that mode, two runs of `pipevol soak` (2.3 million writes, 43 evictions) and 42 episodes of
`scripts/check-promises` (1.6 million requests) found no violation. Seven deliberate bugs, in the order of frames, the wake-ups, the bound on input,
the check for progress and the end of the write task, each failed a test in `io/tests`.

## Subtasks stop when they are needed most

Commit 3baa031 stops offloading while a client keeps its queue full, because subtasks had cost such a client a third of its rate. That restored depth 64:
151,000 to 168,000 writes/s, against 89,000 to 162,000 for 0.5.0 ([every trial](earlier-figures.md#ram-disks)).

It probably has a trap. A client with a fixed rate that falls behind also keeps its queue full, so it loses the subtasks just when it needs them to catch up. Of nine trials at 200,000 or
256,000 writes/s, four took 11.8 to 14.8 cores, as with subtasks, and had a p99 of 2.1 to 39 ms. The other five took 8.3 to 9.9 cores, as without them, and had 114 to 1,086 ms.
That is inferred from the cores, and the policy's state was not recorded. The next step is to decide by the queue's depth as well: at depth 1,024 the latency of a subtask costs no rate.

[A later trial](one-shard.md#the-rule-for-a-full-queue) confirmed the trap, and the size of a link's batches replaced the rule.

## Design of channels

[channel-rules.md](channel-rules.md) says where the protocol and the rules, as built, differ from this design.

Channels let one shard do what two do with subtasks, on 10.5 cores instead of 14.5, and keep one shard's cost at low rates. They also
pass the limit that clouds set on one TCP flow. They pay only together with a cheaper store task, so build both.

### Connections

A link has its first connection and up to three channels. The first connection stays with the shard's task, and carries every frame
while the volume is light. While the shard offloads, a frame with 16 or more blocks takes the channel with the fewest queued bytes.
Each channel is a `LinkTask`. The same holds for responses, so that reads use the channels too. Small frames stay on the first
connection, which spares each answer two wake-ups: the median at 256,000 writes/s was 1.1 ms, against 1.4 with link tasks.

### Numbering and execution order

In protocol 6, the frame header gains a 64-bit number, which its checksum covers. Each direction of a link counts from 1, whichever
connection a frame takes. `Ping`, `Pong` and `AllowPolling` have number 0, take the first connection and run on arrival. A `Pong`
proves only that its `Ping` was answered, so it needs no order. `Flush` has a number, because it names a sequence.

**The receiver executes all other frames in the order of their numbers.** The state machines then see exactly today's ordered link: a
read sees no later write, and a repair is not overtaken. Order the responses too. It costs nothing, and no rule then has to be checked
for a `Progress` that overtakes a reply. `Refused` is the last numbered frame. `replica/sequencer.rs` becomes a check that sequences are consecutive.

### The reorder window and its backpressure

Numbers ascend on each connection, so the window is one FIFO queue for each connection, and the next frame is the head that has the
expected number. A connection is not read while its queue holds 1 MiB, and is always read while its queue is empty.

- **The next frame always has space.** Every earlier frame of its connection has a lower number and has been executed, so that queue is empty.
- A full window is TCP backpressure, and never a refusal. It holds at most 1 MiB, one read and one frame for each connection.
- A number that does not ascend on its connection, or that was already executed, closes the link. So does a gap while every connection has a queued frame.
- A `Ping` can wait behind numbered frames of the first connection, as it does today.

### Opening, failing and fencing

1. The controller dials a channel only on an open link, with the link's grant. Its first frame is `JoinChannel`, with the disk, shard,
   epoch, owner, link number and channel index.
2. The replica accepts it only if all of these match its open session and the index is free. It answers `ChannelJoined` on the channel.
   A channel never fences, creates a store or replaces a session.
3. The controller sends on a channel only after that answer, and the replica only after it has received a numbered frame there.
   A channel that fails before the answer is dropped, and the link continues without it.
4. **After that, an error on any connection closes all of them.** The window is discarded, and no frame is sent again on another
   connection. The replica has executed a prefix of the link's frames, as after the loss of one connection, so today's resume applies.
5. The channels belong to the session. Whatever ends it (a higher epoch, a newer link, a failed store) drops their windows with it.
6. A channel that has been unused for a minute ends with a numbered `LeaveChannel` in each direction. Channels count toward the descriptor budgets of both nodes.

One stalled channel stalls the link while pings pass, and the rules for writes without progress then judge the member. The failure
detector must not take that for a late disk when it logs the cause. A channel whose task gets no turn returns to its owner, as a link does today.

### Staging in the channel

This stage gained 15% of peak rate in the prototype. It was built without the change of the ring's format that this design expected: see [the store's task](store-task.md).

### Sans-IO code and the simulator

| Type | Job |
|---|---|
| `FrameScheduler` | Numbers each frame, and chooses its connection |
| `ReorderWindow` | The queues, the next frame, which connections may be read, and the violations |
| `ChannelSet` | The join and leave states of one link, on either side |
| `VerifiedRequest` | Only the checksum check constructs it, so a channel can verify and `ReplicaShard` still cannot skip that |

The daemons and the simulator both put these between their connections and the state machines. The simulator gives each connection its own
delay, stall and reset, uses windows of one frame in some seeds, and sends small frames over channels. It opens channels at
random, also across a takeover. Its new checker asserts that the executed frames of a link are a prefix of the sent ones.
Three deliberate bugs must fail it: execution on arrival, a link that survives a channel, and a join with an old link number.

### Protocol 5 and existing volumes

A link of protocol 5 has no numbers and no channels, and keeps today's subtask. Channels are a property of one link, so they need no feature level.

A volume keeps its shard count. Each shard's task decides by its own load, so a volume with many shards seldom opens a channel and
does not change. Lower the default to one shard when one shard meets the rows at 80,000 and 256,000 writes/s, and reads as fast as two.
