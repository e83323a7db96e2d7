# The rules of channels

[channels.md](channels.md) says why a link has several connections. This entry records the rules as they were built in
`replication/src/channels`, where they differ from that design, and how they are checked.

## What was simplified

| First design | Built | Reason |
|---|---|---|
| `Ping`, `Pong` and `AllowPolling` have no number, and run on arrival | Every frame has a number, apart from `Open` and the three messages of a channel | The state machines then see exactly one ordered link. A stalled channel delays the pings too, so the failure detector reports a link and not a disk, without a new rule. A ping waits behind earlier writes, as it did on one connection. |
| A 64-bit number in the header | A varint at the start of the body, in protocol 6 | The header has one size in both versions, so a reader needs no version to find a frame's length. Protocol 5 decodes 0, which means the order of the first connection. |
| A channel index in `JoinChannel` | None. Each side names its connections by itself, and never reuses a name | A new dial would race the close of the old channel with that index. |
| The replica uses a channel only after it has received a numbered frame there | It may use it after `ChannelJoined` | A client that only reads sends no large frame, so its replies would never have used a channel. The price is that a dial which fails after the replica has accepted it closes the link. |
| A numbered `LeaveChannel` | It has no number, and is the last frame of its connection in that direction | It says nothing about other connections. |
| An error on any connection discards the window at once | The link fails once that connection's queued frames have been executed | See below. |
| Three public types | `ChannelSet` owns the scheduler and the window | A driver cannot combine them wrongly. |

**An orderly close must not lose its last frame.** A replica sends `Refused` and closes, and a controller sends a removal notice and
closes. With several connections, the end of an idle channel can overtake that frame. The closing side therefore sends `LeaveChannel`
on each channel first, and the end of a connection whose peer has left it is harmless. Nothing that is safety-relevant depends on this: a
controller that misses a refusal dials again and gets another.

`VerifiedRequest` has the encoding of `Request`, and checks the block checksums in `Frame::decode`. Whichever task decodes a frame
therefore verifies it, and `ReplicaShard` gets the request only through a method that returns nothing for a damaged one.

The replica's sequencer, which reordered up to 16 mutation frames, is now a check that sequences are consecutive. No link had ever
reordered frames outside the simulator.

## The simulator

Three seeds in four open and leave channels at random. Each connection has its own latency, and a fault stalls or resets single connections.
The `links` checker keeps a copy of each sent frame. It requires that the executed frames are a prefix of them, that a link does not
wait for a frame which a closed connection has lost, and that a channel joins only its own link.

Of seeds 0 to 999, 607 had a frame that arrived before its predecessor, 215 a full window, 503 a link that a channel's loss closed, and 248 a
`JoinChannel` for a link that had been closed or replaced.

The checker first took any gap for a violation, and about one seed in 2,500 had one: a replica used a channel and crashed, and the controller saw the end of that
channel before its `ChannelJoined`. The link then fails at the gap, as it must. The checker now requires that the missing frame was sent on such a channel.

A wrong guess: that the prefix rule alone would find all three deliberate bugs. Numbers make a link that survives a lost channel *safe*: it waits at
the gap until a timeout closes it. A channel that joins a newer link of the same owner is closed again before it carries a request. Both
only cost time, so each has its own rule in the checker.
