# Each part of the manager's state has one owner

## The problem

In release 0.5.0, `Manager` had 322 methods in 38 files, and every one of them could change each of its 24 fields. `Node`, `Disk` and `Volume`
had public fields, and `get_node_mut`, `get_disk_mut`, `get_volume_mut`, `update_node`, `update_volume` and `reconfigure_volume` were visible
everywhere. Rebalancing edited volume records through a closure, recovery edited node records, heartbeats set the repair scheduler's flag, and
queries lived inside `Node`. To learn who could change a field, one had to read the crate. Six planned features would each have added to that.

## The design

Each owner is a type with private fields, and the rules that change it are in its module. `rules/mod.rs` lists the owners.

- **Other modules can only read.** `Nodes`, `Disks`, `Volumes` and `Tombstones` implement `Deref` to their map, but not `DerefMut`. No `&mut Node`,
  `&mut Disk` or `&mut Volume` leaves its module, and neither does a function that takes a closure over a record.
- **A change across modules is a named call.** Repair can make exactly five changes to a volume's record, which are the functions of
  `volumes/replicas.rs`. Recovery's are in `volumes/replacement.rs`. Each `mod.rs` exports its module's whole interface.
- **State moved to the rule that changes it.** Space reservations moved from `Disk` to `Repair`, placement refusals from `Volume` to `Repair`,
  closing exports from `Node` to `Volumes`, and queries from `Node` to a type of their own.
- **A rule takes only the owners that it uses,** if they are few. One that spans more takes `&Cluster`, or `&mut Cluster` to call the other owners.
  `Cluster` has no state of its own, and six helper methods.
- **`Manager` has no rule.** It keeps its public interface, so the server, the simulator and the tests did not change.

A feature that builds on the owners is a field of `Manager`, not of `Cluster`, so that no rule of theirs can depend on it. `Queries` is the example.

## Options

| Option | Verdict |
|---|---|
| Owners queue typed events, and `Manager` delivers them afterwards | Not built. A placement must see the load that the previous one in the same pass has added, and a write must join the transaction of its cause. Deferred events change both orders, so no comparison of traces could have checked the result. |
| One context type for each module, which borrows only the owners that it needs | Not built. Five of the six would have borrowed nearly every owner mutably, because a changed record updates the node, disk, placement and rebuild indexes. Privacy is what restricts a rule, and it needs no such types. |
| Owners with private fields, and synchronous calls | Chosen. |

The owners still call each other in both directions: a volume's change updates repair's index of rebuilds, and repair changes volumes. About 120 functions
take `&mut Cluster`. The compiler limits what they can change, but not whom they call. The rules grew from 10,900 to 11,900 lines, mostly by imports and longer calls.

## How it was checked

- `pipevol-simulator replay` prints every message, disk request, event and commit. For seeds 0 to 999 the traces before and after are
  identical, once the values of `Instant` are removed. The first comparison differed in every seed, and so did two runs of one binary: the
  trace cuts long lines, and the length of an `Instant` moves that cut. So the payload of a partial write is removed from such a line too.
- The simulator has one disk on each node and few commands, so the manager's own tests were compared too, with a temporary line that logged each
  write batch. 181 of the 194 tests that write have identical batches, apart from the process id. The other 13 run real daemons on the wall clock.

## A bug that it showed

Once the repair state had one function that forgets a volume, its call was visibly too late. Deleting a volume subtracts it from its controller node's load. If that took
the node below its limit of open files, every blocked volume was queued again, including the one that had just been removed, and the leader panicked.
The deletion was not stored, so each repetition ended the next leader too. The repair state now forgets the volume first.
`blocked_volume_is_deleted_from_a_controller_node_at_its_descriptor_limit` panics with the old order. This is the only change of behaviour.
