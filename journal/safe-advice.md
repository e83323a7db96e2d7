# Advice for an unavailable volume

## Problem

Release 0.2.0 had one sentence for every absent member, and it ended in `volume salvage`. It appeared for a host
that was missing after a site's shutdown, a moved disk, an old software version and a stalled disk. With a moved
disk, following it lost flushed writes that a running node held.

## Who gives the advice

The controller knows whether a member that answered has every flushed write. Only the manager knows whether a
node is down, refused or in possession of another node's disk. Sending that to the controller would change the
assignments of every volume with each node's state. Matching the controller's text in the manager would be
fragile. So the controller reports the kind of outage and its disks, and the manager chooses the action.

## Salvage

| Copy | Rejected | Chosen |
|---|---|---|
| On a moved disk | Use it. It may be an old clone of a disk whose host is only rebooting, and the choice affects every volume on it. | Refuse, and name `node remove`. |
| On a node of a refused version | Refuse for as long as the refusal is listed. If that host then dies, nothing can be salvaged. | Refuse only while its process still tries to register. |
| In a removed replica's store | Refuse, and add a command that places it again. An operator would always run both. | The salvage places it, once the node has dropped any order to delete it. |
| On a member that is up and fails | Refuse. A disk that only returns errors looks the same as a stalled one. | Allow it, and do not advise it. |

## Versions

I wanted to check the version at registration. But 0.1.0 and 0.2.0 send identical registrations, both report
"0.1.0", and their protocols differ. Only the first report tells them apart: that of 0.2.0 has `markers`. So the
check is at the first report, before the node gets any assignment. A refused node is `down` with a `refusal`. A
new node state would make the node list undecodable for older clients, and would bypass the alert on down nodes.

With real 0.1.0 nodes under a new manager, all four were refused, and nine of nine writes succeeded between 73 and
114 s into the run. Real 0.2.0 nodes were accepted, and their volume stayed healthy. The first run also showed that
`pipevol up` waited 60 s for a refused node. It now fails at once with the refusal.

## `--min-replicas`

The grace period of 60 s exceeded the I/O timeout of 30 s, so writes failed beside idle nodes. Below the minimum,
an unreachable replica now has no grace. A reachable one keeps it, because a rebuild that takes over a second to
start would otherwise be replaced again and again.

Each test in `end_to_end/advice.rs` fails with the binary of 0.2.0.

## A stall of every disk

After 5 s, members whose syncs stall count as unresponsive, and the reason said that flushed data was at risk. If a member
still answers pings, it now names the stall. The state stays `unavailable`, as it does below `--min-replicas`: flushes fail at
the I/O timeout, and a disk that hangs entirely serves no read either.
