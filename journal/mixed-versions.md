# Mixed versions

## Problem

No release could run beside its predecessor. The link had one protocol version, and postcard is positional, so any new field broke it. A
new leader stamped its metadata format at once, which ended every old standby. A controller commits the whole `Membership`, so an old one
silently drops a new field. Following the runbook's rolling upgrade from 0.4.0 froze a guest for 30 s and then gave it `EIO`.

## The data link

| Option for a new field | Result |
|---|---|
| A frozen copy of protocol 5's types, with conversions | Not built. It doubles 400 lines, and each message would be converted on the data path. |
| A trailer after the body, which 0.5.0 happens to ignore | Not built. Each field needs a second edit in a visitor, far from its definition. |
| A self-describing encoding | Not built. 0.5.0 would still need postcard, so there would be two codecs. |
| A serde attribute that omits the field on an old link | Chosen. It is one line, at any depth. Serde has no parameter, so the codec passes the version in a thread-local variable. |

The state machines learn the version through that same attribute. `Open` and `Opened` each have a `version` field, which an old link omits and
which then reads as 5. No driver has to tell them anything, and the simulator cannot disagree with the daemon. A link queues its `Open`
before the handshake ends, so those frames are now encoded afterwards.

A new variant is listed in an exhaustive match, and the decoder refuses it on an old link. In a quarter of the simulator's seeds some nodes are old,
and their frames pass through the real codec. Their choice has its own generator, so the existing seeds kept their meaning. The fixture has each
message as JSON beside its bytes, because a decode and an encode alone would not notice two swapped fields of one type.

The simulator's old nodes run the new code. Only the tests with the real executable show how 0.5.0 behaves.

## The feature level

| Question | Choice | Reason |
|---|---|---|
| Who raises it | The leader, in its sweep | An operator's extra step would allow a downgrade until then, but stores do not allow one anyway. |
| Where a node's level is kept | In its stored registration | A silent node then holds the level under every leader. An old leader drops the field, which errs toward waiting. |
| Its number | The protocol version | A node is accepted if its range of versions contains the level. That also refuses a future node beside a 0.5.0 one. |
| Its record | Absent at level 5 | 0.5.0 refuses an unknown key. The transaction that writes it sets format 5, so no old manager ever reads it. |
| Its event | The kind `node_up` | One event of a new kind would break `pipevol events` of 0.5.0 for as long as the log has it. |
| An old controller's commit | The request states its sender's level | A controller commits from its cache before it registers, so the node's record may describe another process. |
| Lost metadata | It waits for a replica node, and for the recovery | A new cluster looks the same until a replica node says that it is returning. A timer would fail when the managers start first. |

Nodes could store the level and report it, so that a restore never lowers it. That was not built: one faulty node could then lock out every old one,
unless the value were signed. After a restore the level rises again once the recovery ends, and meanwhile a commit may keep the values that its volume
already has.

One extra metadata write shifted the simulator's latencies, and two scripted tests then failed. Both had passed by luck, and both showed a fault of the
product: a rebuild's sample ended before its first chunks did, and a [resumed member's old space report](bugs/silent-member-refuses-writes.md) refused a write.

## Tests with real releases

`scripts/build-release` builds a commit from the history. That takes 400 s of CPU time, once, and runs beside the build of the tests. The three tests take
about 20 s together. Stored clusters as fixtures were not used: they would hold keys and expiring certificates, and could not serve beside a new node.

On a 32-core VM, the data of 90df27a, 962f96b, c797e57, 31932ea and 36a77b4 opened whole after a clean stop, after SIGKILL of every node under load, and
after a simulated reboot. Each cluster had a snapshot and a clone. The two oldest need the detach that the changelog describes after a crash. It must follow
the first takeover: those releases record no writer, so a takeover fails whichever export is current. The test at first detached sooner, and then failed in some runs. The reboot
clears the witnesses and the staging ring, but drops no unsynced write. The command for the four older releases is
`scripts/test --test end_to_end -- --ignored upgrade::`.

A wrong guess: the first version of the test restarted the new leader and expected the old standby to lead. The restarted process claims a vacant
leadership sooner than a standby's next poll, so the test now checks between the stop and the start.

## The runbook's procedure with a real client

fio verified random writes through a reconnecting `qemu-nbd`, while a local cluster with TLS rolled from 0.5.0 in the runbook's order, by SIGTERM and a start
from the new executable. There was no systemd. In one run on an overloaded 32-core VM, fio saw no error in 60,416 writes and `volume verify` passed. The longest request was
58 ms during the restarts of the manager and the replica nodes, and 1,008 ms during that of the controller. The feature level was 6 within 1.5 s of the last start.

## Fields that an old leader drops

A leader of 0.5.0 drops three fields from a record that it rewrites. A model that did not write them traced each through the source. None needs a change.

| Field | Effect | Verdict |
|---|---|---|
| `host_generation` | It returns to 0, so the next new leader takes every replica node's stored host for current. A host that differs is marked as untracked until all have reported. | Safe. The generation then jumps above the reported one. |
| `lock_id` | A copy of the controller's host at the same address is taken for a restart, until the controller has registered with a new leader. | This is the behavior of 0.5.0, which that leader has anyway. In the documented order, no controller sends the field before every manager keeps it. |
| `creation_epoch` | The snapshot's identity changes, so a paged diff is refused once. | Safe. Backups need feature level 6, at which no old leader remains, so no base is lost. |
