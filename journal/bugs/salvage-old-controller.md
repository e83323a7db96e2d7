# A salvage left the earlier controller serving

**Found by.** A model that tested the documented caveats and did not write the code.

**Symptom.** A controller was cut off with both members. After a forced attach and a salvage on the other side, the old
export returned old data, and acknowledged a flush that a rebuild later erased.

**Cause.** A takeover fences its predecessor through a member. A salvage may reach none.

**Fix.** A salvage is refused while another node is among the record's [`unfenced_nodes`](unapplied-change.md), until
that node reports or is removed. If the volume moves while a salvage is pending, the new controller is not told of the
salvage until then.

**Tests.** `salvage_is_refused_while_an_earlier_controller_may_serve` (manager), which failed before the fix.

**Cost.** After the loss of an attached volume's controller host, a salvage needs `node remove` for it first.

A newer replica that returns after a salvage has [its own fix](salvage-overwrites-newer-replica.md).
