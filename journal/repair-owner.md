# Repairing a volume whose controller is lost

## Problem

A server has controllers as well as replicas. In [the fleet test](fleet-repair.md), the last volumes of every repair were those that had lost both. An attached volume never moved by itself, because its client is on its
controller's host. So it stayed at two copies until an operator ran `attach --force`, and only then did its grace period start: 174 s after the loss, where the other volumes took about 100.

## Options

| Option | Verdict |
|---|---|
| Detach or move the export after a timeout | A detach says that the client has ended, and silence does not show that. A client that returned would miss a loss of its unflushed writes. |
| Replicas copy from each other, without a controller | It needs a second implementation of the rebuild and of the takeover's choice of a source. |
| Keep `controller` in the record, and add a second owner | Commits, grants, fencing and recovery all depend on `controller`. Each would need a case, and a missed one would be unsafe. |
| **Move `controller`, and record the exports' node beside it** | Chosen. Ownership works as before. Only the rules about exports ask `get_export_node`, and a missed one gives a wrong message or refusal. |

## Design

`volumes/repair_owner.rs` makes the move, and `VolumeSpec::is_repair_owner` changes three things in the controller. Its takeover commits `may_lack_writes` like any other, but does not clear it or replace the writer.
It does not update the writer while it serves, and it records no clean stop. The takeover on the exports' node later finds the membership as the lost controller would have left it, and decides with its own boot id.

- **The specification keeps the head's export.** Without it, a later takeover could not tell which exports the recorded writer belongs to.
- **A change of the flag restarts the controller.** A forced attach can name the repair owner's own node. A controller that kept running would take the flag for the end of its own restoration, and clear it.
- **The volume returns in the node's first report,** before that node gets assignments. Otherwise it would close the exports that it has just opened from its cache, and fail the clients that wait on them.
- **Only a volume that needs a repair moves.** Any other gains nothing, and a new epoch would void the record of a clean stop that only its own node has.
- **The period counts only while the manager reaches a member.** After a power loss of the site, the first replica to return would otherwise take volumes from controllers that are seconds behind.
- **A replica whose node has been down for that period gets no second one.** A lost server's volumes therefore had three copies 2 s after the others in a local run, not 60.

## Whether the controller is really gone

A controller that has lost only the manager keeps serving, and a takeover would fence it. An open connection is no evidence, since a dead host closes none. So each store reports whether it has had a request or a ping in the last 5 s
(`replica/link_monitor.rs`), which costs one timer in that time. Every request needs all members, so the members that the manager reaches suffice. Safety does not rest on this report, because the takeover fences as usual.
A replica node of 0.5.0 sends none, and nothing moves below feature level 6.

## `node evacuate`

It is a forced attach of each volume, in one command of the manager, and returns once the old node is fenced or has closed the exports. A TLS export stays and is reported: its credential is bound to the export's id and its
clients to the old address, so the operator must give them both anew.

## Checks

`repair_owner.rs` in the simulator's tests covers a lost write with a surviving client, with a rebooted client host, with a forced attach to the repair owner and with a detach. The seeds have a `LostServer` fault.
